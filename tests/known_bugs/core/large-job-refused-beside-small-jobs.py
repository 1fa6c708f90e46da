"""A job with more steps than its tenant's share is refused for as long as another tenant has a job on each coordinator.

Each node has 512 MiB, and so coordinates about 390,000 steps, with an eighth reserved for each of four tenants.
The large job has 280,000, of which one is demanded. Another tenant has an endless job of one step on each node.
With --control, it has cancelled those jobs.
"""

import collections
import itertools
import time

from cluster_library import Cluster, create_job_id, encode_graph, print_log, run_main

STEP_COUNT, SUBMISSION_TIMEOUT_S = 280_000, 20


def has_bug(is_control):
    with Cluster(5, 0, ["--memory", "512MiB"], should_start=False) as cluster:
        cluster.slot_counts = {0: 1}
        cluster.start_all_nodes()
        small_token, large_token, _ = map(cluster.create_token, ["small", "large", "idle"])
        lines = [
            {"name": "toolbox", "hash": cluster.put_module("toolbox", small_token)},
            {"name": "step", "procedure": "toolbox", "args": ["spin", "forever"]},
        ]
        jobs = [
            cluster.submit_graph(lines, small_token, wait="accepted", node=index)
            for index in cluster.members
        ]
        assert [job["coordinator"] for job in jobs] == cluster.members, jobs
        for job in jobs if is_control else []:
            cluster.request_json("POST", f"/v1/jobs/{job['job']}/cancel", b"", small_token)

        steps = (
            {
                "name": f"s{index}",
                "select": "data",
                "offset": index,
                "length": 1,
                "output": index == 0,
            }
            for index in range(STEP_COUNT)
        )
        graph, path = (
            encode_graph([{"name": "data", "text": "data"}, *steps]),
            f"/v1/jobs?job={create_job_id()}&wait=accepted",
        )
        deadline, status_counts = time.monotonic() + SUBMISSION_TIMEOUT_S, collections.Counter()
        for node in itertools.cycle(cluster.members):
            status, data = cluster.send_request("POST", path, graph, large_token, node)
            assert status in (200, 429), (status, data)
            status_counts[status] += 1
            if (
                status == 200
                or time.monotonic() > deadline
                and status_counts[429] >= len(cluster.members)
            ):
                break
            time.sleep(1)
        print_log("HTTP statuses of the large job:", dict(status_counts))
        return status == 429


run_main(has_bug)
