"""A tenant with a storage quota cannot upload through any node if its accountant reaches only the leader.

One follower loses its links to the three other followers. Each of eight tenants then uploads through the four
connected nodes. With --control, the tenants have no quota. The script needs root and `nft`.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_library import Cluster, enter_network_namespace, print_log, run_main

TENANT_COUNT, UPLOAD_TIMEOUT_S = 8, 100


def has_bug(is_control):
    with Cluster(5, 1) as cluster:
        tokens = [cluster.create_token(f"tenant{index}") for index in range(TENANT_COUNT)]
        for index, token in enumerate(tokens):
            cluster.request_json(
                "PUT",
                f"/v1/tenants/tenant{index}/quotas",
                {} if is_control else {"storage_bytes": 10**9},
            )
            cluster.put_blob(os.urandom(100), token)
        leader = cluster.get_leader()
        isolated_node = (leader + 1) % 5
        cluster.members.remove(isolated_node)
        followers = [index for index in cluster.members if index != leader]
        cluster.cut_links(
            [(isolated_node, index) for index in followers]
            + [(index, isolated_node) for index in followers]
        )
        time.sleep(10)

        upload = lambda token: cluster.retry_request(
            "PUT", "/v1/objects", os.urandom(100_000), token, retry_timeout_s=UPLOAD_TIMEOUT_S
        )
        with ThreadPoolExecutor(TENANT_COUNT) as executor:
            failures = [reply for reply in executor.map(upload, tokens) if reply[0] != 200]
        print_log(
            "is_up:",
            [member["is_up"] for member in cluster.request_json("GET", "/v1/cluster")["members"]],
        )
        print_log(
            f"{len(failures)} of {TENANT_COUNT} tenants could not upload in {UPLOAD_TIMEOUT_S} s: {failures[:1]}"
        )
        return bool(failures)


enter_network_namespace()
run_main(has_bug)
