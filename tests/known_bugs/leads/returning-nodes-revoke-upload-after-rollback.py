"""An upload that was confirmed after an unnoticed rollback is revoked when the other nodes return with an earlier deletion.

The control leaves out the deletion.
"""

import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import print_log, run_main
from leads_library import LeadsCluster


def main(is_control):
    with LeadsCluster() as cluster:
        blobs = [os.urandom(1000) for _ in range(20)]
        hashes = [cluster.put_blob(data) for data in blobs]
        cluster.stop_nodes(cluster.members)
        cluster.copy_to_backup(2)
        # Each restart raises the term, so that this log prevails in the end.
        for _ in range(5):
            cluster.stop_nodes(cluster.members)
            cluster.start_only([2, 3, 4])
            cluster.put_blob(os.urandom(8))
        if not is_control:
            status, _, error = cluster.run_command("delete", *hashes)
            assert status == 0, error
        cluster.stop_nodes(cluster.members)
        cluster.roll_back_disk(2)
        cluster.start_only([0, 1, 2])
        assert [cluster.put_blob(data) for data in blobs] == hashes
        cluster.stop_nodes(cluster.members)
        cluster.start_only([0, 1, 3, 4])
        codes = list(map(cluster.get_object_code, hashes))
        print_log(f"{codes.count('not_found')} of {len(codes)} uploads are not found")
        return "not_found" in codes


run_main(main)
