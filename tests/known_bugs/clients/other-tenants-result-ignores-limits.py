#!/usr/bin/env python3
"""A step that exceeds its own limits must fail, whatever another tenant has computed.

The first tenant computes a step with the default limits. It then submits that step with `fuel` 1,000,
on an input that another step yields with the same bytes, which is a paid memo hit. The second tenant
submits this last graph. With --control, the first tenant runs only its first job.
"""

from cluster_library import print_log
from service_library import LimitedCluster, run_main


def main(is_control):
    with LimitedCluster(node_count=5) as cluster:
        token, other_token = cluster.create_token("first"), cluster.create_token("second")
        module = cluster.put_module("toolbox", token)
        cluster.put_module("toolbox", other_token)

        def run_graph(token, input_salt, limits):
            lines = [
                {"name": "module", "hash": module},
                {"name": "input", "procedure": "module", "args": ["echo", "5"], "salt": input_salt},
                {
                    "name": "step",
                    "procedure": "module",
                    "args": ["spin", "1000000", "increment"],
                    "inputs": ["input"],
                    "limits": limits,
                },
            ]
            status, report = cluster.post_graph(lines, token)
            assert status == 200 and report["outputs"], report
            return report

        assert run_graph(token, "first", {})["state"] == "succeeded", "the first job failed"
        if not is_control:
            assert run_graph(token, "second", {"fuel": 1000})["state"] == "succeeded", (
                "the first tenant's paid step was no memo hit"
            )
        report = run_graph(other_token, "second", {"fuel": 1000})
        output = report["outputs"][0]
        print_log(
            f"the second tenant's step with fuel 1000: {output.get('error', output['status'])}; price {report['price']}"
        )
        return output["status"] == "failed"


run_main(main)
