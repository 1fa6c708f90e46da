"""The `limits` of a step that is bound through `thunks` must apply to that step.

With --control, the same steps are bound through `inputs`.
"""

from cluster_library import Cluster, compile_c, print_log, run_case

SOURCE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include "hashfold.h"

int main(int argument_count, char **arguments) {
    if (!strcmp(arguments[1], "forward")) {
        hashfold_set_result(hashfold_find_argument("/in/step", 8));
    } else if (!strcmp(arguments[1], "grow")) {
        printf("%ld", (long)__builtin_wasm_memory_grow(0, atol(arguments[2])));
    } else {
        volatile unsigned long long sum = 0;
        for (long index = atol(arguments[2]); index > 0; index--) sum += index;
        printf("%llu", sum);
    }
}
"""
# Description, arguments and limits of the bound step, limits of its consumer, expected status.
CASES = [
    ("2.4 GiB under memory_bytes = 3 GiB", ["grow", "40000"], {"memory_bytes": 3 << 30}, {}, "ok"),
    ("default limits, consumer has fuel = 10^6", ["sum", "1000001"], {}, {"fuel": 10**6}, "ok"),
    ("about 10^7 fuel under fuel = 10^5", ["sum", "1000002"], {"fuel": 10**5}, {}, "failed"),
]


def check_product(is_control):
    problems = []
    with Cluster(5, 1, ["--memory", "8GiB"]) as cluster:
        module_hash = cluster.put_blob(compile_c(SOURCE))
        for description, arguments, step_limits, consumer_limits, expected_status in CASES:
            output = cluster.submit_graph(
                [
                    {"name": "module", "hash": module_hash},
                    {
                        "name": "step",
                        "procedure": "module",
                        "args": arguments,
                        "limits": step_limits,
                    },
                    {
                        "name": "consumer",
                        "procedure": "module",
                        "args": ["forward"],
                        "limits": consumer_limits,
                        "inputs" if is_control else "thunks": {"step": "step"},
                    },
                ]
            )["outputs"][0]
            print_log(f"{description}: {output['status']} {output.get('error', '')}")
            if output["status"] != expected_status:
                problems.append(
                    f"{description}: status is {output['status']}, expected {expected_status} {output.get('error', '')}"
                )
    return problems


run_case(check_product)
