"""While three of seven nodes are down, hashes that nobody stored are `unavailable` instead of `not_found`.

With --control, two nodes are down.
"""

import collections
import os
from concurrent.futures import ThreadPoolExecutor

from cluster_library import Cluster, print_log, run_main, wait_until

HASH_COUNT = 200


def has_bug(is_control):
    with ThreadPoolExecutor(HASH_COUNT) as executor, Cluster(7, 1) as cluster:
        assert cluster.wait_until_repaired(60), "ok-to-stop refuses"
        nodes = [5, 6] if is_control else [4, 5, 6]
        cluster.kill_nodes(nodes)
        list_down_nodes = lambda: [
            member["index"]
            for member in cluster.request_json("GET", "/v1/cluster")["members"]
            if not member["is_up"]
        ]
        assert wait_until(lambda: list_down_nodes() == nodes, 30), (
            f"down nodes: {list_down_nodes()}, expected {nodes}"
        )
        request_object = lambda _: cluster.retry_request(
            "GET", f"/v1/objects/{os.urandom(32).hex()}", retry_timeout_s=10, timeout_s=40
        )[0]
        status_counts = collections.Counter(executor.map(request_object, range(HASH_COUNT)))
        print_log("HTTP statuses after 10 s of retries:", dict(status_counts))
        assert set(status_counts) <= {404, 503}, status_counts
        return status_counts[503] > 0


run_main(has_bug)
