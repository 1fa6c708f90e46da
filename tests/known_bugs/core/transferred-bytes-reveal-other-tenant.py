"""A job's `transferred_bytes` reveals that another tenant has computed its steps.

The second tenant runs two graphs of the same shape, whose steps exchange 1 MB values. The first tenant has run one of them
before. With --control, it has run a third graph instead.
"""

from cluster_library import Cluster, print_log, run_main

STEP_COUNT = 20


def run_graph(cluster, token, first_seed):
    names = [f"part{index}" for index in range(STEP_COUNT)]
    lines = [{"name": "toolbox", "hash": cluster.put_module("toolbox", token)}]
    lines += [
        {
            "name": name,
            "procedure": "toolbox",
            "args": ["spin", "50000000", "generate", "1000000", str(first_seed + index)],
        }
        for index, name in enumerate(names)
    ]
    report = cluster.submit_graph(
        [
            *lines,
            {"name": "checksum", "procedure": "toolbox", "args": ["checksum"], "inputs": names},
        ],
        token,
    )
    assert report["state"] == "succeeded", report
    return report["transferred_bytes"]


def has_bug(is_control):
    with Cluster(5, 1, ["--check-rate", "0"]) as cluster:
        first_token, second_token = cluster.create_token("first"), cluster.create_token("second")
        run_graph(cluster, first_token, 300 if is_control else 100)
        private_bytes, shared_bytes = (
            run_graph(cluster, second_token, first_seed) for first_seed in (200, 100)
        )
        print_log(
            f"transferred_bytes: {private_bytes} for the new graph, {shared_bytes} for the guessed one"
        )
        return 10 * shared_bytes < private_bytes


run_main(has_bug)
