"""A node that receives nothing repeats the writes of a job's result without end, long after the job was cancelled.

Node 0 coordinates and executes the job, and all packets to it are dropped during the execution. With --control, its links
return after the cancellation. It needs nft.
"""

import re
import time

from cluster_library import Cluster, enter_network_namespace, print_log, run_main, wait_until

WRITE_METHOD, SETTLING_TIME_S, MEASUREMENT_TIME_S = 200, 45, 10


def read_metric(cluster, name):
    page = cluster.retry_request("GET", "/metrics", node=0)[1].decode()
    return sum(map(int, re.findall(rf"^hashfold_{re.escape(name)} (\d+)", page, re.MULTILINE)))


def has_bug(is_control):
    enter_network_namespace()
    with Cluster(5, 0, ["--check-rate", "0"], should_start=False) as cluster:
        cluster.slot_counts = {0: 1}
        cluster.start_all_nodes()
        lines = [
            {"name": "toolbox", "hash": cluster.put_module("toolbox")},
            {
                "name": "step",
                "procedure": "toolbox",
                "args": ["spin", "10000000000", "echo", "done"],
            },
        ]
        job = cluster.submit_graph(lines, wait="accepted", node=0)["job"]
        assert wait_until(lambda: read_metric(cluster, "slots_busy"), 20, 0.05), (
            "the step has not started"
        )
        time.sleep(0.5)
        cluster.cut_links([(index, 0) for index in cluster.members[1:]])
        assert wait_until(lambda: not read_metric(cluster, "slots_busy"), 30), (
            "the step has not ended"
        )
        assert (
            cluster.request_json("POST", f"/v1/jobs/{job}/cancel", b"", node=1)["state"]
            == "cancelled"
        )
        if is_control:
            cluster.cut_links()
        time.sleep(SETTLING_TIME_S)
        count_writes = lambda: read_metric(
            cluster, f'peer_requests_total{{method="{WRITE_METHOD}"}}'
        )
        first_count = count_writes()
        time.sleep(MEASUREMENT_TIME_S)
        write_count = count_writes() - first_count
        print_log(
            f"{SETTLING_TIME_S} s after the cancellation, node 0 made {write_count} write requests in {MEASUREMENT_TIME_S} s"
        )
        return write_count > MEASUREMENT_TIME_S


run_main(has_bug)
