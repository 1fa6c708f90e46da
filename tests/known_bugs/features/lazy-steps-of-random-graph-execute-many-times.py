#!/usr/bin/env python3
"""Runs a random graph of 1,300 steps, of which some await earlier ones through `thunks`, without faults.

In the control, those steps name the earlier ones under `inputs`.
"""

import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import *

STEP_COUNT, MAX_EXECUTIONS_PER_STEP, TIMEOUT_S = 1300, 10, 75


def count_executions(cluster):
    metrics = [
        cluster.retry_request("GET", "/metrics", node=index)[1].decode()
        for index in cluster.members
    ]
    return sum(
        int(re.search(r"^hashfold_executions_total (\d+)", text, re.M)[1]) for text in metrics
    )


def main(is_control):
    generator, names = random.Random(1), []
    with Cluster(5, slot_count=1, node_arguments=["--memory", "1GiB"]) as cluster:
        lines = [
            {"name": name, "hash": cluster.put_module(name)} for name in ("toolbox", "recursion")
        ]
        for index in range(STEP_COUNT):
            inputs = generator.sample(names[-30:], min(len(names), 3))
            step = {"procedure": "toolbox", "args": ["checksum"], "inputs": inputs}
            if inputs and generator.random() < 0.2:
                step["inputs"] = inputs[:1]
                if not is_control:
                    step = {"procedure": "recursion", "args": ["try"], "thunks": inputs[:1]}
            names.append(f"step{index}")
            lines.append(
                {"name": names[-1], "salt": str(index), "output": index >= STEP_COUNT - 8, **step}
            )
        report = cluster.submit_graph(lines, timeout_ms=TIMEOUT_S * 1000)
        execution_count = count_executions(cluster)
        errors = [output["error"][:130] for output in report["outputs"] or [] if "error" in output]
        print_log(
            f"{report['state']} with {execution_count} executions of {STEP_COUNT} steps", errors[:1]
        )
        return (
            report["state"] != "succeeded" or execution_count > MAX_EXECUTIONS_PER_STEP * STEP_COUNT
        )


run_main(main)
