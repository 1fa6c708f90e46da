"""A node moves during a rolling backup, after its own copy. Restored at new addresses, the cluster never serves.

With --control, no node moves. Uses the library of tests/known_bugs/operator.
"""

import shutil

from cluster_library import IS_CONTROL, Cluster, print_log, run_main


def is_cluster_restored():
    with Cluster(3) as cluster:
        blobs = cluster.put_random_blobs(60, 2000)
        new_machines = [10, 11, 12]
        for index, machine in enumerate(new_machines):
            cluster.wait_for_ok_to_stop(index)
            cluster.stop_nodes([index])
            shutil.copytree(cluster.get_data_directory(index), cluster.get_data_directory(machine))
            if index == 1 and not IS_CONTROL:
                cluster.members[index] = 5
                shutil.copytree(cluster.get_data_directory(index), cluster.get_data_directory(5))
            cluster.start_node(cluster.members[index], index=index)
            assert cluster.wait_until_ready(cluster.members, 30), f"node {index} is not ready"
            cluster.create_token("tenant")
        cluster.kill_nodes(cluster.members)
        cluster.members, cluster.seeds = new_machines, dict(enumerate(new_machines))
        for index, machine in enumerate(new_machines):
            cluster.start_node(machine, index=index)
        is_ready = cluster.wait_until_ready(new_machines, 60)
        is_retired = "has continued" in cluster.read_log(new_machines[1])
        print_log(f"{is_ready=}; node 1 {is_retired=}")
        return is_ready and not cluster.list_unreadable_blobs(blobs)


run_main(is_cluster_restored)
