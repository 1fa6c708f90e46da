#!/usr/bin/env python3
"""A tenant's unfinished jobs must not have more steps than its quota `queued_step_count`.

The quota is 100. Five jobs of 100 endless steps are submitted at the same time, each through its own
node. With --control, each submission starts after the previous one has returned.
"""

from concurrent.futures import ThreadPoolExecutor

from cluster_library import create_job_id, print_log
from service_library import LimitedCluster, run_main

STEP_QUOTA = 100
ATTEMPT_COUNT = 10


def main(is_control):
    with LimitedCluster(node_count=5, slot_count=1) as cluster:
        token = cluster.create_token("first")
        module = cluster.put_module("toolbox", token)
        cluster.request_json("PUT", "/v1/tenants/first/quotas", {"queued_step_count": STEP_QUOTA})

        def submit_job(node):
            steps = (
                {
                    "name": f"step{index}",
                    "procedure": "module",
                    "args": ["spin", "forever"],
                    "salt": create_job_id(),
                }
                for index in range(STEP_QUOTA)
            )
            return cluster.post_graph(
                [{"name": "module", "hash": module}, *steps], token, "wait=accepted", node
            )[0]

        for attempt in range(ATTEMPT_COUNT):
            with ThreadPoolExecutor(1 if is_control else 5) as executor:
                statuses = list(executor.map(submit_job, cluster.members))
            assert set(statuses) <= {200, 429}, statuses
            jobs = cluster.request_json("GET", "/v1/jobs?state=unfinished", token=token)
            step_count = sum(job["step_count"] for job in jobs)
            print_log(
                f"attempt {attempt + 1}: HTTP statuses {statuses}; {step_count} queued steps; the quota is {STEP_QUOTA}"
            )
            if step_count > STEP_QUOTA:
                return False
            for job in jobs:
                cluster.request_json("POST", f"/v1/jobs/{job['job']}/cancel", b"", token)
        return True


run_main(main)
