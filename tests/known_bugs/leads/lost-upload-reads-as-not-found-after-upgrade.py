"""The loss of an upload that an earlier release deleted and stored again reads as `not_found` (K13).

It needs HASHFOLD_C489607_BINARY. In the control, this release deletes and stores the uploads.
"""

import os
import sys
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import BINARY, print_log, run_main
from leads_library import LeadsCluster

BLOB_COUNT = 300


def main(is_control):
    with LeadsCluster(
        7, binary=BINARY if is_control else os.environ["HASHFOLD_C489607_BINARY"]
    ) as cluster:
        blobs = [os.urandom(10_000) for _ in range(BLOB_COUNT)]
        hashes = [cluster.put_blob(data) for data in blobs]
        body = b"".join(map(bytes.fromhex, hashes))
        headers = {"Content-Type": "application/vnd.hashfold.binary"}
        results = cluster.request_json("POST", "/v1/objects/delete", body, headers=headers)
        assert {result["status"] for result in results} == {"deleted"}, results[:3]
        assert [cluster.put_blob(data) for data in blobs] == hashes
        cluster.upgrade_nodes()
        assert set(map(cluster.get_object_code, hashes)) == {"ok"}
        cluster.lose_disks([4, 5, 6])
        codes = Counter(map(cluster.get_object_code, hashes))
        print_log("after the loss of three disks:", dict(codes))
        assert codes["ok"] < BLOB_COUNT, "no upload was lost"
        return codes["not_found"] > 0


run_main(main)
