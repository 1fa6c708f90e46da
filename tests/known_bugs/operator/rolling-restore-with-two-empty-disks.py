"""A rolling backup of five nodes is restored without two of its copies. All nodes run, but the cluster never serves.

With --control, the copies were taken while all nodes were stopped.
"""

import shutil

from cluster_library import IS_CONTROL, Cluster, print_log, run_main

RESTORED_NODES = [2, 3, 4]


def is_cluster_restored():
    with Cluster(5) as cluster:
        blobs = cluster.put_random_blobs(50, 2000)
        for nodes in [cluster.members] if IS_CONTROL else [[node] for node in cluster.members]:
            cluster.wait_for_ok_to_stop()
            cluster.stop_nodes(nodes)
            for node in nodes:
                shutil.copytree(
                    cluster.get_data_directory(node), cluster.directory / f"backup-{node}"
                )
            cluster.start_all_nodes()
        cluster.kill_nodes(cluster.members)
        for node in cluster.members:
            cluster.erase_disk(node)
            if node in RESTORED_NODES:
                shutil.copytree(
                    cluster.directory / f"backup-{node}", cluster.get_data_directory(node)
                )
        for node in cluster.members:
            cluster.start_node(node)
        is_ready = cluster.wait_until_ready(cluster.members, 60)
        for node in cluster.members:
            print_log(f"node {node}:", cluster.read_log(node).splitlines()[-1])
        return is_ready and not cluster.list_unreadable_blobs(blobs)


run_main(is_cluster_restored)
