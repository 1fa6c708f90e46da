"""An accepted job never finishes while another tenant submits short steps that need part of its memory.

Each node has about 640 MiB for steps. The large step needs 450 MB for a few seconds. Another tenant keeps
submitting jobs whose steps need 250 MB for a fraction of that time. With --control, those need 50 MB.
"""

import itertools
import threading
import time

from cluster_library import Cluster, compile_c, print_log, run_main

SOURCE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int argument_count, char **arguments) {
    size_t size_bytes = atol(arguments[1]);
    char *volatile buffer = memset(malloc(size_bytes), 1, size_bytes);
    for (volatile long long index = 0, count = atoll(arguments[2]); index < count; index++);
    printf("%d", buffer[size_bytes - 1]);
}
"""
JOB_TIMEOUT_S = 150


def create_lines(module_hash, size_bytes, iteration_count, salts):
    steps = [
        {
            "name": salt,
            "procedure": "module",
            "args": [str(size_bytes), str(iteration_count)],
            "salt": salt,
        }
        for salt in salts
    ]
    return [{"name": "module", "hash": module_hash}, *steps]


def has_bug(is_control):
    with Cluster(5, 0, ["--memory", "1GiB", "--check-rate", "0"], should_start=False) as cluster:
        cluster.slot_counts = {0: 2}
        cluster.start_all_nodes()
        module = compile_c(SOURCE)
        large_token, small_token = cluster.create_token("large"), cluster.create_token("small")
        module_hash = cluster.put_blob(module, large_token)
        cluster.put_blob(module, small_token)

        def run_large_job(salt):
            start_time = time.monotonic()
            lines = create_lines(module_hash, 450_000_000, 2_000_000_000, [salt])
            report = cluster.submit_graph(lines, large_token, timeout_ms=JOB_TIMEOUT_S * 1000)
            print_log(
                f"the large job, {salt}: {report['state']} after {time.monotonic() - start_time:.1f} s, waiting for {report['waiting_for']}"
            )
            return report["state"]

        assert run_large_job("alone") == "succeeded"
        is_stopped, small_states = threading.Event(), []

        def submit_small_jobs():
            for ordinal in itertools.takewhile(
                lambda _: not is_stopped.is_set(), itertools.count()
            ):
                lines = create_lines(
                    module_hash,
                    50_000_000 if is_control else 250_000_000,
                    100_000_000,
                    [f"small {ordinal}"],
                )
                small_states.append(cluster.submit_graph(lines, small_token)["state"])
                is_stopped.wait(0.5)

        submitter = threading.Thread(target=submit_small_jobs)
        submitter.start()
        try:
            state = run_large_job("beside the other tenant")
        finally:
            is_stopped.set()
            submitter.join()
        print_log(
            f"meanwhile, {small_states.count('succeeded')} of {len(small_states)} small jobs succeeded"
        )
        return state != "succeeded"


run_main(has_bug)
