"""A step that finished once must finish again when its bytes are recomputed.

The step awaits a thunk with one failed argument and one endless argument, handles the failure,
and returns another awaited value. With --control, the second argument is finite.
"""

from cluster_library import Cluster, compile_c, encode_graph, print_log, run_case

SOURCE = r"""
#include <stdio.h>
#include <string.h>
#include <unistd.h>
#include "hashfold.h"

static hashfold_handle create_thunk(const char *mode, const hashfold_binding *bindings, size_t binding_count) {
    hashfold_string argument = {mode, strlen(mode)};
    hashfold_application application = {hashfold_get_procedure(), &argument, 1, 0, 0, bindings, binding_count};
    return hashfold_create_application(&application);
}

static hashfold_handle await_thunk(hashfold_handle thunk) {
    hashfold_await_handles(&thunk, 1, &thunk);
    return thunk;
}

int main(int argument_count, char **arguments) {
    static char buffer[2 << 20];
    const char *mode = arguments[1];
    if (!strcmp(mode, "fail")) return 1;
    if (!strcmp(mode, "endless")) for (volatile int index = 0;; index++);
    if (!strcmp(mode, "write")) write(1, memset(buffer, 7, sizeof buffer), sizeof buffer);
    if (!strcmp(mode, "parent")) {
        hashfold_handle failing = create_thunk("fail", 0, 0);
        await_thunk(failing);
        hashfold_binding bindings[] = {
            {HASHFOLD_STRING("/in/0"), create_thunk(arguments[2], 0, 0), HASHFOLD_STRICT},
            {HASHFOLD_STRING("/in/1"), failing, HASHFOLD_STRICT},
        };
        await_thunk(create_thunk("finite", bindings, 2));
        hashfold_set_result(await_thunk(create_thunk("write", 0, 0)));
    }
}
"""
# An endless thunk reaches this limit in under a second.
FUEL_LIMIT = 10**8
EVALUATION_TIMEOUT_S = 90


def check_product(is_control):
    with Cluster(5, 1, ["--memory", "1GiB", "--check-rate", "0"]) as cluster:
        lines = [
            {"name": "module", "hash": cluster.put_blob(compile_c(SOURCE))},
            {
                "name": "parent",
                "procedure": "module",
                "args": ["parent", "finite" if is_control else "endless"],
                "limits": {"fuel": FUEL_LIMIT},
            },
            {"name": "head", "select": "parent", "offset": 0, "length": 1},
        ]
        report = cluster.submit_graph(lines)
        assert report["state"] == "succeeded", report
        graph_path = cluster.directory / "graph.jsonl"
        graph_path.write_bytes(encode_graph(lines))
        computation = next(
            record["computation"]
            for record in cluster.run_command("hash", graph_path)[1]
            if record["name"] == "parent"
        )
        print_log("the job succeeded; restarting all nodes, which empties their memory caches")
        cluster.kill_nodes(cluster.members)
        cluster.start_all_nodes()
        status, records, error = cluster.run_command(
            "eval", computation, timeout_s=EVALUATION_TIMEOUT_S
        )
        jobs = cluster.run_command("jobs")[1]
        summary = f"eval: exit status {status} {records} {error}; job states: {[job['state'] for job in jobs]}"
        print_log(summary)
        return [] if status == 0 else [summary]


run_case(check_product)
