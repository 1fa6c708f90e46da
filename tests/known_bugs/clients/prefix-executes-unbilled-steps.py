"""`POST /v1/jobs/{job}/prefix` executes steps that no job demands, and the tenant pays nothing.

The job that the prefix announces is never submitted. With --control, the same graph is submitted as a job instead.
"""

import re

from cluster_library import Cluster, create_job_id, print_log, wait_until
from service_library import (
    BINARY_HEADERS,
    OBJECT,
    encode_application,
    encode_binary_graph,
    run_main,
)

STEP_COUNT = 10


def count_executions(cluster):
    pages = (
        cluster.retry_request("GET", "/metrics", node=index)[1].decode()
        for index in cluster.members
    )
    return sum(
        int(re.search(r"^hashfold_executions_total (\d+)", page, re.MULTILINE)[1]) for page in pages
    )


def main(is_control):
    with Cluster(5, 1, ["--check-rate", "0"]) as cluster:
        token = cluster.create_token("tenant")
        operations = [
            encode_application(["spin", "100000000", "echo", str(index)])
            for index in range(STEP_COUNT)
        ]
        graph = encode_binary_graph(
            [cluster.put_module("toolbox", token)],
            operations,
            [(index, 0, [(OBJECT, 0)]) for index in range(STEP_COUNT)],
            [(f"step{index}", index, True) for index in range(STEP_COUNT)],
        )
        path = (
            f"/v1/jobs?job={create_job_id()}&wait=finished"
            if is_control
            else f"/v1/jobs/{create_job_id()}/prefix"
        )
        cluster.request_json("POST", path, graph, token, headers=BINARY_HEADERS)
        wait_until(lambda: count_executions(cluster) >= STEP_COUNT, 30)
        get_price = lambda: sum(
            job["price"] for job in cluster.request_json("GET", "/v1/usage", token=token)
        )
        # A prefix runs for at most 30 s, and could be billed when it ends.
        wait_until(get_price, 35, 1)
        execution_count, price = count_executions(cluster), get_price()
        print_log(
            f"the nodes executed {execution_count} steps, and the tenant's bill is {price} credits"
        )
        return execution_count == 0 or price > 0


run_main(main)
