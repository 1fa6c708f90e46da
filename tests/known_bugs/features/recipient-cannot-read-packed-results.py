#!/usr/bin/env python3
"""Kills four of nine nodes, and downloads the packed results of a shared, accepted job.

The control downloads them as the owner instead of the recipient.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import *

STEP_COUNT = 100


def main(is_control):
    with Cluster(9, slot_count=1, node_arguments=["--memory", "1GiB"]) as cluster:
        owner, recipient = cluster.create_token("owner"), cluster.create_token("recipient")
        lines = [{"name": "toolbox", "hash": cluster.put_module("toolbox", owner)}]
        for index in range(STEP_COUNT):
            lines.append({"name": f"in{index}", "hash": cluster.put_blob(os.urandom(1000), owner)})
            lines.append(
                {
                    "name": f"s{index}",
                    "procedure": "toolbox",
                    "args": ["checksum"],
                    "inputs": [f"in{index}"],
                }
            )
        report = cluster.submit_graph(lines, owner)
        assert report["state"] == "succeeded" and not report["is_accepted"], report
        # The late acceptance packs the outputs, the report and the description.
        job_path = f"/v1/jobs/{report['job']}"
        assert cluster.request_json("GET", f"{job_path}/report?wait=accepted", token=owner)[
            "is_accepted"
        ]
        cluster.request_json("PUT", f"{job_path}/shares/recipient", token=owner)

        cluster.kill_nodes([1, 3, 6, 8])
        time.sleep(12)
        token = owner if is_control else recipient
        assert (
            len(cluster.request_json("GET", f"{job_path}/report", token=token)["outputs"])
            == STEP_COUNT
        )
        paths = [f"/v1/objects/{output['result']}" for output in report["outputs"]]
        assert all(cluster.retry_request("GET", path, token=owner)[0] == 200 for path in paths)
        print_log(cluster.retry_request("GET", paths[0], token=token, retry_timeout_s=15))
        readable_count = sum(
            cluster.send_request("GET", path, token=token)[0] == 200 for path in paths
        )
        print_log(f"{readable_count} of {STEP_COUNT} results are readable")
        return readable_count != STEP_COUNT


run_main(main)
