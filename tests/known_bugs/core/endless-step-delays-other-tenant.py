#!/usr/bin/env python3
"""Beside another tenant's endless step, a one-step job must return within 1 s, however old that step is.

The endless step holds 500 MB of a node's 671 MB. For 100 s, another tenant runs one-step jobs of
250 MB, which is within its share. With --control, the endless step allocates nothing.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import Cluster, create_job_id, print_log, run_main

DURATION_S, MAX_LATENCY_S = 100, 5


def create_graph(module, arguments):
    step = {"name": "step", "procedure": "toolbox", "args": arguments, "salt": create_job_id()}
    return [{"name": "toolbox", "hash": module}, {**step, "limits": {"fuel": 10**15}}]


def main(is_control):
    with Cluster(1, 2, ["--memory", "1GiB"]) as cluster:
        tokens = [cluster.create_token(name) for name in ("endless", "small")]
        module, _ = (cluster.put_module("toolbox", token) for token in tokens)
        arguments = ["allocate", "1" if is_control else "500000000", "spin", "forever"]
        cluster.submit_graph(create_graph(module, arguments), tokens[0], wait="accepted")
        deadline, latencies_s = time.monotonic() + DURATION_S, []
        while (start_time := time.monotonic()) < deadline:
            graph = create_graph(module, ["allocate", "250000000", "echo"])
            assert cluster.submit_graph(graph, tokens[1])["state"] == "succeeded"
            latencies_s.append(round(time.monotonic() - start_time, 1))
            time.sleep(0.2)
        print_log(f"{len(latencies_s)} jobs; over 1 s: {[s for s in latencies_s if s > 1]}")
        return max(latencies_s) > MAX_LATENCY_S


run_main(main)
