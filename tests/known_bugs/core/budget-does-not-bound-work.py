"""A job that its budget stops uses up to that budget in every slot, and pays nothing.

A finite step measures the CPU time of its price. That price is then the budget of a job with an endless step for each of eight
slots. With --control, the job has one endless step.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import Cluster, print_log, run_main

SLOT_COUNT = 8


def has_bug(is_control):
    with Cluster(5, 0, ["--check-rate", "0"], should_start=False) as cluster:
        cluster.slot_counts = {0: SLOT_COUNT}
        cluster.start_all_nodes()
        module_line = {"name": "toolbox", "hash": cluster.put_module("toolbox")}

        def measure_job(iteration_count, step_count, query=""):
            steps = [
                {
                    "name": f"step{index}",
                    "procedure": "toolbox",
                    "args": ["spin", iteration_count],
                    "salt": str(index),
                }
                for index in range(step_count)
            ]
            start_cpu_time_s = cluster.read_cpu_time_s(0)
            report = cluster.submit_graph([module_line, *steps], query=query)
            return report, cluster.read_cpu_time_s(0) - start_cpu_time_s

        measure_job("1", 1)  # Compiles the module.
        report, budget_cpu_time_s = measure_job("3000000000", 1)
        assert report["state"] == "succeeded", report
        budget = report["price"]
        report, cpu_time_s = measure_job(
            "forever", 1 if is_control else SLOT_COUNT, f"&budget={budget}"
        )
        assert report["state"] == "failed", report
        print_log(
            f"{budget} credits take {budget_cpu_time_s:.2f} s of CPU time; a job with that budget took {cpu_time_s:.2f} s and paid {report['price']}"
        )
        return cpu_time_s > 2 * budget_cpu_time_s


run_main(has_bug)
