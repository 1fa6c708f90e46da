#!/usr/bin/env python3
"""A job must finish while four of five nodes, which include its coordinator, are up and fully connected.

The leader coordinates. The packets from one worker to the three other followers are dropped. With --control,
those to the leader are dropped too. It needs root and nft.
"""

from cluster_library import *

TIMEOUT_S = 120


def main(is_control):
    with Cluster(5, slot_count=1) as cluster:
        token = cluster.create_token("t")
        leader = cluster.get_leader()
        worker = (leader + 1) % 5
        lines = [{"name": "toolbox", "hash": cluster.put_module("toolbox", token)}]
        cluster.cut_links(
            [
                (worker, index)
                for index in cluster.members
                if index != worker and (is_control or index != leader)
            ]
        )
        time.sleep(3)
        lines += [
            {
                "name": f"s{index}",
                "procedure": "toolbox",
                "args": ["spin", "200000000", "echo", str(index)],
            }
            for index in range(20)
        ]
        report = cluster.submit_graph(lines, token, wait="accepted", node=leader)
        assert report["state"] != "pending" and report["coordinator"] == leader, report
        path = f"/v1/jobs/{report['job']}/report?timeout_ms={TIMEOUT_S * 1000}"
        report = cluster.request_json(
            "GET", path, token=token, node=leader, timeout_s=TIMEOUT_S + 30
        )
        members = cluster.request_json("GET", "/v1/cluster", node=leader)["members"]
        print_log("leader", leader, "is_up", [member["is_up"] for member in members])
        print_log(
            "the accepted job:",
            {
                key: report[key]
                for key in (
                    "state",
                    "coordinator",
                    "finished_step_count",
                    "step_count",
                    "waiting_for",
                )
            },
        )
        return report["state"] != "succeeded"


enter_network_namespace()
run_main(main)
