#!/usr/bin/env python3
"""A job that succeeds must have the same price on any cluster, whatever other tenants have computed.

The output awaits a thunk and handles its failure. The thunk has two inputs: one fails at once, and the
other is slow. The graph runs on five nodes, on five nodes after another tenant has computed the slow
step, and on five nodes of which only one has a slot. With --control, the first input succeeds.
"""

from cluster_library import create_job_id, print_log
from service_library import LimitedCluster, run_main


def measure_price(cluster, is_control, is_shared):
    token, other_token = cluster.create_token("first"), cluster.create_token("second")
    modules = [
        {"name": name, "hash": cluster.put_module(name, token)} for name in ["toolbox", "recursion"]
    ]
    salt = create_job_id()
    slow_step = {
        "name": "slow",
        "procedure": "toolbox",
        "args": ["spin", "300000000", "echo"],
        "salt": salt,
    }
    if is_shared:
        cluster.put_module("toolbox", other_token)
        assert (
            cluster.post_graph([modules[0], slow_step], other_token)[1]["state"] == "succeeded"
        ), "the second tenant's job failed"
    lines = [
        *modules,
        slow_step,
        {
            "name": "fast",
            "procedure": "toolbox",
            "args": ["echo"] if is_control else ["exit", "1"],
            "salt": salt,
        },
        {
            "name": "consumer",
            "procedure": "toolbox",
            "args": ["length"],
            "inputs": ["slow", "fast"],
            "salt": salt,
        },
        {"name": "output", "procedure": "recursion", "args": ["try"], "thunks": ["consumer"]},
    ]
    status, report = cluster.post_graph(lines, token, "wait=finished&timeout_ms=50000")
    assert status == 200 and report["state"] == "succeeded", report
    return report["price"]


def main(is_control):
    prices = {}
    with LimitedCluster(node_count=5) as cluster:
        prices["five workers"] = measure_price(cluster, is_control, is_shared=False)
        prices["five workers, after another tenant"] = measure_price(
            cluster, is_control, is_shared=True
        )
    with LimitedCluster(node_count=5, should_start=False) as cluster:
        for index in cluster.members:
            cluster.slot_count = int(index == 0)
            cluster.start_node(index)
        cluster.start_all_nodes()
        prices["one slot"] = measure_price(cluster, is_control, is_shared=False)
    print_log(f"prices of the succeeded job: {prices}")
    return len(set(prices.values())) == 1


run_main(main)
