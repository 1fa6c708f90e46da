"""A faulty node that is removed before its first fault is found never becomes suspect.

Node 5 corrupts its outputs, fails, and is removed. `verify` then finds one of its errors. In the first case, its other
wrong results keep the status `ok`. In the second, a healthy machine has joined with index 5, and becomes suspect.
With --control, `verify` precedes the removal.
"""

import collections
import time

from blake3 import blake3
from cluster_library import Cluster, print_log, run_main

FAULTY_MACHINE, NEW_MACHINE, STEP_COUNT, REVIEW_TIME_S = 5, 9, 120, 30


def list_wrong_computations(cluster):
    lines = [{"name": "toolbox", "hash": cluster.put_module("toolbox")}]
    lines += [
        {
            "name": f"step{index}",
            "procedure": "toolbox",
            "args": ["spin", "10000000", "echo", f"step{index}"],
        }
        for index in range(STEP_COUNT)
    ]
    outputs = cluster.submit_graph(lines, node=0)["outputs"]
    return [
        output["computation"]
        for output in outputs
        if output["result"] != blake3(output["name"].encode()).hexdigest()
    ]


def verify_step(cluster, computation):
    assert cluster.run_command("verify", computation)[0] == 3, "verify found no fault"
    time.sleep(REVIEW_TIME_S)


def is_blame_wrong(is_index_reused, is_control):
    with Cluster(5, 1, ["--check-rate", "0"]) as cluster:
        cluster.corruption_rates[FAULTY_MACHINE] = 1
        cluster.start_node(FAULTY_MACHINE)
        assert cluster.wait_until_ready([FAULTY_MACHINE], 60) and cluster.wait_until_repaired(60), (
            "node 5 has not joined"
        )
        computations = list_wrong_computations(cluster)
        assert len(computations) > 2, "node 5 executed too few steps"
        if is_control:
            verify_step(cluster, computations[0])
        cluster.kill_nodes([FAULTY_MACHINE])
        status, _, error = cluster.run_command("cluster", "remove", FAULTY_MACHINE)
        assert status == 0, error
        if is_index_reused:
            cluster.start_node(NEW_MACHINE, node_index=FAULTY_MACHINE)
            assert cluster.wait_until_ready([NEW_MACHINE], 60) and cluster.wait_until_repaired(
                60
            ), "the replacement has not joined"
        if not is_control:
            verify_step(cluster, computations[0])

        statuses = collections.Counter(
            answer["status"] for answer in cluster.request_json("POST", "/v1/lookups", computations)
        )
        suspects = [
            member["index"]
            for member in cluster.request_json("GET", "/v1/cluster")["members"]
            if member["is_suspect"]
        ]
        print_log(
            f"is_index_reused={is_index_reused}: lookups of the wrong results: {dict(statuses)}; healthy members that are suspect: {suspects}"
        )
        return statuses["ok"] > 0 or bool(suspects)


run_main(
    lambda is_control: any(
        [is_blame_wrong(is_index_reused, is_control) for is_index_reused in (False, True)]
    )
)
