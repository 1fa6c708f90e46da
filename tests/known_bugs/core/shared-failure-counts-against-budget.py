#!/usr/bin/env python3
"""A recipient awaits a shared step that awaited a failure, with a budget that covers only its own step.

In the control, the innermost step succeeds.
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

        def create_await(name, thunk):
            return {"name": name, "procedure": "recursion", "args": ["try"], "thunks": [thunk]}

        arguments = ["spin", "1000000000", "echo" if is_control else "exit", "1"]
        lines.append({"name": "inner", "procedure": "toolbox", "args": arguments})
        lines.append(create_await("shared", "inner"))
        report = cluster.submit_graph(lines, owner)
        assert report["state"] == "succeeded", report
        cluster.request_json("PUT", f"/v1/jobs/{report['job']}/shares/recipient", token=owner)
        lines.append(create_await("output", "shared"))
        report = cluster.submit_graph(lines, recipient, query="&budget=20")
        print_log(f"{report['state']} for {report['price']} credits: {report['outputs']}")
        return report["state"] != "succeeded"


run_main(main)
