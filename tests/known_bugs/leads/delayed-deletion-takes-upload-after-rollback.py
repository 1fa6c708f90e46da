"""After an unnoticed rollback, a delayed deletion with `?epoch=` removes a later upload (K57).

The control keeps the disk of node 2 instead of rolling it back.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import print_log, run_main
from leads_library import LeadsCluster


def start_only(cluster, indexes):
    cluster.members = list(indexes)
    cluster.start_all_nodes()


def main(is_control):
    with LeadsCluster() as cluster:
        blob_hash = cluster.put_blob(b"data")
        epoch = cluster.request_json("GET", "/v1/storage/epoch")
        epoch = epoch["epoch"] if isinstance(epoch, dict) else epoch
        deletion_path = f"/v1/objects/{blob_hash}?epoch={epoch}"
        cluster.stop_nodes(cluster.members)
        cluster.copy_to_backup(2)
        start_only(cluster, [0, 1, 2])
        print_log("the deletion:", cluster.request_json("DELETE", deletion_path))
        cluster.stop_nodes(cluster.members)
        if not is_control:
            shutil.rmtree(cluster.get_data_directory(2))
            (cluster.directory / "backup-2").rename(cluster.get_data_directory(2))
        start_only(cluster, [2, 3, 4])
        assert cluster.put_blob(b"data") == blob_hash
        print_log(
            "its delayed attempt, after a later upload:",
            cluster.retry_request("DELETE", deletion_path),
        )
        code = cluster.get_object_code(blob_hash)
        print_log("the later upload:", code)
        return code != "ok"


run_main(main)
