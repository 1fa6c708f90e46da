"""After a data directory is copied to a new machine, the old machine takes the index back or cuts healthy nodes off.

Node 4 is stopped after `ok-to-stop`, and continues on another host with a copy of its directory. The old machine then boots, and
the other nodes restart one at a time. With --control, the old machine stays off.
"""

import shutil
import time

from cluster_library import IS_CONTROL, Cluster, print_log, run_main

NODE, NEW_MACHINE, PEERS = 4, 7, [0, 1, 2, 3]


def is_successor_kept():
    with Cluster(5) as cluster:
        cluster.put_random_blobs(100, 2000)
        cluster.wait_for_ok_to_stop(NODE)
        cluster.stop_nodes([NODE])
        shutil.copytree(cluster.get_data_directory(NODE), cluster.get_data_directory(NEW_MACHINE))
        del cluster.seeds[NODE]
        cluster.members = [*PEERS, NEW_MACHINE]
        cluster.start_node(NEW_MACHINE, index=NODE)
        assert cluster.wait_until_ready([NEW_MACHINE], 30), "the new machine is not ready"
        cluster.put_random_blobs(100, 2000)
        cluster.wait_for_ok_to_stop()
        if not IS_CONTROL:
            cluster.start_node(NODE)
        for index in PEERS:
            cluster.kill_nodes([index])
            cluster.start_node(index)
            cluster.wait_until_ready([index], 6)
        time.sleep(25)
        unready = [machine for machine in cluster.members if not cluster.is_ready(machine)]
        has_new_address = cluster.get_members()[NODE]["address"].startswith(
            f"{cluster.get_host(NEW_MACHINE)}:"
        )
        status = cluster.run_command("cluster", "ok-to-stop", "--wait", 10)[0]
        print_log(f"{unready=}, {has_new_address=}, ok-to-stop exits with {status}")
        return not unready and has_new_address and status == 0


run_main(lambda: all(is_successor_kept() for _ in range(3)))
