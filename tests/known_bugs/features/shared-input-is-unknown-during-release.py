#!/usr/bin/env python3
"""A recipient runs a graph on a shared input while it releases its previous job on that input.

The share stays active throughout. The control waits for the release before it submits.
"""

import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import *

ROUND_COUNT = 150


def main(is_control):
    with Cluster(5, node_arguments=["--memory", "1GiB"]) as cluster:
        owner, recipient = cluster.create_token("owner"), cluster.create_token("recipient")
        inputs = [
            {"name": "toolbox", "hash": cluster.put_module("toolbox", owner)},
            {"name": "data", "hash": cluster.put_blob(os.urandom(100), owner)},
        ]

        def create_graph(text):
            step = {
                "name": "s",
                "procedure": "toolbox",
                "args": ["concatenate", text],
                "inputs": ["data"],
            }
            return [*inputs, step]

        shared_job = cluster.submit_graph(create_graph("owner"), owner)["job"]
        cluster.request_json("PUT", f"/v1/jobs/{shared_job}/shares/recipient", token=owner)
        path = cluster.directory / "graph.jsonl"

        def release_job(job, delay_s):
            time.sleep(delay_s)
            cluster.request_json("POST", f"/v1/jobs/{job}/release", token=recipient)

        for index in range(ROUND_COUNT):
            previous_job = cluster.submit_graph(create_graph(f"previous {index}"), recipient)["job"]
            path.write_bytes(encode_graph(create_graph(f"next {index}")))
            thread = threading.Thread(
                target=release_job, args=(previous_job, random.random() * 0.03)
            )
            thread.start()
            if is_control:
                thread.join()
            status, records, error = cluster.run_command("run", path, token=recipient)
            thread.join()
            if status != 0:
                assert status == 2 and "unknown" in error, error
                assert cluster.request_json("GET", "/v1/shares", token=recipient)["shares"]
                print_log(f"round {index}: exit status {status}, expected 0: {error.strip()}")
                return True
            release_job(records[-1]["job"], 0)
        return False


run_main(main)
