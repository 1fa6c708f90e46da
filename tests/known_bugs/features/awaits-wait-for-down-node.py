#!/usr/bin/env python3
"""Runs 30 recursions on five nodes, and cuts one follower off from every node except one other follower.

The other four nodes stay fully connected. In the control, the node is cut off from all four.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import *

SOURCE = r"""
#include <hashfold.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static hashfold_handle create_thunk(const char *seed, long number) {
    char text[24];
    hashfold_string args[2] = {{seed, strlen(seed)}, {text, sprintf(text, "%ld", number)}};
    hashfold_application application = {hashfold_get_procedure(), args, 2};
    return hashfold_create_application(&application);
}

int main(int argc, char **argv) {
    long number = atol(argv[2]);
    if (number > 0) {
        hashfold_handle handles[2] = {create_thunk(argv[1], -number), create_thunk(argv[1], number - 1)};
        hashfold_await_handles(handles, 2, handles);
    }
    for (volatile int index = 0; index < 5000000; index++);
    printf("%ld", number);
}
"""
JOB_COUNT, DEPTH, TIMEOUT_S = 30, 20, 15


def main(is_control):
    enter_network_namespace()
    with Cluster(5, node_arguments=["--memory", "1GiB"]) as cluster:
        module, jobs = cluster.put_blob(compile_c(SOURCE)), []
        isolated_node, peer = [index for index in cluster.members if index != cluster.get_leader()][
            :2
        ]
        other_nodes = [index for index in cluster.members if index != isolated_node]
        for seed in range(JOB_COUNT):
            step = {"name": "f", "procedure": "module", "args": [str(seed), str(DEPTH)]}
            jobs.append(create_job_id())
            path = f"/v1/jobs?job={jobs[-1]}&wait=accepted"
            cluster.request_json(
                "POST", path, encode_graph([{"name": "module", "hash": module}, step])
            )
        time.sleep(1)
        targets = [index for index in other_nodes if is_control or index != peer]
        cluster.cut_links(
            [pair for index in targets for pair in [(isolated_node, index), (index, isolated_node)]]
        )
        print_log(f"node {isolated_node} is cut off from {targets}")

        def list_running_jobs():
            get_state = lambda job: cluster.request_json(
                "GET", f"/v1/jobs/{job}", node=targets[-1]
            )["state"]
            return [job for job in jobs if get_state(job) != "succeeded"]

        deadline = time.monotonic() + TIMEOUT_S
        while (jobs := list_running_jobs()) and time.monotonic() < deadline:
            members = cluster.request_json("GET", "/v1/cluster", node=targets[-1])["members"]
            print_log(
                f"{len(jobs)} jobs run; down nodes:",
                [member["index"] for member in members if not member["is_up"]],
            )
            time.sleep(3)
        print_log(f"{len(jobs)} jobs are unfinished, expected 0")
        if jobs:
            cluster.kill_nodes([isolated_node])
            print_log(
                "they finish once the node is killed:",
                bool(wait_until(lambda: not list_running_jobs(), 30)),
            )
        return bool(jobs)


run_main(main)
