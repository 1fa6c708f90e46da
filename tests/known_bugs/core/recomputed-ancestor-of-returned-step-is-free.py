#!/usr/bin/env python3
"""After `unshare` and both releases, a recipient gets a shared step free that no job of its own returned.

In the control, the jobs are not released, so no ancestor is recomputed.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import *


def main(is_control):
    with Cluster(3, node_arguments=["--memory", "1GiB"]) as cluster:
        owner, recipient = cluster.create_token("owner"), cluster.create_token("recipient")
        for token in (owner, recipient):
            lines = [{"name": "toolbox", "hash": cluster.put_module("toolbox", token)}]

        def create_step(name, command, *inputs):
            return {"name": name, "procedure": "toolbox", "args": command.split(), "inputs": inputs}

        lines.append(create_step("source", "spin 300000000 generate 300000 1"))
        lines.append(create_step("returned", "concatenate 1", "source"))
        report = cluster.submit_graph(lines, owner)
        share_path = f"/v1/jobs/{report['job']}/shares/recipient"
        cluster.request_json("PUT", share_path, token=owner)
        own_report = cluster.submit_graph(lines, recipient)
        cluster.request_json("DELETE", share_path, token=owner)
        if not is_control:
            for job, token in [(report["job"], owner), (own_report["job"], recipient)]:
                assert cluster.run_command("release", job, token=token)[0] == 0
            time.sleep(12)
        lines[2]["output"] = False
        consumer = {**create_step("consumer", "checksum", "returned"), "output": True}
        prices = [
            cluster.submit_graph(graph, recipient)["price"]
            for graph in ([*lines, consumer], lines[:2])
        ]
        print_log(f"the consumer and source cost {prices}; the owner paid {report['price']}")
        return sum(prices) < report["price"] // 2


run_main(main)
