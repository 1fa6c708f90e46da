#!/usr/bin/env python3
"""With `--check-rate 1`, every execution must be repeated on another node, however its job ends.

A job of 3,000 steps stops at its budget (or is cancelled, with --cancel), and the same graph then runs to its end. The nodes'
`hashfold_executions_total` must grow by two for each step. With --control, only the second job runs.
"""

import re

from cluster_library import *

STEP_COUNT = 3000


def count_executions(cluster):
    pages = [
        cluster.retry_request("GET", "/metrics", node=index)[1].decode()
        for index in cluster.members
    ]
    return sum(
        int(float(re.search(r"^hashfold_executions_total\S* (\S+)", page, re.M)[1]))
        for page in pages
    )


def wait_until_idle(cluster):
    """Returns the execution count once it has been constant for 8 s, which exceeds the delay of an abandoned sample."""
    previous_count = None
    while (count := count_executions(cluster)) != previous_count:
        previous_count = count
        time.sleep(8)
    return count


def main(is_control):
    with Cluster(5, slot_count=1, node_arguments=["--check-rate", "1"]) as cluster:
        module_hash = cluster.put_module("toolbox")
        create_lines = lambda salt, count: (
            [{"name": "toolbox", "hash": module_hash}]
            + [
                {
                    "name": f"s{index}",
                    "procedure": "toolbox",
                    "args": ["spin", "1000000", "echo", str(index)],
                    "salt": salt,
                }
                for index in range(count)
            ]
        )
        # An attempt that waits for a compilation counts as an execution, so every node compiles first.
        cluster.submit_graph(create_lines("compilation", 300))
        initial_count, lines = wait_until_idle(cluster), create_lines("measured", STEP_COUNT)
        if "--cancel" in sys.argv and not is_control:
            job = cluster.submit_graph(lines, wait="accepted")["job"]
            wait_until(
                lambda: cluster.request_json("GET", f"/v1/jobs/{job}")["finished_step_count"] > 0,
                60,
                0.01,
            )
            assert cluster.request_json("POST", f"/v1/jobs/{job}/cancel")["state"] == "cancelled", (
                "the job finished before its cancellation"
            )
        elif not is_control:
            assert cluster.submit_graph(lines, query="&budget=3000")["state"] == "failed"
        wait_until_idle(cluster)
        report = cluster.submit_graph(lines)
        assert report["state"] == "succeeded", report["state"]
        count = wait_until_idle(cluster) - initial_count
        print_log(f"expected at least {2 * STEP_COUNT} executions, got {count}")
        return count < 2 * STEP_COUNT


run_main(main)
