"""A step that is too large for one node fails, although another node has the memory for it.

Two nodes have a slot, and each step allocates 700 MB. Node 0 has `--memory` 1 GiB, and node 1 has 2 GiB.
With --control, both have 2 GiB.
"""

from cluster_library import Cluster, print_log, run_main

STEP_COUNT = 6


def has_bug(is_control):
    with Cluster(5, 0, ["--check-rate", "0"], should_start=False) as cluster:
        cluster.slot_counts = {0: 1, 1: 1}
        for index in cluster.members:
            cluster.start_node(
                index,
                environment={
                    "HASHFOLD_MEMORY": "1GiB" if index == 0 and not is_control else "2GiB"
                },
            )
        cluster.start_all_nodes()
        steps = [
            {
                "name": f"step{index}",
                "procedure": "toolbox",
                "args": ["allocate", "700000000", "echo", str(index)],
            }
            for index in range(STEP_COUNT)
        ]
        report = cluster.submit_graph(
            [{"name": "toolbox", "hash": cluster.put_module("toolbox")}, *steps]
        )
        assert report["state"] in ("succeeded", "failed"), report
        errors = [output["error"] for output in report["outputs"] if output["status"] != "ok"]
        print_log(f"{len(errors)} of {STEP_COUNT} steps failed:", errors[:1])
        assert all("memory" in error for error in errors), errors
        return bool(errors)


run_main(has_bug)
