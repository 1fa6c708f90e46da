"""An output that the budget withholds is stored for the tenant, which reads it without paying.

The step reads 64 MiB and answers "yes" or "no". With `budget=1`, the job fails at a price of 0. The tenant
then downloads the hashes of both answers. With --control, a `fuel` limit aborts the step instead.
"""

import os

from blake3 import blake3
from cluster_library import Cluster, compile_c, print_log, run_main

SOURCE = r"""
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>

int main(int argument_count, char **arguments) {
    static unsigned char buffer[1 << 20];
    int descriptor = open("/in/data", O_RDONLY), sum = 0;
    while (read(descriptor, buffer, sizeof buffer) > 0) sum += buffer[0];
    printf("%s: %s", arguments[1], sum % 2 ? "yes" : "no");
}
"""
BUDGET_CREDITS = 10


def has_bug(is_control):
    with Cluster(5, 2) as cluster:
        token, data = cluster.create_token("tenant"), os.urandom(64 << 20)
        inputs = [
            {"name": "module", "hash": cluster.put_blob(compile_c(SOURCE), token)},
            {"name": "data", "hash": cluster.put_blob(data, token)},
        ]
        expected_answer, readable_count = "yes" if sum(data[:: 1 << 20]) % 2 else "no", 0
        for key in ("first", "second", "third"):
            step = {
                "name": "answer",
                "procedure": "module",
                "args": [key],
                "inputs": {"data": "data"},
            }
            report = cluster.submit_graph(
                [*inputs, {**step, "limits": {"fuel": 1000}} if is_control else step],
                token,
                query=f"&budget={BUDGET_CREDITS}",
            )
            assert report["outputs"][0]["status"] == "failed", report
            candidates = {
                answer: blake3(f"{key}: {answer}".encode()).hexdigest() for answer in ("yes", "no")
            }
            statuses = {
                answer: cluster.retry_request("GET", f"/v1/objects/{candidate}", token=token)[0]
                for answer, candidate in candidates.items()
            }
            print_log(
                f"price {report['price']}, error {report['outputs'][0]['error']!r}; downloads: {statuses}; the answer is {expected_answer}"
            )
            readable_count += statuses[expected_answer] == 200
        print_log(
            "the price of the last step without a budget:",
            cluster.submit_graph([*inputs, step], token)["price"],
        )
        return readable_count > 0


run_main(has_bug)
