"""Restores a rolling backup whose copies lack an upload and its record. ok-to-stop must refuse.

With --control, the uploads precede the first copy.
"""

import os
import shutil

from cluster_library import IS_CONTROL, Cluster, count_replies, print_log, run_main


def put_files(cluster):
    paths = [cluster.directory / f"file-{number}" for number in range(20)]
    blobs = {}
    for path in paths:
        path.write_bytes(os.urandom(3000))
        status, records, error = cluster.run_command("put", path)
        assert status == 0, error
        blobs[records[0]["hash"]] = path.read_bytes()
    # Only the uploads without a replica or a record on the last node stay.
    store = cluster.get_data_directory(4) / "store"
    contents = b"".join(path.read_bytes() for path in store.glob("object*"))
    for key in [key for key in blobs if bytes.fromhex(key) in contents]:
        assert cluster.run_command("delete", key)[0] == 0
        del blobs[key]
    assert blobs, "every upload has a replica or a record on node 4"
    return blobs


def run_case():
    with Cluster(5) as cluster:
        for index in cluster.members:
            if index == (0 if IS_CONTROL else 4):
                blobs = put_files(cluster)
            cluster.wait_for_ok_to_stop(index)
            cluster.stop_nodes([index])
            backup = cluster.directory / f"backup-{index}"
            shutil.copytree(cluster.get_data_directory(index), backup)
            cluster.start_all_nodes()
        cluster.stop_nodes(cluster.members)
        for index in cluster.members:
            cluster.erase_disk(index)
            (cluster.directory / f"backup-{index}").rename(cluster.get_data_directory(index))
        cluster.start_all_nodes()
        status, records, _ = cluster.run_command("cluster", "ok-to-stop", "--wait", 30)
        unreadable = cluster.list_unreadable_blobs(blobs, retry_timeout_s=3)
        print_log(f"ok-to-stop: {records}; unreadable uploads: {count_replies(unreadable)}")
        print_log(cluster.format_status())
        return status != 0 or not unreadable


run_main(run_case)
