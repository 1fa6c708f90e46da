"""Two of three nodes move, and their new machines are lost. The old machines cannot restore the majority.

With --control, the same old directories start at the addresses of the lost machines.
"""

import shutil
import time

from cluster_library import IS_CONTROL, Cluster, print_log, run_main


def is_cluster_restored():
    with Cluster(3) as cluster:
        blobs = cluster.put_random_blobs(30, 2000)
        for index in 2, 1:
            machine = index + 5
            cluster.wait_for_ok_to_stop(index)
            cluster.stop_nodes([index])
            shutil.copytree(cluster.get_data_directory(index), cluster.get_data_directory(machine))
            cluster.members[index] = machine
            cluster.start_node(machine, index=index)
            assert cluster.wait_until_ready([machine], 30), f"machine {machine} is not ready"
        blobs |= cluster.put_random_blobs(30, 2000)
        cluster.create_token("tenant")
        cluster.wait_for_ok_to_stop()
        time.sleep(3)
        cluster.kill_nodes([6, 7])
        for index in 1, 2:
            machine = cluster.members[index] = index + 5 * IS_CONTROL
            cluster.start_node(machine, index, data_directory=cluster.get_data_directory(index))
        is_ready = cluster.wait_until_ready(cluster.members, 45)
        retired = [m for m in cluster.members if "has continued" in cluster.read_log(m)]
        print_log(f"{is_ready=}, {retired=}")
        return is_ready and not cluster.list_unreadable_blobs(blobs)


run_main(is_cluster_restored)
