"""A fault in a tail-called thunk must make its node suspect, and have its other results reviewed.

Node 2 flips a bit of every output. Each of 200 steps tail-calls a thunk that prints a text, and
one wrong result is verified. With --control, each step prints the text itself.
"""

import os

from cluster_library import Cluster, compile_c, print_log, run_case, wait_until

SOURCE = r"""
#include <stdio.h>
#include <string.h>
#include "hashfold.h"

int main(int argument_count, char **arguments) {
    for (volatile int index = 0; index < 1000000; index++);
    if (!strcmp(arguments[1], "print")) return printf("%01000d", 0) < 0;
    hashfold_string strings[] = {HASHFOLD_STRING("print"), {arguments[2], strlen(arguments[2])}};
    hashfold_application application = {hashfold_get_procedure(), strings, 2};
    hashfold_set_result(hashfold_create_application(&application));
}
"""
REVIEW_TIMEOUT_S = 40


def check_product(is_control):
    with Cluster(5, 1, ["--memory", "1GiB", "--check-rate", "0"], should_start=False) as cluster:
        cluster.start_node(
            2, os.environ["HASHFOLD_FAULT_BINARY"], {"HASHFOLD_FAULT": "corrupt-output=1"}
        )
        cluster.start_all_nodes()
        module, expected_hash = (
            {"name": "module", "hash": cluster.put_blob(compile_c(SOURCE))},
            cluster.put_blob(b"0" * 1000),
        )
        command = "print" if is_control else "call"
        steps = [
            {"name": f"step{index}", "procedure": "module", "args": [command, str(index)]}
            for index in range(200)
        ]
        outputs = cluster.submit_graph([module, *steps])["outputs"]
        wrong_keys = [
            output["computation"] for output in outputs if output["result"] != expected_hash
        ]
        assert len(wrong_keys) > 1, "node 2 executed fewer than two steps"
        assert cluster.run_command("verify", wrong_keys[0])[0] == 3, "verify reported no fault"

        def count_wrong_answers():
            records = cluster.run_command("lookup", *wrong_keys)[1]
            assert len(records) == len(wrong_keys), records
            return sum(record["status"] == "ok" for record in records)

        wait_until(lambda: count_wrong_answers() == 0, REVIEW_TIMEOUT_S, 1)
        wrong_count = count_wrong_answers()
        suspects = [
            member["index"]
            for member in cluster.request_json("GET", "/v1/cluster")["members"]
            if member["is_suspect"]
        ]
        summary = (
            f"{wrong_count} of {len(wrong_keys)} wrong results are still ok; suspects = {suspects}"
        )
        print_log(summary)
        return [summary] if wrong_count or suspects != [2] else []


run_case(check_product)
