#!/usr/bin/env python3
"""An accepted job must finish while four of five nodes are up and fully connected.

The packets from the job's coordinator to the three other followers are dropped. With --control, those
to the leader are dropped too. It needs root and nft.
"""

from cluster_library import *

TIMEOUT_S = 120


def main(is_control):
    with Cluster(5, slot_count=1) as cluster:
        token = cluster.create_token("t")
        leader = cluster.get_leader()
        coordinator = (leader + 1) % 5
        lines = [
            {"name": "toolbox", "hash": cluster.put_module("toolbox", token)},
            {"name": "s", "procedure": "toolbox", "args": ["spin", "5000000000", "echo", "done"]},
        ]
        report = cluster.submit_graph(lines, token, wait="accepted", node=coordinator)
        assert (report["state"], report["coordinator"]) == ("running", coordinator), report
        cluster.cut_links(
            [
                (coordinator, index)
                for index in cluster.members
                if index != coordinator and (is_control or index != leader)
            ]
        )
        path = f"/v1/jobs/{report['job']}/report?timeout_ms={TIMEOUT_S * 1000}"
        report = cluster.request_json(
            "GET", path, token=token, node=leader, timeout_s=TIMEOUT_S + 30
        )
        members = cluster.request_json("GET", "/v1/cluster", node=leader)["members"]
        other = cluster.submit_graph(
            [lines[0], {"name": "s", "procedure": "toolbox", "args": ["echo", "other"]}],
            token,
            node=(leader + 2) % 5,
            timeout_ms=10_000,
        )
        print_log(
            "leader",
            leader,
            "is_up",
            [member["is_up"] for member in members],
            "a new job on another node:",
            other["state"],
        )
        print_log(
            "the accepted job:",
            {
                key: report[key]
                for key in ("state", "coordinator", "finished_step_count", "waiting_for")
            },
        )
        return report["state"] != "succeeded"


enter_network_namespace()
run_main(main)
