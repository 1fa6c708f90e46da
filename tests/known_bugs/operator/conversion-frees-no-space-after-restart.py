"""A conversion to stripes keeps all replicas after `ok-to-stop` and a restart of all nodes.

No rolling backup runs. The control omits the restart.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from backup_library import BackupCluster
from cluster_library import print_log, run_main, wait_until

NODE_COUNT, BLOB_COUNT, BLOB_BYTES = 16, 12, 1_100_000


def main(is_control):
    with BackupCluster(NODE_COUNT, disk_cache="4MiB") as cluster:
        set_policy = ["cluster", "storage-policy"]
        cluster.require_command(*set_policy, "--uploads", "replicas", "--min-striped-size", "1MiB")
        cluster.put_random_blobs(BLOB_COUNT, BLOB_BYTES)
        cluster.wait_until_ok_to_stop()
        if not is_control:
            cluster.stop_nodes(cluster.members)
            cluster.start_all_nodes()
        cluster.wait_until_ok_to_stop()
        replicated_bytes = cluster.sum_counter("durable_bytes")
        cluster.require_command(*set_policy, "--uploads", "stripes", "--convert-existing", "true")
        assert wait_until(lambda: cluster.sum_counter("shard_count") >= 16 * BLOB_COUNT, 90)
        is_freed = wait_until(
            lambda: 0 < cluster.sum_counter("durable_bytes") < 0.6 * replicated_bytes, 30, 1
        )
        print_log(f"durable_bytes: {replicated_bytes} -> {cluster.sum_counter('durable_bytes')}")
        print_log("unconverted_object_count:", cluster.sum_counter("unconverted_object_count"))
        return not is_freed


run_main(main)
