"""A home that loses 60% of its time sends most of its stripes to the workers that take its steps.

Twenty nodes run `audit` on striped inputs of 13 MB, which one upload has balanced. In each job another
node gets SIGSTOP for 12 ms of every 20 ms. `--control` observes the same nodes without the signals.
"""

import statistics
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import print_log, run_main
from scale_library import (
    create_large_cluster,
    read_all_metrics,
    run_audit,
    subtract_metrics,
    upload_audit_shards,
)

NODE_COUNT, OBSERVED_NODES = 20, range(5, 15)
WORKLOAD = ["--steps", 500, "--input-size", "13MB", "--max-size-factor", 1]
PAUSE_S, RUN_S = 0.012, 0.008
METRICS = ["executions_total", "object_sent_bytes_total", "cpu_seconds_total"]
# The most that a slowed node may send, as a multiple of the mean of the other nodes.
MAX_SENT_RATIO = 2.5


def pause_periodically(cluster, index, stop_event):
    while not stop_event.is_set():
        cluster.pause_nodes([index])
        time.sleep(PAUSE_S)
        cluster.resume_nodes([index])
        time.sleep(RUN_S)


def main(is_control):
    node_arguments = ["--memory-cache", "96MiB", "--disk-cache", "256MiB", "--check-rate", "0"]
    with create_large_cluster(NODE_COUNT, node_arguments) as cluster:
        arguments = upload_audit_shards(cluster, WORKLOAD, 1, "4GiB")
        run_audit(cluster, [*arguments, "--salt", "warm-up"])
        observed, others = dict.fromkeys(METRICS, 0), dict.fromkeys(METRICS, 0)
        for index in OBSERVED_NODES:
            earlier, stop_event = read_all_metrics(cluster), threading.Event()
            thread = threading.Thread(target=pause_periodically, args=(cluster, index, stop_event))
            if is_control:
                stop_event.set()
            thread.start()
            try:
                run_audit(cluster, [*arguments, "--salt", index])
            finally:
                stop_event.set()
                thread.join()
            later = read_all_metrics(cluster)
            for name in METRICS:
                increases = subtract_metrics(later, earlier, name)
                observed[name] += increases.pop(index) / len(OBSERVED_NODES)
                others[name] += statistics.mean(increases.values()) / len(OBSERVED_NODES)
        for name in METRICS:
            print_log(
                f"{name} per job: observed node {observed[name]:.3g}, others {others[name]:.3g}"
            )
        ratio = observed["object_sent_bytes_total"] / others["object_sent_bytes_total"]
        print_log(f"the observed node sent {ratio:.1f} times as much as the others")
        return ratio > MAX_SENT_RATIO


run_main(main)
