#!/usr/bin/env python3
"""Repair must fill a replaced disk while another node is in a crash loop.

Six nodes store many small objects. Node 4 loses its disk. Node 5 is killed 0.5 s after each start, and restarts
1 s later. With --control, it stays down. The script needs the Python package blake3.
"""

import threading

from cluster_library import *
from workload import encode_upload, hash_blob

OBJECT_COUNT, BATCH_COUNT, TIMEOUT_S = 400_000, 10_000, 120
HEADERS = {"Content-Type": "application/vnd.hashfold.binary"}


def main(is_control):
    with Cluster(6, slot_count=1) as cluster:
        token, stop_event = cluster.create_token("t"), threading.Event()
        for start in range(0, OBJECT_COUNT, BATCH_COUNT):
            blobs = [str(index).encode() for index in range(start, start + BATCH_COUNT)]
            cluster.request_json(
                "POST",
                "/v1/objects/upload",
                encode_upload([(0, hash_blob(data), data) for data in blobs]),
                token,
                headers=HEADERS,
            )
        assert cluster.wait_until_repaired(60), "the cluster is not healthy"
        count_replicas = lambda: cluster.request_json("GET", "/v1/cluster", node=4)["health"][
            "durable_object_count"
        ]
        expected_count = count_replicas()

        def run_crash_loop():
            cluster.kill_nodes([5])
            while not stop_event.wait(1) and not is_control:
                cluster.start_node(5)
                time.sleep(0.5)
                cluster.kill_nodes([5])

        thread = threading.Thread(target=run_crash_loop)
        thread.start()
        try:
            cluster.kill_nodes([4])
            cluster.erase_disk(4)
            cluster.start_node(4)
            for elapsed_s in range(20, TIMEOUT_S + 1, 20):
                is_filled = wait_until(lambda: count_replicas() >= 0.99 * expected_count, 20, 1)
                print_log(f"node 4 has {count_replicas()} of its {expected_count} replicas")
                if is_filled:
                    break
        finally:
            stop_event.set()
            thread.join()
        return not is_filled


run_main(main)
