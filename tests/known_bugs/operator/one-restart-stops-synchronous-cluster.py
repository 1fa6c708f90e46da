"""With a synchronous backup, one node's failure withholds all results for a time that grows with every job."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from backup_library import BackupCluster, Bucket
from cluster_library import print_log, run_main

MANIFEST_COUNT, BUCKET_LATENCY_S = 1500, 0.25


def main(is_control):
    bucket = Bucket()
    with BackupCluster(5) as cluster:
        toolbox = {"name": "toolbox", "hash": cluster.put_module("toolbox")}
        create_lines = lambda: [
            toolbox,
            {"name": "a", "procedure": "toolbox", "args": ["echo", os.urandom(8).hex()]},
        ]
        cluster.start_backup("--synchronous")
        while bucket.count_manifests() < (10 if is_control else MANIFEST_COUNT):
            cluster.submit_graph(create_lines())
        driver = cluster.find_driver(bucket)
        bucket.intercept_request = lambda method, key: time.sleep(BUCKET_LATENCY_S)
        cluster.wait_until_ok_to_stop(driver)
        cluster.stop_nodes([driver])
        start_time = time.monotonic()
        status, _, error = cluster.run_command("run", cluster.write_graph(create_lines()))
        print_log(f"run exited with {status} after {time.monotonic() - start_time:.0f} s: {error}")
        return status != 0


run_main(main)
