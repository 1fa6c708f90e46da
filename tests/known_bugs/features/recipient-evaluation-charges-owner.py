#!/usr/bin/env python3
"""An analyst builds on a provider's shared step, and shares the job with a regulator.

The regulator evaluates that step. In the control the analyst had no share, and paid for the step.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import *


def main(is_control):
    with Cluster(5, node_arguments=["--memory", "1GiB"]) as cluster:
        tokens = {name: cluster.create_token(name) for name in ["provider", "analyst", "regulator"]}
        provider, analyst, regulator = tokens.values()
        [toolbox_hash] = {cluster.put_module("toolbox", token) for token in tokens.values()}
        lines = [
            {"name": "toolbox", "hash": toolbox_hash},
            {
                "name": "baseline",
                "procedure": "toolbox",
                "args": ["spin", "20000000", "echo", "baseline"],
            },
        ]

        def create_graph(text):
            step = {
                "name": text,
                "procedure": "toolbox",
                "args": ["concatenate", text],
                "inputs": ["baseline"],
            }
            return [*lines, step]

        def sum_prices(token):
            return sum(
                job["price"] for job in cluster.request_json("GET", "/v1/usage", token=token)
            )

        report = cluster.submit_graph(lines, provider)
        computation, share_path = (
            report["outputs"][0]["computation"],
            f"/v1/jobs/{report['job']}/shares/analyst",
        )
        if not is_control:
            cluster.request_json("PUT", share_path, token=provider)
        job = cluster.submit_graph(create_graph("anomaly"), analyst)["job"]
        cluster.request_json("PUT", f"/v1/jobs/{job}/shares/regulator", token=analyst)
        if not is_control:
            cluster.request_json("DELETE", share_path, token=provider)

        price_before = sum_prices(analyst)
        answer = cluster.request_json(
            "POST", f"/v1/computations/{computation}/evaluate", token=regulator
        )
        assert answer["status"] == "ok", answer
        price_after = sum_prices(analyst)
        print_log(
            f"the regulator's eval changed the analyst's bill from {price_before} to {price_after} credits"
        )
        return price_after != price_before


run_main(main)
