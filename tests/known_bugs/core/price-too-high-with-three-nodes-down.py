"""While three of seven nodes are down, a job is charged for executions that its tenant has paid for.

The second job differs only in the salt of its source, so its other steps have the resolved keys of the first job's.
With --control, two nodes are down.
"""

from cluster_library import Cluster, print_log, run_main, wait_until

STEP_COUNT, REFUND_TIMEOUT_S = 500, 15


def create_lines(module_hash, salt):
    names = [f"step{index}" for index in range(STEP_COUNT)]
    return [
        {"name": "toolbox", "hash": module_hash},
        {"name": "source", "procedure": "toolbox", "args": ["echo", "same"], "salt": salt},
        *(
            {
                "name": name,
                "procedure": "toolbox",
                "args": ["concatenate", name],
                "inputs": ["source"],
            }
            for name in names
        ),
        {
            "name": "length",
            "procedure": "toolbox",
            "args": ["length"],
            "inputs": names,
            "salt": salt,
        },
    ]


def has_bug(is_control):
    with Cluster(7, 1, ["--check-rate", "0"]) as cluster:
        assert cluster.wait_until_repaired(60), "ok-to-stop refuses"
        report = cluster.submit_graph(create_lines(cluster.put_module("toolbox"), "first"))
        assert (report["state"], report["execution_count"]) == ("succeeded", STEP_COUNT + 2), report
        cluster.kill_nodes([5, 6] if is_control else [4, 5, 6])
        report = cluster.submit_graph(create_lines(cluster.put_module("toolbox"), "second"))
        assert report["state"] == "succeeded", report
        get_status = lambda: cluster.request_json("GET", f"/v1/jobs/{report['job']}")
        wait_until(lambda: not get_status()["is_price_provisional"], REFUND_TIMEOUT_S)
        status = get_status()
        print_log(
            "expected execution_count 2, got",
            {key: status[key] for key in ("execution_count", "price", "is_price_provisional")},
        )
        return status["execution_count"] > 2


run_main(has_bug)
