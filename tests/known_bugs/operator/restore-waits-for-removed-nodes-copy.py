"""A restore never starts if the last copy of a rolling backup is that of a removed node.

docs/backups.md allows the copy "before or after" the removal. The control copies a member last.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from backup_library import BackupCluster
from cluster_library import print_log, run_main

NODE_COUNT, REMOVED_NODE = 5, 4


def main(is_control):
    with BackupCluster(NODE_COUNT) as cluster:
        blobs = cluster.put_random_blobs(20, 2000)
        for index in range(REMOVED_NODE):
            cluster.back_up_node(index)
        cluster.wait_until_ok_to_stop()
        cluster.require_command("cluster", "remove", REMOVED_NODE)
        cluster.stop_nodes([REMOVED_NODE])
        cluster.copy_to_backup(REMOVED_NODE)
        cluster.members = cluster.seeds = list(range(REMOVED_NODE))
        if is_control:
            cluster.back_up_node(0)

        cluster.install_backup(range(NODE_COUNT))
        cluster.members = cluster.seeds = list(range(NODE_COUNT))
        for index in cluster.members:
            cluster.start_node(index)
        if not cluster.wait_until_ready(cluster.members, 30):
            for index in cluster.members:
                lines = cluster.read_log(index).splitlines()
                print_log(*[line for line in lines if "the restore waits: " in line][-1:])
            return True
        return bool(cluster.list_unreadable_blobs(blobs))


run_main(main)
