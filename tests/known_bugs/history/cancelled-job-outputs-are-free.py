#!/usr/bin/env python3
"""Cancels jobs while their steps finish, and compares the downloadable outputs with the paid executions.

Every output is one execution. The control cancels only after the job's status counts all finite steps.
"""

from history_library import *
from workload_library import hash_blob

OUTPUT_COUNT, DELAYS_S = 200, [0.02, 0.05, 0.1, 0.2, 0.4, 0.8]


def main(is_control):
    with Cluster(5, slot_count=2, node_arguments=["--memory", "1GiB"]) as cluster:
        token = cluster.create_token("a")
        toolbox_hash, has_bug = cluster.put_module("toolbox", token), False
        cluster.submit_graph(
            [
                {"name": "toolbox", "hash": toolbox_hash},
                {"name": "s", "procedure": "toolbox", "args": ["echo"]},
            ],
            token,
        )
        for delay_s in DELAYS_S:
            texts = [f"{create_job_id()}-{index}" for index in range(OUTPUT_COUNT)]
            lines = [{"name": "toolbox", "hash": toolbox_hash}]
            lines += [
                {"name": text, "procedure": "toolbox", "args": ["spin", "10000000", "echo", text]}
                for text in texts
            ]
            # This step keeps the job unfinished. It starts last, and an aborted execution is free.
            lines += [
                {
                    "name": "endless",
                    "procedure": "toolbox",
                    "args": ["spin", "forever"],
                    "inputs": texts,
                }
            ]
            job = cluster.submit_graph(
                lines, token, wait="accepted", timeout_ms=1, query="&retain=all"
            )["job"]
            time.sleep(delay_s)
            if is_control:
                assert wait_until(
                    lambda: (
                        cluster.request_json("GET", f"/v1/jobs/{job}", token=token)[
                            "finished_step_count"
                        ]
                        == OUTPUT_COUNT
                    ),
                    60,
                )
            assert (
                cluster.request_json("POST", f"/v1/jobs/{job}/cancel", token=token)["state"]
                == "cancelled"
            )
            time.sleep(2)
            replies = [
                cluster.retry_request("GET", f"/v1/objects/{hash_blob(text.encode())}", token=token)
                for text in texts
            ]
            readable_count = sum(
                reply == (200, text.encode()) for reply, text in zip(replies, texts)
            )
            usage = cluster.request_json("GET", f"/v1/usage?id_prefix={job}", token=token)[0]
            assert not usage.get("waived"), usage
            print_log(
                f"cancelled after {delay_s} s: {readable_count} downloadable outputs, execution_count {usage['execution_count']}, price {usage['price']}"
            )
            has_bug |= readable_count > usage["execution_count"]
        return has_bug


run_main(main)
