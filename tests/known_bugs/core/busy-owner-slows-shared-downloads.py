#!/usr/bin/env python3
"""A recipient's downloads of shared objects take seconds each, and concurrent ones get 429.

It needs an unfinished job of the owner. In the control, the owner has none.
"""

import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import *

STEP_COUNT, JOB_COUNT, REQUEST_COUNT = 120_000, 24, 32


def create_step(text):
    return {"name": "output", "procedure": "toolbox", "args": ["echo", text]}


def main(is_control):
    with Cluster(3, node_arguments=["--memory", "768MiB", "--check-rate", "0"]) as cluster:
        owner, recipient = cluster.create_token("owner"), cluster.create_token("regulator")
        for token in (owner, recipient):
            lines = [{"name": "toolbox", "hash": cluster.put_module("toolbox", token)}]
        lines.append({"name": "0", "procedure": "toolbox", "args": ["echo", "1"]})
        for index in range(1, STEP_COUNT):
            line = {"select": str(index - 1), "offset": 0, "length": 1, "salt": str(index)}
            lines.append({"name": str(index), **line})
        common_text, path, results = encode_graph(lines), cluster.directory / "graph.jsonl", []
        for night in range(JOB_COUNT):
            path.write_bytes(common_text + encode_graph([create_step(f"night-{night}")]))
            status, records, error = cluster.run_command("run", path, token=owner, nodes=[0])
            assert status == 0, error
            [job] = cluster.request_json("GET", "/v1/jobs?limit=1", token=owner, node=0)
            cluster.request_json("PUT", f"/v1/jobs/{job['job']}/shares/regulator", token=owner)
            results += [item["result"] for item in records if item.get("name") == "output"]

        def get_status(index):
            route = f"/v1/objects/{results[index % len(results)]}"
            return cluster.send_request("GET", route, token=recipient, node=1, timeout_s=60)[0]

        if not is_control:
            step = {
                "name": "slow",
                "procedure": "toolbox",
                "args": ["spin", "300000000000", "echo", "1"],
            }
            cluster.submit_graph([lines[0], step], owner, wait="accepted", node=0)
        cluster.send_request("GET", "/v1/objects/" + "0" * 64, token=recipient, node=1)
        start_time = time.monotonic()
        statuses = Counter(ThreadPoolExecutor(REQUEST_COUNT).map(get_status, range(REQUEST_COUNT)))
        print_log(
            f"downloads of 8 bytes: {dict(statuses)} in {time.monotonic() - start_time:.2f} s"
        )
        start_time = time.monotonic()
        report = cluster.submit_graph([lines[0], create_step("unrelated")], recipient, node=1)
        print_log(
            f"an unrelated one-step job {report['state']} in {time.monotonic() - start_time:.2f} s"
        )
        return set(statuses) != {200}


run_main(main)
