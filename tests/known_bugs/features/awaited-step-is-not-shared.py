#!/usr/bin/env python3
"""Shares a job whose output awaits a step of its graph, and asks for that step as the recipient.

In the control, the output has the step under `inputs` instead of `thunks`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import *


def main(is_control):
    with Cluster(5, node_arguments=["--memory", "1GiB"]) as cluster:
        owner, recipient = cluster.create_token("owner"), cluster.create_token("recipient")
        lines = [
            {"name": "toolbox", "hash": cluster.put_module("toolbox", owner)},
            {"name": "recursion", "hash": cluster.put_module("recursion", owner)},
            {"name": "mean", "procedure": "toolbox", "args": ["spin", "20000000", "echo", "mean"]},
        ]
        output = {"name": "output", "procedure": "recursion", "args": ["try"], "thunks": ["mean"]}
        if is_control:
            output = {
                "name": "output",
                "procedure": "toolbox",
                "args": ["concatenate"],
                "inputs": ["mean"],
            }
        report = cluster.submit_graph([*lines, output], owner)
        assert (report["state"], report["execution_count"]) == ("succeeded", 2), report
        cluster.request_json("PUT", f"/v1/jobs/{report['job']}/shares/recipient", token=owner)

        path = cluster.directory / "graph.jsonl"
        path.write_bytes(encode_graph(lines))
        [record] = cluster.run_command("hash", path)[1]
        statuses = {}
        for route in ["evaluate", "verify", "receipt"]:
            route_path = f"/v1/computations/{record['computation']}/{route}"
            statuses[route] = cluster.retry_request("POST", route_path, token=recipient)[0]
        price = cluster.submit_graph([lines[0], lines[2]], recipient)["price"]
        print_log(f"statuses {statuses}, expected 200; price of the step {price}, expected 0")
        return price != 0 or set(statuses.values()) != {200}


run_main(main)
