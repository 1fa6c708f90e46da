#!/usr/bin/env python3
"""At its monthly limit, a tenant evaluates paid intermediates that await thunks, after a restart has evicted them.

The control leaves the tenant credits, and checks that the evaluations are free.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import *


def main(is_control):
    with Cluster(5, node_arguments=["--memory", "1GiB"]) as cluster:
        token = cluster.create_token("a")
        names = [f"sum{count}" for count in range(50, 54)]
        lines = [
            {"name": name, "hash": cluster.put_module(name, token)}
            for name in ["toolbox", "recursion"]
        ]
        lines += [
            {"name": name, "procedure": "recursion", "args": ["await-all", name[3:]]}
            for name in names
        ]
        lines.append(
            {"name": "output", "procedure": "toolbox", "args": ["concatenate"], "inputs": names}
        )
        report = cluster.submit_graph(lines, token)
        assert report["state"] == "succeeded", report
        limit_credits = report["price"] + 1000 * is_control
        cluster.request_json("PUT", "/v1/tenants/a/quotas", {"monthly_credits": limit_credits})
        path = cluster.directory / "graph.jsonl"
        path.write_bytes(encode_graph(lines))
        computations = {
            record["name"]: record["computation"] for record in cluster.run_command("hash", path)[1]
        }

        cluster.kill_nodes(cluster.members)
        cluster.start_all_nodes()
        replies = [
            cluster.retry_request(
                "POST", f"/v1/computations/{computations[name]}/verify", token=token
            )
            for name in names
        ]
        assert (
            sum(job["price"] for job in cluster.request_json("GET", "/v1/usage", token=token))
            == report["price"]
        )
        print_log(
            f"statuses {[status for status, _ in replies]}, expected 200: {replies[0][1][:140]}"
        )
        return any(status != 200 for status, _ in replies)


run_main(main)
