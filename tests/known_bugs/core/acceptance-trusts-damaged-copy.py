#!/usr/bin/env python3
"""A job that five nodes have accepted must finish while three of them are up with their disks.

One copy of an upload is damaged before the submission. After the acceptance, the other two holders
are killed. With --control, no copy is damaged. With --seven-nodes, the cluster has packs.
"""

import os
import sys

from cluster_library import Cluster, create_job_id, encode_graph, print_log, run_main

BLOBS = [os.urandom(5000) for _ in range(40)]


def find_copies(cluster, data):
    """Returns (path, offset) of each node's replica of `data`."""
    copies = {}
    for index in cluster.members:
        for path in cluster.get_data_directory(index).rglob("objects.durable.*.segment"):
            if (offset := path.read_bytes().find(data)) >= 0:
                copies[index] = path, offset
    return copies


def main(is_control):
    node_count = 7 if "--seven-nodes" in sys.argv else 5
    with Cluster(node_count, node_arguments=["--prefetch-budget", "1"]) as cluster:
        lines = [{"name": "toolbox", "hash": cluster.put_module("toolbox")}]
        for index, data in enumerate(BLOBS):
            record = cluster.request_json("PUT", "/v1/objects?position=1", data)
            lines.append({"name": f"data{index}", "hash": record["hash"]})
            lines.append(
                {
                    "name": f"step{index}",
                    "procedure": "toolbox",
                    "args": ["spin", "300000000", "checksum"],
                    "inputs": [f"data{index}", *([f"step{index - 1}"] if index else [])],
                }
            )
        assert cluster.wait_until_repaired(30)
        survivor, *lost_nodes = find_copies(cluster, BLOBS[-1])
        assert len(lost_nodes) == 2, lost_nodes
        # The restart empties the memory caches.
        cluster.kill_nodes(cluster.members)
        cluster.start_all_nodes()
        assert cluster.wait_until_repaired(30)
        if not is_control:
            path, offset = find_copies(cluster, BLOBS[-1])[survivor]
            with open(path, "r+b") as file:
                file.seek(offset + 100)
                file.write(bytes([BLOBS[-1][100] ^ 1]))
        job = create_job_id()
        report = cluster.request_json(
            "POST", f"/v1/jobs?job={job}&wait=accepted", encode_graph(lines)
        )
        assert report["state"] == "running", report
        cluster.kill_nodes(lost_nodes)
        report = cluster.request_json(
            "GET", f"/v1/jobs/{job}/report?timeout_ms=100000", timeout_s=110
        )
        print_log(
            f"nodes {lost_nodes} are down:",
            report["state"],
            report["waiting_for"],
            report["outputs"],
        )
        return report["state"] != "succeeded"


run_main(main)
