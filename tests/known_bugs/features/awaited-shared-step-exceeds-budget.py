#!/usr/bin/env python3
"""A recipient awaits a shared step, with a budget that covers only its own step.

In the control, it names the shared step under `inputs`.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import *


def main(is_control):
    with Cluster(3, node_arguments=["--memory", "1GiB"]) as cluster:
        owner, recipient = cluster.create_token("owner"), cluster.create_token("recipient")
        for token in (owner, recipient):
            lines = [
                {"name": name, "hash": cluster.put_module(name, token)}
                for name in ("toolbox", "recursion")
            ]
        arguments = ["spin", "2000000000", "echo", "1"]
        lines.append({"name": "shared", "procedure": "toolbox", "args": arguments})
        report = cluster.submit_graph(lines, owner)
        cluster.request_json("PUT", f"/v1/jobs/{report['job']}/shares/recipient", token=owner)
        step = {"procedure": "recursion", "args": ["try"], "thunks": ["shared"]}
        if is_control:
            step = {"procedure": "toolbox", "args": ["concatenate"], "inputs": ["shared"]}
        lines.append({"name": "output", **step})
        budget = report["price"] // 4
        limited = cluster.submit_graph(lines, recipient, query=f"&budget={budget}")
        price = limited["price"] + cluster.submit_graph(lines, recipient)["price"]
        error = limited["outputs"][0].get("error")
        print_log(f"budget {budget}: {limited['state']} ({error}); the graph costs {price}")
        return limited["state"] != "succeeded"


run_main(main)
