"""The restore of an earlier release's rolling backup reports no lost segment, although records are gone."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import BINARY, print_log, run_main
from operator_library import OperatorCluster

# On a busy machine, a stop can last until the node is marked down.
MAX_ATTEMPT_COUNT = 4


def run_attempt(is_control):
    binary = BINARY if is_control else os.environ["HASHFOLD_RELEASED_BINARY"]
    with OperatorCluster(5, binary=binary, should_start=False) as cluster:
        node_arguments, blobs = cluster.node_arguments, {}
        # The earlier release has no `--memory`.
        cluster.node_arguments = node_arguments[2:]
        cluster.start_all_nodes()
        leader = cluster.get_leader()
        for index in sorted(cluster.members, key=lambda index: index == leader):
            blobs |= cluster.put_random_blobs(40, 100)
            cluster.stop_nodes([index])
            cluster.copy_to_backup(index)
            cluster.start_all_nodes()
            time.sleep(3)
        cluster.binary, cluster.node_arguments = BINARY, node_arguments
        cluster.install_backup(cluster.members)
        cluster.start_all_nodes()
        print_log("ok-to-stop:", cluster.wait_until_only_losses_remain())
        segment_count = max(
            counters["lost_segment_count"] for counters in cluster.get_reports().values()
        )
        absent_count = sum(status == 404 for _, status, _ in cluster.list_unreadable_blobs(blobs))
        print_log(
            f"lost_segment_count is {segment_count}; {absent_count} of {len(blobs)} uploads are `not_found`"
        )
        return absent_count > 0


run_main(lambda is_control: any(run_attempt(is_control) for _ in range(MAX_ATTEMPT_COUNT)))
