"""A run-time thunk that already has an outcome must be recomputed without limits.

A first job computes `work` under the default limits. Steps with a lower `fuel` limit then await
or tail-call an equal thunk. Both succeed, and must still succeed while any one node is down.
With --control, no node is stopped.
"""

import time

from cluster_library import Cluster, compile_c, print_log, run_case

SOURCE = r"""
#include <string.h>
#include <unistd.h>
#include "hashfold.h"

int main(int argument_count, char **arguments) {
    static char buffer[2 << 20];
    if (!strcmp(arguments[1], "work")) {
        for (volatile int index = 0; index < 10000000; index++);
        write(1, memset(buffer, 7, sizeof buffer), sizeof buffer);
        return 0;
    }
    hashfold_string argument = HASHFOLD_STRING("work");
    hashfold_application application = {hashfold_get_procedure(), &argument, 1};
    hashfold_handle handle = hashfold_create_application(&application);
    if (!strcmp(arguments[1], "tail-call")) {
        hashfold_set_result(handle);
    } else {
        hashfold_await_handles(&handle, 1, &handle);
        write(1, buffer, hashfold_read_blob(handle, 0, buffer, 16));
    }
}
"""


def run_caller(cluster, module_line, mode, salt):
    line = {
        "name": "caller",
        "procedure": "module",
        "args": [mode],
        "salt": salt,
        "limits": {"fuel": 10**7},
    }
    return cluster.submit_graph([module_line, line])["outputs"][0]


def check_product(is_control):
    problems = []
    for mode in ("tail-call", "await"):
        with Cluster(5, 1, ["--memory", "1GiB", "--check-rate", "0"]) as cluster:
            module_line = {"name": "module", "hash": cluster.put_blob(compile_c(SOURCE))}
            report = cluster.submit_graph(
                [
                    module_line,
                    {"name": "work", "procedure": "module", "args": ["work"]},
                    {"name": "head", "select": "work", "offset": 0, "length": 1},
                ]
            )
            assert report["state"] == "succeeded", report
            assert run_caller(cluster, module_line, mode, "all nodes up")["status"] == "ok"
            for index in cluster.members:
                if not is_control:
                    cluster.kill_nodes([index])
                    time.sleep(2)
                output = run_caller(cluster, module_line, mode, str(index))
                summary = f"{mode}, round {index}: {output['status']} {output.get('error', '')}"
                print_log(summary)
                if output["status"] != "ok":
                    problems.append(summary)
                cluster.start_all_nodes()
    return problems


run_case(check_product)
