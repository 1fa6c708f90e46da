"""A cluster never serves again if every node is restored from a backup that was taken during a rolling restart.

With --control, all nodes are stopped together for their backups.
"""

import os
import shutil

from cluster_library import Cluster, print_log, run_main

START_TIMEOUT_S = 90


def run_job(cluster, text):
    lines = [
        {"name": "toolbox", "hash": cluster.put_module("toolbox")},
        {"name": "output", "procedure": "toolbox", "args": ["echo", text]},
    ]
    assert cluster.submit_graph(lines)["state"] == "succeeded"


def has_bug(is_control):
    with Cluster(5, 1) as cluster:
        blobs = {cluster.put_blob(data): data for data in (os.urandom(2000) for _ in range(60))}
        for indexes in (
            [list(cluster.members)] if is_control else [[index] for index in cluster.members]
        ):
            assert cluster.wait_until_repaired(60), "ok-to-stop refuses"
            cluster.kill_nodes(indexes)
            for index in indexes:
                shutil.copytree(
                    cluster.get_data_directory(index), cluster.directory / f"backup-{index}"
                )
            cluster.start_all_nodes()
            run_job(cluster, f"after the backup of {indexes}")

        cluster.kill_nodes(cluster.members)
        for index in cluster.members:
            shutil.rmtree(cluster.get_data_directory(index))
            shutil.copytree(
                cluster.directory / f"backup-{index}", cluster.get_data_directory(index)
            )
        for index in cluster.members:
            cluster.start_node(index)
        if not cluster.wait_until_ready(cluster.members, START_TIMEOUT_S):
            for index in cluster.members:
                print_log(
                    f"node {index}: is_ready={cluster.is_ready(index)}:",
                    cluster.read_log(index).splitlines()[-1][28:180],
                )
            return True
        unreadable_count = sum(
            cluster.retry_request("GET", f"/v1/objects/{key}") != (200, data)
            for key, data in blobs.items()
        )
        print_log(f"all nodes serve; {unreadable_count} of {len(blobs)} uploads are unreadable")
        return unreadable_count > 0


run_main(has_bug)
