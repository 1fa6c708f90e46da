"""An accepted job hangs while its coordinator is a cut-off node that a majority needs.

Two of five nodes are killed. Once a follower has accepted jobs, its link to the other follower is
cut. The leader reaches both. With --control, no link is cut.
"""

import itertools

from cluster_library import Cluster, enter_network_namespace, print_log, run_main, wait_until

JOB_TIMEOUT_S = 90


def create_graph(module_hash, salt):
    lines = [{"name": "toolbox", "hash": module_hash}]
    names = [f"s{index}" for index in range(12)]
    for name in names:
        arguments = ["spin", "2000000000", "echo", name, salt]
        lines.append({"name": name, "procedure": "toolbox", "args": arguments})
    return [*lines, {"name": "all", "procedure": "toolbox", "args": ["length"], "inputs": names}]


def main(is_control):
    with Cluster(5, slot_count=1) as cluster:
        module_hash = cluster.put_module("toolbox")
        leader = cluster.get_leader()
        followers = [index for index in cluster.members if index != leader]
        cluster.kill_nodes(followers[2:])
        coordinator = followers[0]
        graphs = [create_graph(module_hash, str(index)) for index in range(3)]
        reports = [
            cluster.submit_graph(lines, wait="accepted", node=coordinator) for lines in graphs
        ]
        assert all(report["state"] != "pending" for report in reports), reports
        if not is_control:
            cluster.cut_links(list(itertools.permutations(followers, 2)))

        def list_unfinished_jobs():
            paths = [f"/v1/jobs/{report['job']}" for report in reports]
            statuses = [cluster.request_json("GET", path, node=leader) for path in paths]
            return [status for status in statuses if status["state"] != "succeeded"]

        wait_until(lambda: not list_unfinished_jobs(), JOB_TIMEOUT_S, 1)
        statuses = list_unfinished_jobs()
        for status in statuses:
            keys = ("state", "coordinator", "finished_step_count", "waiting_for")
            print_log({key: status.get(key) for key in keys})
        print_log(len(statuses), "of", len(reports), "accepted jobs are unfinished")
        return bool(statuses)


if __name__ == "__main__":
    enter_network_namespace()
    run_main(main)
