#!/usr/bin/env python3
"""A recipient's job returns a shared step. After `unshare`, a later job uses it as an input.

In the control, the shared step is an output of the later job too.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import *


def main(is_control):
    with Cluster(3, node_arguments=["--memory", "1GiB"]) as cluster:
        owner, recipient = cluster.create_token("owner"), cluster.create_token("recipient")
        [module_hash] = {cluster.put_module("toolbox", token) for token in (owner, recipient)}

        def create_step(name, command, inputs, is_output=False):
            step = {"name": name, "procedure": "toolbox", "args": command.split()}
            return {**step, "inputs": inputs, "output": is_output}

        lines = [
            {"name": "toolbox", "hash": module_hash},
            create_step("shared", "spin 200000000 echo 1", [], True),
        ]
        report = cluster.submit_graph(lines, owner)
        share_path = f"/v1/jobs/{report['job']}/shares/recipient"
        cluster.request_json("PUT", share_path, token=owner)
        lines.append(create_step("paid", "sum 1", ["shared"], True))
        assert cluster.submit_graph(lines, recipient)["execution_count"] == 1
        cluster.request_json("DELETE", share_path, token=owner)
        lines[1]["output"] = is_control
        lines.append(create_step("next", "sum 2", ["paid"], True))
        lines.append(create_step("variation", "sum 3", ["shared"], True))
        price = cluster.submit_graph(lines, recipient)["price"]
        print_log(f"the later job pays {price} credits; the returned step costs {report['price']}")
        return price >= report["price"]


run_main(main)
