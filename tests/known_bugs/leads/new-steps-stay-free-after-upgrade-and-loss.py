"""After three disk losses, new steps stay free if an earlier release billed their procedure (K11).

It needs HASHFOLD_C489607_BINARY. In the control, this release writes the earlier payment.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import BINARY, print_log, run_main
from leads_library import LeadsCluster

STEP_COUNT = 2000


def main(is_control):
    with LeadsCluster(
        7, binary=BINARY if is_control else os.environ["HASHFOLD_C489607_BINARY"]
    ) as cluster:
        cluster.run_echo_steps("before", 1)
        cluster.upgrade_nodes()
        cluster.lose_disks([4, 5, 6])
        cluster.put_module("toolbox")
        cluster.acknowledge_loss()
        cluster.wait_until_repaired(60)
        charged_counts = []
        for index in range(3):
            charged_counts.append(
                cluster.run_echo_steps(f"after-{index}", STEP_COUNT)["execution_count"]
            )
            cluster.stop_nodes(cluster.members)
            cluster.start_all_nodes()
            cluster.wait_until_repaired(20)
        print_log(f"three jobs of {STEP_COUNT} new steps each were charged for {charged_counts}")
        return charged_counts[-1] < STEP_COUNT


run_main(main)
