"""A failed job pays for a slow step only if another tenant has computed it.

The output has two inputs: one fails at once, and the other is slow. With --control, the first input succeeds.
"""

from cluster_library import create_job_id, print_log
from service_library import LimitedCluster, run_main


def main(is_control):
    with LimitedCluster(node_count=5) as cluster:
        tokens, prices = [cluster.create_token(name) for name in ["first", "second"]], []
        module_hashes = [cluster.put_module("toolbox", token) for token in tokens]
        module_line = {"name": "toolbox", "hash": module_hashes[0]}
        for is_shared in [False, True]:
            common = {"procedure": "toolbox", "salt": create_job_id()}
            slow_step = {"name": "slow", "args": ["spin", "1000000000", "echo"], **common}
            if is_shared:
                report = cluster.post_graph([module_line, slow_step], tokens[1])[1]
                assert report["state"] == "succeeded", report
            lines = [
                module_line,
                slow_step,
                {"name": "fast", "args": ["echo"] if is_control else ["exit", "1"], **common},
                {"name": "output", "args": ["length"], "inputs": ["slow", "fast"], **common},
            ]
            report = cluster.post_graph(lines, tokens[0])[1]
            assert report["state"] == ("succeeded" if is_control else "failed"), report
            prices.append(report["price"])
        print_log(f"prices alone and after another tenant: {prices}")
        return prices[0] == prices[1]


run_main(main)
