#!/usr/bin/env python3
"""A recursion without a base case must not take a node beyond its --memory.

f(n) awaits f(n + 1) and f(n + 2), like a Fibonacci procedure without a base case. The node has
--memory 2GiB, and is killed at 3,000 MiB. With --control, the recursion ends at n = 30.
"""

import time

from cluster_library import Cluster, compile_c, print_log, run_main

SOURCE = r"""
#include <hashfold.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static hashfold_handle create_call(const char *mode, long number) {
    char text[32];
    hashfold_string args[] = {{mode, strlen(mode)}, {text, sprintf(text, "%ld", number)}};
    hashfold_application call = {
        .procedure = hashfold_get_procedure(), .args = args, .arg_count = 2};
    return hashfold_create_application(&call);
}

int main(int argument_count, char **arguments) {
    long number = atol(arguments[2]);
    if (strcmp(arguments[1], "finite") == 0 && number >= 30) return 0;
    hashfold_handle calls[] = {create_call(arguments[1], number + 1),
                               create_call(arguments[1], number + 2)};
    hashfold_await_handles(calls, 2, calls);
}
"""
ATTEMPT_COUNT, TIMEOUT_S, MAX_MEMORY_MIB = 4, 30, 3000


def exceeds_memory(is_control):
    with Cluster(1, 2, ["--memory", "2GiB"]) as cluster:
        arguments = ["finite" if is_control else "endless", "0"]
        lines = [
            {"name": "module", "hash": cluster.put_blob(compile_c(SOURCE))},
            {"name": "output", "procedure": "module", "args": arguments},
        ]
        job = cluster.submit_graph(lines, wait="accepted")["job"]
        deadline = time.monotonic() + TIMEOUT_S
        while True:
            report = cluster.request_json(
                "GET", f"/v1/jobs/{job}/report?wait=finished&timeout_ms=100"
            )
            memory_mib = cluster.measure_resources(0)["anonymous_mib"]
            is_finished = report["state"] in ("failed", "succeeded")
            if is_finished or time.monotonic() > deadline or memory_mib > MAX_MEMORY_MIB:
                print_log(report["state"], f"{memory_mib} MiB", report.get("outputs"))
                return memory_mib > MAX_MEMORY_MIB


run_main(lambda is_control: any(exceeds_memory(is_control) for _ in range(ATTEMPT_COUNT)))
