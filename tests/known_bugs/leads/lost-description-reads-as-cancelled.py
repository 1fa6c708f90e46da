"""A job whose description was lost with three disks ends as `cancelled`, and `wait` names no loss.

The jobs are submitted as `run` submits them, and are not yet accepted. The control loses two disks.
"""

import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import print_log, run_main
from leads_library import LeadsCluster

JOB_COUNT = 150


def main(is_control):
    lost_nodes = [5, 6] if is_control else [4, 5, 6]
    with LeadsCluster(7, 0, should_start=False) as cluster, ThreadPoolExecutor(32) as pool:
        cluster.slot_counts = {6: 1}
        cluster.start_all_nodes()
        module = cluster.put_module("toolbox")

        def submit_job(index):
            # A description of over 4 KiB is a stored object.
            arguments = ["spin", "200000000", "echo", str(index), "x" * 5000]
            lines = [
                {"name": "toolbox", "hash": module},
                {"name": "step", "procedure": "toolbox", "args": arguments},
            ]
            return cluster.submit_graph(lines, timeout_ms=1, node=6)["job"]

        jobs = list(pool.map(submit_job, range(JOB_COUNT)))
        cluster.kill_nodes(lost_nodes)
        for index in lost_nodes:
            cluster.erase_disk(index)
        cluster.start_all_nodes()
        cluster.put_module("toolbox")
        states = {job: (cluster.wait_for_job_end(job, 120) or {}).get("state") for job in jobs}
        print_log("states:", dict(Counter(states.values())))
        cancelled_jobs = [job for job, state in states.items() if state == "cancelled"]
        if not cancelled_jobs:
            return False
        status, records, error = cluster.run_command("wait", cancelled_jobs[0])
        print_log(f"wait exits with {status}, and prints {records} {error}")
        return "lost" not in f"{records} {error}"


run_main(main)
