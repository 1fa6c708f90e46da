"""Some executions of a cancelled job are sampled neither by it nor by the job that uses their results.

A job pays for each reported execution, but samples only settled steps. A later job samples no hit that is paid for.
With a check rate of 1, every step must execute at least twice. With --control, the first job is not cancelled.
"""

import random
import re

from cluster_library import Cluster, print_log, run_main, wait_until

WIDTH, DEPTH = 200, 10
# About one attempt in ten shows the bug. In the others, recomputed inputs can hide the missing checks.
ATTEMPT_COUNT = 150


def create_lines(module_hash, salt):
    generator = random.Random(salt)
    steps = [
        {
            "name": f"{level}-{index}",
            "procedure": "toolbox",
            "args": ["spin", "1000000", "sum", str(level * WIDTH + index)],
            "inputs": [f"{level - 1}-{generator.randrange(WIDTH)}" for _ in range(2) if level],
            "salt": salt,
        }
        for level in range(DEPTH)
        for index in range(WIDTH)
    ]
    return [{"name": "toolbox", "hash": module_hash}, *steps]


def count_executions(cluster):
    pages = [cluster.retry_request("GET", "/metrics", node=node)[1] for node in cluster.members]
    return sum(float(re.search(rb"\nhashfold_executions_total (\S+)", page)[1]) for page in pages)


def has_unsampled_steps(cluster, salt, is_control):
    lines = create_lines(cluster.put_module("toolbox"), salt)
    initial_count = count_executions(cluster)
    path = f"/v1/jobs/{cluster.submit_graph(lines, wait='accepted')['job']}"
    if not is_control:
        wait_until(lambda: cluster.request_json("GET", path)["finished_step_count"], 60, 0.01)
        cluster.request_json("POST", f"{path}/cancel")
    assert wait_until(lambda: cluster.request_json("GET", path)["finished_at_ms"], 120)
    assert cluster.submit_graph(lines, timeout_ms=120_000)["state"] == "succeeded"
    expected_count = initial_count + 2 * WIDTH * DEPTH
    while (count := count_executions(cluster)) < expected_count:
        if not wait_until(lambda: count_executions(cluster) > count, 10):
            print_log(f"at least {expected_count - count:.0f} executions were not checked")
            return True
    return False


def has_bug(is_control):
    with Cluster(7, 1, ["--check-rate", "1", "--min-partitioned-steps", "2"]) as cluster:
        attempts = range(1 if is_control else ATTEMPT_COUNT)
        return any(has_unsampled_steps(cluster, str(attempt), is_control) for attempt in attempts)


run_main(has_bug)
