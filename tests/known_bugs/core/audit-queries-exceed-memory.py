#!/usr/bin/env python3
"""8 concurrent `uses`, or 24 concurrent `diff --values`, take a node far above `--memory`, and none is refused.

In the control, the same commands run one at a time.
"""

import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import *

MEMORY_MIB = 768
# Returns an array with one tile, as Python's lazy arrays do, or a directory with many files.
SOURCE = r"""
#include <hashfold.h>
#include <stdio.h>
#include <string.h>
#include <stdlib.h>
int main(int argc, char **argv) {
    size_t count = atoi(argv[2]);
    if (argv[1][0] == 'a') {
        char *b = malloc(count * 8), m[200]; memset(b, atoi(argv[3]), count * 8);
        int n = sprintf(m, "{\"dims\":[\"x\"],\"shape\":[%zu],\"dtype\":\"float64\",\"tile_lengths\":[[%zu]],\"coords\":{}}", count, count);
        hashfold_entry e[2] = {{HASHFOLD_STRING("metadata.json"), hashfold_create_blob(m, n)}, {HASHFOLD_STRING("tile.0"), hashfold_create_blob(b, count * 8)}};
        hashfold_set_result(hashfold_create_tree(e, 2)); return 0;
    }
    hashfold_handle blob = hashfold_create_blob("1", 1);
    hashfold_entry *entries = calloc(count, sizeof *entries);
    for (size_t i = 0; i < count; i++) { char *name = malloc(80); int length = sprintf(name, "tas_day_MPI-ESM1-2-LR_historical_r1i1p1f1_gn_%08zu.nc", i); entries[i] = (hashfold_entry){{name, length}, blob}; }
    hashfold_set_result(hashfold_create_tree(entries, count));
}
"""


def main(is_control):
    with Cluster(
        1, node_arguments=["--memory", f"{MEMORY_MIB}MiB", "--check-rate", "0"]
    ) as cluster:
        module, toolbox = cluster.put_blob(compile_c(SOURCE)), cluster.put_module("toolbox")

        def run_step(procedure, command, inputs=()):
            lines = [{"name": name, "hash": name} for name in (procedure, *inputs)]
            step = {"procedure": procedure, "args": command.split(), "inputs": inputs}
            report = cluster.submit_graph([*lines, {"name": "result", **step}])
            assert report["state"] == "succeeded", report
            return report

        jobs = [run_step(module, f"array {4 << 20} {value}")["job"] for value in (1, 2)]
        for night in range(10):
            archive = run_step(module, f"tree {100_000 + night}")["outputs"][0]["result"]
            run_step(toolbox, "echo 1", [archive])
        peaks = []
        for command, request_count in [(["uses", toolbox], 8), (["diff", *jobs, "--values"], 24)]:
            cluster.kill_nodes([0])
            cluster.start_all_nodes()
            peaks.append(0)
            with ThreadPoolExecutor(1 if is_control else request_count) as pool:
                futures = [pool.submit(cluster.run_command, *command) for _ in range(request_count)]
                while not all(future.done() for future in futures):
                    peaks[-1] = max(peaks[-1], cluster.measure_resources(0)["anonymous_mib"])
                    time.sleep(0.02)
            statuses = {future.result()[0] for future in futures}
            print_log(
                f"{command[0]}: exit statuses {statuses}, peak {peaks[-1]} of {MEMORY_MIB} MiB"
            )
        return max(peaks) > MEMORY_MIB


run_main(main)
