"""After each node has once missed a claim, three failures make most new steps free (K12).

Each disk is full for one job, one at a time. In the control, no disk is ever full.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import print_log, run_main
from leads_library import LeadsCluster

STEP_COUNT, DISK_BYTES = 1000, 256 << 20


def main(is_control):
    with LeadsCluster(7, should_start=False) as cluster:
        for index in cluster.members:
            cluster.mount_tmpfs(index, DISK_BYTES)
        cluster.start_all_nodes()
        cluster.run_echo_steps("first", 1)
        for index in cluster.members:
            path = cluster.get_data_directory(index) / "other-program"
            with open(path, "wb") as file:
                # A node with less than half of its reserve, a sixteenth, refuses step records.
                statistics = os.statvfs(path)
                size_bytes = statistics.f_bavail * statistics.f_frsize - DISK_BYTES // 40
                os.posix_fallocate(file.fileno(), 0, 1 if is_control else size_bytes)
            time.sleep(1.5)
            assert cluster.run_echo_steps(f"earlier-{index}", 50)["execution_count"] == 50
            path.unlink()
            cluster.wait_until_ok_to_stop()
        cluster.kill_nodes([4, 5, 6])
        time.sleep(3)
        charged_count = cluster.run_echo_steps("later", STEP_COUNT)["execution_count"]
        # Three of seven nodes are all holders of about one key in 35.
        print_log(f"with three nodes down, {charged_count} of {STEP_COUNT} new steps were charged")
        return charged_count < STEP_COUNT * 9 // 10


run_main(main)
