"""While three of seven nodes are down, some uploads that no job needs cannot be deleted.

With --control, two nodes are down.
"""

import collections
from concurrent.futures import ThreadPoolExecutor

from cluster_library import Cluster, print_log, run_main, wait_until

OBJECT_COUNT = 250


def has_bug(is_control):
    with Cluster(7, 1) as cluster, ThreadPoolExecutor(16) as executor:
        assert cluster.wait_until_repaired(60), "ok-to-stop refuses"
        hashes = list(
            executor.map(
                lambda index: cluster.put_blob(f"object {index}".encode()), range(OBJECT_COUNT)
            )
        )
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
        status, records, error = cluster.run_command(
            "delete", "--retry-timeout", 15, *hashes, timeout_s=50
        )
        print_log(
            f"delete exited with {status}:",
            dict(collections.Counter(record["status"] for record in records)),
            error,
        )
        assert status in (0, 4), f"delete exited with {status}, expected 0 or 4"
        return status == 4


run_main(has_bug)
