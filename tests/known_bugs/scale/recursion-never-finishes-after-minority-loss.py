#!/usr/bin/env python3
"""An accepted job with a memoized recursion must finish while four of seven nodes are up.

The job has `fibonacci 60`, which has 61 distinct thunks, a step that awaits 400 thunks, and a slow step.
Once the first two have finished, three nodes are killed, including the coordinator. With --control,
two nodes are killed. It needs clang-19 with a WASI sysroot.
"""

from cluster_library import *

TIMEOUT_S = 90
FIBONACCI_SOURCE = r"""
#include <stdio.h>
#include <stdlib.h>
#include "hashfold.h"

static unsigned long long await_fibonacci(int index) {
    char text[32] = {0}, value[32] = {0};
    hashfold_string argument = {text, sprintf(text, "%d", index)};
    hashfold_handle handle = hashfold_create_application(&(hashfold_application){hashfold_get_procedure(), &argument, 1});
    hashfold_await_handles(&handle, 1, &handle);
    hashfold_read_blob(handle, 0, value, sizeof value - 1);
    return strtoull(value, 0, 10);
}

int main(int argument_count, char **arguments) {
    int index = atoi(arguments[1]);
    printf("%llu", index < 2 ? index : await_fibonacci(index - 1) + await_fibonacci(index - 2));
}
"""


def compile_fibonacci(directory):
    subprocess.run(
        [
            "clang-19",
            "--target=wasm32-wasi",
            "--sysroot=/usr",
            "-O2",
            "-s",
            "-I",
            "crates/guest/include",
            "-x",
            "c",
            "-",
            "-o",
            directory / "fibonacci.wasm",
        ],
        input=FIBONACCI_SOURCE,
        text=True,
        check=True,
    )
    return (directory / "fibonacci.wasm").read_bytes()


def main(is_control):
    with Cluster(7, slot_count=1, node_arguments=["--check-rate", "0"]) as cluster:
        assert cluster.wait_until_repaired(60), cluster.get_stop_verdict()
        lines = [
            {"name": "recursion", "hash": cluster.put_module("recursion")},
            {"name": "toolbox", "hash": cluster.put_module("toolbox")},
            {"name": "fibonacci", "hash": cluster.put_blob(compile_fibonacci(cluster.directory))},
            {"name": "deep", "procedure": "fibonacci", "args": ["60"]},
            {"name": "wide", "procedure": "recursion", "args": ["await-all", "400"]},
            {
                "name": "slow",
                "procedure": "toolbox",
                "args": ["spin", "8000000000", "concatenate"],
                "inputs": ["deep", "wide"],
            },
        ]
        job = cluster.submit_graph(lines, wait="accepted", node=0)["job"]
        get_status = lambda: cluster.request_json("GET", f"/v1/jobs/{job}")
        assert wait_until(lambda: get_status()["finished_step_count"] >= 2, 60, 0.05), get_status()
        time.sleep(1.5)  # The coordinator writes the records of finished steps within 0.5 s.
        status = get_status()
        assert (status["state"], status["coordinator"]) == ("running", 0), status
        print_log(
            "`deep` and `wide` have finished with execution_count =", status["execution_count"]
        )
        cluster.kill_nodes([0, 2] if is_control else [0, 2, 4])

        has_finished = lambda: get_status()["state"] != "running"
        has_timed_out = not wait_until(has_finished, TIMEOUT_S, 1)
        if has_timed_out:
            cluster.start_all_nodes()
            print_log(
                "with all seven nodes up again, the job finishes within 20 s:",
                bool(wait_until(has_finished, 20, 1)),
            )
        status = get_status()
        metrics = (
            cluster.send_request("GET", "/metrics", node=node)[1].decode()
            for node in cluster.list_live_nodes()
        )
        execution_count = sum(
            int(line.split()[1])
            for text in metrics
            for line in text.splitlines()
            if line.startswith("hashfold_executions_total ")
        )
        print_log(*cluster.list_log_lines("repeating the steps")[:1])
        print_log(
            {
                key: status[key]
                for key in (
                    "state",
                    "finished_step_count",
                    "step_count",
                    "execution_count",
                    "waiting_for",
                )
            },
            f"executions on the live nodes = {execution_count}",
        )
        return has_timed_out or status["state"] != "succeeded"


run_main(main)
