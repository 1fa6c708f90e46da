"""A deletion that was confirmed after an unnoticed rollback is undone when the other nodes return with grants of a lost epoch.

The control keeps the disk of node 2 instead of rolling it back.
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
        cluster.start_only([0, 1, 2])
        for _ in range(10):
            cluster.request_json("DELETE", f"/v1/objects/{cluster.put_blob(os.urandom(8))}")
        assert [cluster.put_blob(data) for data in blobs] == hashes
        cluster.stop_nodes(cluster.members)
        if not is_control:
            cluster.roll_back_disk(2)
        cluster.start_only([2, 3, 4])
        status, records, error = cluster.run_command("delete", *hashes)
        assert status == 0 and {record["status"] for record in records} == {"deleted"}, error
        assert set(map(cluster.get_object_code, hashes)) == {"not_found"}
        # The restart raises the term, so that this log prevails when nodes 0 and 1 return.
        cluster.stop_nodes(cluster.members)
        cluster.start_only([2, 3, 4])
        cluster.start_only(range(5))
        cluster.wait_until_repaired(30)
        codes = list(map(cluster.get_object_code, hashes))
        print_log(f"{codes.count('ok')} of {len(codes)} deleted uploads are readable")
        return "ok" in codes


run_main(main)
