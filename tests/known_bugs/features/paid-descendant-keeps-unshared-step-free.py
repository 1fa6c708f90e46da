#!/usr/bin/env python3
"""After `unshare`, the former recipient asks for the shared step beside a descendant that it has paid for.

The control asks for the shared step alone.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import *


def main(is_control):
    with Cluster(5, node_arguments=["--memory", "1GiB"]) as cluster:
        owner, recipient = cluster.create_token("owner"), cluster.create_token("recipient")
        [toolbox_hash] = {cluster.put_module("toolbox", token) for token in [owner, recipient]}
        lines = [
            {"name": "toolbox", "hash": toolbox_hash},
            {
                "name": "shared",
                "procedure": "toolbox",
                "args": ["spin", "20000000", "echo", "shared"],
            },
        ]

        def create_step(name, source):
            return {
                "name": name,
                "procedure": "toolbox",
                "args": ["concatenate", name],
                "inputs": [source],
            }

        report = cluster.submit_graph(lines, owner)
        share_path = f"/v1/jobs/{report['job']}/shares/recipient"
        cluster.request_json("PUT", share_path, token=owner)
        assert (
            cluster.submit_graph([*lines, create_step("paid", "shared")], recipient)[
                "execution_count"
            ]
            == 1
        )
        cluster.request_json("DELETE", share_path, token=owner)

        lines.append(create_step("variation", "shared"))
        if not is_control:
            lines += [create_step("paid", "shared"), create_step("next", "paid")]
        price = cluster.submit_graph(lines, recipient)["price"]
        print_log(
            f"the later job pays {price} credits, and the formerly shared step alone costs {report['price']}"
        )
        return price < report["price"]


run_main(main)
