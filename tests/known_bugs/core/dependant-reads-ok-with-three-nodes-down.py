"""A dependant of a determinism fault reads `ok` while the three nodes that hold its edge are down.

All the steps `shared` of three jobs have one resolved key, so one execution answers them. `verify` contradicts that
execution while three of seven nodes are down. With --control, only two nodes are down.
"""

import collections
import json
import time

from cluster_library import Cluster, print_log, run_main, wait_until

JOB_COUNT, CHAIN_COUNT, FAULTY_NODE, REVIEW_TIMEOUT_S = 3, 200, 1, 25


def create_lines(module_hash, job_ordinal):
    lines = [{"name": "toolbox", "hash": module_hash}]
    for index in range(CHAIN_COUNT):
        salt = f"{job_ordinal}-{index}"
        lines += [
            {
                "name": f"source{index}",
                "procedure": "toolbox",
                "args": ["echo", "same"],
                "salt": salt,
            },
            {
                "name": f"shared{index}",
                "procedure": "toolbox",
                "args": ["generate", "100", "1"],
                "inputs": [f"source{index}"],
                "output": True,
            },
            {
                "name": f"dependant{index}",
                "procedure": "toolbox",
                "args": ["concatenate", salt],
                "inputs": [f"shared{index}"],
                "output": True,
            },
        ]
    return lines


def has_bug(is_control):
    with Cluster(7, 0, ["--check-rate", "0"], should_start=False) as cluster:
        cluster.slot_counts = {0: 1}
        cluster.start_all_nodes()
        module_hash = cluster.put_module("toolbox")
        jobs = [
            cluster.submit_graph(create_lines(module_hash, ordinal), wait="accepted")["job"]
            for ordinal in range(JOB_COUNT)
        ]
        outputs = [
            output
            for job in jobs
            for output in cluster.request_json("GET", f"/v1/jobs/{job}/report?wait=finished")[
                "outputs"
            ]
        ]
        assert all(output["status"] == "ok" for output in outputs), "a step failed"
        computations = [output["computation"] for output in outputs]

        # The faulty node is the only one that can check the executions of node 0.
        cluster.kill_nodes([FAULTY_NODE])
        cluster.slot_counts[FAULTY_NODE], cluster.corruption_rates[FAULTY_NODE] = 1, 1
        cluster.start_all_nodes()
        assert cluster.wait_until_repaired(60), "ok-to-stop refuses"
        cluster.kill_nodes([5, 6] if is_control else [4, 5, 6])
        time.sleep(3)
        verified_step = next(
            output["computation"] for output in outputs if output["name"] == "shared0"
        )
        status, _, error = cluster.run_command("verify", verified_step)
        assert status == 3, f"verify exited with {status}: {error}"

        def count_statuses():
            status, data = cluster.send_request("POST", "/v1/lookups", computations, timeout_s=15)
            return (
                collections.Counter(answer["status"] for answer in json.loads(data))
                if status == 200
                else None
            )

        wait_until(lambda: (counts := count_statuses()) and not counts["ok"], REVIEW_TIMEOUT_S, 2)
        status_counts = wait_until(count_statuses, 15)
        print_log("lookups before the nodes return:", status_counts)
        assert status_counts and status_counts["determinism_fault"], "no lookup reports the fault"
        return status_counts["ok"] > 0


run_main(has_bug)
