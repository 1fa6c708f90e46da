"""After an acknowledged loss, the first job of each restart reads the key list of every earlier job.

The loss is that of a restored rolling backup, from which nothing is missing (K45). The control
restores a backup of the stopped cluster.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import print_log, run_main
from leads_library import LeadsCluster

JOB_COUNT, STEP_COUNT = 150, 800
READ_OBJECTS_METHOD = "220"


def run_job(cluster, prefix):
    """A key list of over 4 KiB, or 683 keys, is stored as objects."""
    lines = [{"name": "toolbox", "hash": cluster.put_module("toolbox")}]
    names = [f"{prefix}-{index}" for index in range(STEP_COUNT)]
    lines += [{"name": name, "procedure": "toolbox", "args": ["echo", name]} for name in names]
    lines.append({"name": "total", "procedure": "toolbox", "args": ["length"], "inputs": names})
    assert cluster.submit_graph(lines)["state"] == "succeeded"


def count_reads_after_restart(cluster, prefix):
    cluster.stop_nodes(cluster.members)
    cluster.start_all_nodes()
    cluster.wait_until_ok_to_stop()
    earlier_counts = cluster.count_peer_requests()
    run_job(cluster, prefix)
    return (cluster.count_peer_requests() - earlier_counts)[READ_OBJECTS_METHOD]


def main(is_control):
    # A small cache stands for a history whose key lists do not stay cached.
    with LeadsCluster(node_arguments=["--disk-cache", "1MiB"]) as cluster:
        for index in range(JOB_COUNT):
            run_job(cluster, f"earlier-{index}")
        print_log(
            f"before the backup: {count_reads_after_restart(cluster, 'before')} ReadObjects requests"
        )
        for indexes in [cluster.members] if is_control else [[index] for index in cluster.members]:
            cluster.wait_until_ok_to_stop()
            cluster.stop_nodes(indexes)
            for index in indexes:
                cluster.copy_to_backup(index)
            cluster.start_all_nodes()
        cluster.restore_backup(cluster.members)
        if not cluster.wait_until_repaired(20):
            print_log("after the restore:", cluster.get_stop_verdict()["reasons"])
            cluster.acknowledge_loss()
        read_counts = [count_reads_after_restart(cluster, f"after-{index}") for index in range(3)]
        print_log(f"the first job after each of three restarts: {read_counts} ReadObjects requests")
        return read_counts[-1] > JOB_COUNT // 2


run_main(main)
