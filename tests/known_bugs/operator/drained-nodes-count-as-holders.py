"""Three nodes that were drained before they stopped still count as the possible holders of every record."""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from backup_library import BackupCluster, Bucket
from cluster_library import encode_graph, print_log, run_main

DRAINED_NODES = [5, 6, 7]
# Longer than the 60 s after which the repair of a node that is down starts.
RECOVERY_TIMEOUT_S = 75


def main(is_control):
    Bucket()
    with BackupCluster(8) as cluster:
        toolbox = {"name": "toolbox", "hash": cluster.put_module("toolbox")}
        cluster.start_backup("--synchronous")
        cluster.wait_until_current()
        for index in DRAINED_NODES:
            cluster.require_command("cluster", "remove" if is_control else "drain", index)
        if not is_control:
            cluster.wait_until_ok_to_stop()
        time.sleep(5)
        cluster.stop_nodes(DRAINED_NODES)
        graph = encode_graph(
            [toolbox, {"name": "a", "procedure": "toolbox", "args": ["echo", "a"]}]
        )
        status, data = cluster.retry_request(
            "POST", "/v1/jobs?wait=finished", graph, retry_timeout_s=RECOVERY_TIMEOUT_S
        )
        print_log("job:", status, data[:200])
        print_log(
            "unknown hash:", cluster.send_request("GET", f"/v1/objects/{os.urandom(32).hex()}")[0]
        )
        return status != 200


run_main(main)
