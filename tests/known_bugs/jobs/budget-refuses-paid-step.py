"""A job under `--budget` fails on a step that its tenant has paid for, if that step must execute again.

By default the step's value has left the caches. With `--node-down`, the node that executed it is down instead.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import Cluster, print_log, run_main
from jobs_library import (
    NODE_ARGUMENTS,
    compile_machine,
    create_application_tokens,
    create_step,
    describe_report,
    run_job,
    split_tokens,
)

BUDGET = 20
# About 110 credits.
COSTLY_PROGRAM = "spin 10000000"


def create_awaiting_graph(version):
    """`parent` awaits a costly thunk. Only `consumer` depends on `version`, and costs 2 credits."""
    thunk = create_application_tokens("", f"{COSTLY_PROGRAM} mix 1 0 2000000 0")
    return [
        create_step("parent", thunk + split_tokens("await 1 mix 1 0 2000000 1")),
        create_step("consumer", f"in 0 mix {version} 0 8 1", inputs=["parent"]),
    ]


def create_cutoff_graph(version):
    """`source` costs 1 credit and has the same bytes in every `version`, so `costly` stays paid."""
    return [
        create_step("source", f"tag {version} mix 1 0 8 0"),
        create_step("costly", f"{COSTLY_PROGRAM} in 0 mix 1 0 8 1", inputs=["source"]),
    ]


def create_evicting_graph():
    lines = []
    for index in range(150):
        lines.append(create_step(f"large{index}", f"{COSTLY_PROGRAM} mix {index + 10} 0 2000000 0"))
        lines.append(create_step(f"reader{index}", "in 0 mix 1 0 8 1", inputs=[f"large{index}"]))
    return lines


def main(is_control):
    stops_node = "--node-down" in sys.argv
    create_graph = create_cutoff_graph if stops_node else create_awaiting_graph
    arguments = [
        *NODE_ARGUMENTS,
        "--check-rate",
        "0",
        "--memory-cache",
        "8MiB",
        "--disk-cache",
        "8MiB",
    ]
    with Cluster(5, node_arguments=arguments) as cluster:
        token = cluster.create_token("auditors")
        module = {"name": "module", "hash": cluster.put_blob(compile_machine(), token)}

        def run_graph(label, lines, query=""):
            report = run_job(cluster, [module, *lines], token, query, 120)
            print_log(label, *describe_report(report))
            assert report["state"] in ("succeeded", "failed"), "the job has not ended"
            return report

        first_report = run_graph("first job:", create_graph(0))
        assert first_report["state"] == "succeeded" and first_report["price"] > BUDGET
        if not is_control and stops_node:
            timeline = cluster.request_json(
                "GET", f"/v1/jobs/{first_report['job']}/timeline", token=token
            )
            cluster.kill_nodes(
                [max(timeline["nodes"], key=lambda node: node["executing_us"])["node"]]
            )
            time.sleep(5)
        elif not is_control:
            assert run_graph("evicting job:", create_evicting_graph())["state"] == "succeeded"
            time.sleep(2)
        limited_report = run_graph(f"budget={BUDGET}:", create_graph(1), f"&budget={BUDGET}")
        unlimited_report = run_graph("no budget:", create_graph(1))
        total_price = limited_report["price"] + unlimited_report["price"]
        assert unlimited_report["state"] == "succeeded" and total_price <= BUDGET
        print_log(
            f"the graph costs {total_price} credits, and is {limited_report['state']} under budget={BUDGET}"
        )
        return limited_report["state"] != "succeeded"


run_main(main)
