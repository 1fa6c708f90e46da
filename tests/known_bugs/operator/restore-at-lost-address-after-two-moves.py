"""Two of three nodes move twice and are lost. Their first directories do not serve at the lost addresses.

The surviving node restarts, and has not saved the commit index of the last move. With --control, it does not restart.
"""

import shutil
import time

from cluster_library import IS_CONTROL, Cluster, print_log, run_main

MOVED_NODES = [1, 2]


def move_node(cluster, index, machine):
    cluster.wait_for_ok_to_stop(index)
    cluster.stop_nodes([cluster.members[index]])
    shutil.copytree(*map(cluster.get_data_directory, [cluster.members[index], machine]))
    cluster.members[index] = machine
    cluster.start_node(machine, index=index)
    assert cluster.wait_until_ready([machine], 30), f"machine {machine} is not ready"


def is_cluster_restored():
    with Cluster(3) as cluster:
        blobs = cluster.put_random_blobs(40, 2000)
        for offset in (10, 20):
            for index in MOVED_NODES:
                move_node(cluster, index, index + offset)
        cluster.wait_for_ok_to_stop()
        time.sleep(2)
        cluster.kill_nodes(cluster.members[1:] if IS_CONTROL else cluster.members)
        if not IS_CONTROL:
            cluster.start_node(0)
        for index in MOVED_NODES:
            data_directory = cluster.get_data_directory(index)
            cluster.start_node(cluster.members[index], index=index, data_directory=data_directory)
        is_ready = cluster.wait_until_ready(cluster.members, 45)
        is_retired = "has continued" in cluster.read_log(cluster.members[2])
        print_log(f"{is_ready=}; node 2 {is_retired=}")
        return is_ready and not cluster.list_unreadable_blobs(blobs)


run_main(is_cluster_restored)
