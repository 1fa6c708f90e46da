"""A job stops at its budget, and its coordinator is killed. Unpaid outputs are then readable.

With --control, no node is killed.
"""

import random
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from blake3 import blake3
from cluster_library import *

STEP_COUNT, BUDGET = 200, 100


def main(is_control):
    with Cluster(5, node_arguments=["--memory", "1GiB"]) as cluster:
        token = cluster.create_token("tenant")
        module = cluster.put_module("toolbox", token)
        deadline, delay_s, round_count, shown_count = time.monotonic() + 40, 0.03, 0, 0
        while time.monotonic() < deadline and shown_count < 3:
            job, round_count = create_job_id(), round_count + 1
            values = {f"s{index}": f"{job}/{index}" for index in range(STEP_COUNT)}
            steps = [
                {"name": name, "procedure": "toolbox", "args": ["concatenate", value]}
                for name, value in values.items()
            ]
            graph = encode_graph([{"name": "toolbox", "hash": module}, *steps])
            coordinator = cluster.request_json(
                "POST", f"/v1/jobs?job={job}&budget={BUDGET}&timeout_ms=0", graph, token
            )["coordinator"]
            time.sleep(delay_s * random.uniform(0.5, 1.5))
            if not is_control:
                cluster.kill_nodes([coordinator])
            report = cluster.request_json(
                "GET", f"/v1/jobs/{job}/report?timeout_ms=20000", token=token
            )
            assert report["state"] == "failed", report["state"]
            # Converges on the end of the first coordinator's run.
            delay_s *= 0.8 if report["coordinator"] == coordinator else 1.2
            if not is_control:
                cluster.start_node(coordinator)
                assert cluster.wait_until_ready([coordinator], 30), (
                    "the coordinator does not restart"
                )
            readable_names = {
                name
                for name, value in values.items()
                if cluster.retry_request(
                    "GET", f"/v1/objects/{blake3(value.encode()).hexdigest()}", token=token
                )
                == (200, value.encode())
            }
            returned_names = {
                output["name"] for output in report["outputs"] if output["status"] == "ok"
            }
            assert returned_names and returned_names <= readable_names, (
                "the returned outputs are not readable"
            )
            if unpaid_names := readable_names - returned_names:
                shown_count += 1
                print_log(
                    f"round {round_count}: price {report['price']}, {len(returned_names)} outputs are ok, and {len(unpaid_names)} failed outputs can be downloaded"
                )
        print_log(f"{shown_count} of {round_count} rounds")
        return shown_count > 0


run_main(main)
