#!/usr/bin/env python3
"""`eval` of a step that a cancelled, unreleased job has not executed. The control stops the job with a budget instead."""

from history_library import *


def main(is_control):
    with Cluster(5, slot_count=1, node_arguments=["--memory", "1GiB"]) as cluster:
        token = cluster.create_token("a")
        lines = [
            {"name": "toolbox", "hash": cluster.put_module("toolbox", token)},
            {"name": "slow", "procedure": "toolbox", "args": ["spin", "3000000000", "echo", "41"]},
            {"name": "last", "procedure": "toolbox", "args": ["increment"], "inputs": ["slow"]},
        ]
        graph_path = cluster.directory / "graph.jsonl"
        graph_path.write_bytes(encode_graph(lines))
        computation = next(
            record["computation"]
            for record in cluster.run_command("hash", graph_path)[1]
            if record["name"] == "last"
        )
        job = cluster.submit_graph(lines, token, wait="accepted", query="&budget=1" * is_control)[
            "job"
        ]
        if not is_control:
            cluster.request_json("POST", f"/v1/jobs/{job}/cancel", token=token)
        report = cluster.request_json("GET", f"/v1/jobs/{job}/report", token=token, timeout_s=90)
        print_log("state:", report["state"], "is_released:", report["is_released"])
        assert (
            report["state"] == ("failed" if is_control else "cancelled")
            and not report["is_released"]
        ), report
        has_bug = False
        for command in ("sources", "eval", "verify", "receipt"):
            status, records, error = cluster.run_command(
                command, computation, token=token, timeout_s=100
            )
            print_log(command, "exit status", status, str(records)[:160], error.strip()[:200])
            assert status in (0, 2), f"`{command}` has exit status {status}"
            has_bug |= status == 2
        return has_bug


run_main(main)
