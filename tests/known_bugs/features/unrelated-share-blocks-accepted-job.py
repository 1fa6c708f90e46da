#!/usr/bin/env python3
"""Kills four of nine nodes, and waits for an accepted job of a tenant with which a stranger has shared other jobs.

The tenant never uses the shares. The control omits them.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import *

STEP_COUNT, SHARED_JOB_COUNT = 200, 200


def main(is_control):
    with Cluster(9, slot_count=1, node_arguments=["--memory", "1GiB"]) as cluster:
        tenant, stranger = cluster.create_token("tenant"), cluster.create_token("stranger")
        [toolbox_hash] = {cluster.put_module("toolbox", token) for token in [tenant, stranger]}

        def create_graph(argument_lists):
            steps = [
                {"name": f"s{index}", "procedure": "toolbox", "args": arguments}
                for index, arguments in enumerate(argument_lists)
            ]
            return [{"name": "toolbox", "hash": toolbox_hash}, *steps]

        # The job runs for long enough that its inputs are packed, and not its outputs.
        graph = create_graph(
            ["spin", "20000000", "generate", "20000", str(index)] for index in range(STEP_COUNT)
        )
        status = cluster.submit_graph(graph, tenant, wait="accepted")
        assert status["is_accepted"] and status["state"] == "running", status
        report_path = f"/v1/jobs/{status['job']}/report"
        outputs = cluster.request_json("GET", report_path, token=tenant, timeout_s=90)["outputs"]
        assert len(outputs) == STEP_COUNT, outputs

        for _ in range(SHARED_JOB_COUNT):
            # The description is too large to be inline, so it has three replicas.
            job = cluster.submit_graph(create_graph([["echo", os.urandom(5000).hex()]]), stranger)[
                "job"
            ]
            if not is_control:
                cluster.request_json("PUT", f"/v1/jobs/{job}/shares/tenant", token=stranger)

        cluster.kill_nodes([0, 1, 2, 3])
        time.sleep(12)
        status, body = cluster.retry_request(
            "GET", report_path, token=tenant, retry_timeout_s=30, timeout_s=70
        )
        statuses = [
            cluster.send_request("GET", f"/v1/objects/{output['result']}", token=tenant)[0]
            for output in outputs
        ]
        print_log(
            f"wait: status {status}, {body[:250]}; {statuses.count(200)} of {STEP_COUNT} results are readable"
        )
        return status != 200 or statuses.count(200) != STEP_COUNT


run_main(main)
