"""After an upload in shards, one node is the home of far more than its share, and sends the excess.

The workload is `audit` on 64 nodes, with equal inputs of 1.1 MB and a lower threshold for stripes, so
that a node's disk cache shows the bytes whose home it is. Each series is uploaded as one shard.
`--control` uploads the same files at once. SEED in the environment selects other files.
"""

import os
import statistics
import sys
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

NODE_COUNT, JOB_COUNT = 64, 2
SERIES_COUNT = 88
WORKLOAD = ["--steps", 99 * SERIES_COUNT + 1, "--input-size", "1100KB", "--max-size-factor", 1]
WORKLOAD += ["--reference-size", "64KiB", "--seed", os.environ.get("SEED", 1)]
MAX_HOME_BYTES_RATIO = 1.3


def format_largest(values):
    largest = sorted(values, key=values.get, reverse=True)[:4]
    entries = ", ".join(f"node {index}: {values[index] / 1e6:.1f}" for index in largest)
    return f"mean {statistics.mean(values.values()) / 1e6:.1f}; {entries}"


def main(is_control):
    with create_large_cluster(NODE_COUNT, ["--memory-cache", "32MiB"]) as cluster:
        status, _, error = cluster.run_command(
            "cluster", "storage-policy", "--min-striped-size", "1MiB"
        )
        assert status == 0, error
        shard_count, batch_size = (1, "4GiB") if is_control else (SERIES_COUNT, "256MiB")
        arguments = upload_audit_shards(cluster, WORKLOAD, shard_count, batch_size)
        later = read_all_metrics(cluster)
        home_bytes = {index: metrics["disk_cache_bytes"] for index, metrics in later.items()}
        print_log("MB of stripes by home:", format_largest(home_bytes))
        home, mean_bytes = max(home_bytes, key=home_bytes.get), statistics.mean(home_bytes.values())
        excess_bytes, home_sent_bytes = home_bytes[home] - mean_bytes, []
        for job_index in range(JOB_COUNT):
            run = run_audit(cluster, [*arguments, "--salt", job_index])[-1]
            assert run["state"] == "succeeded", run
            earlier, later = later, read_all_metrics(cluster)
            sent_bytes = subtract_metrics(later, earlier, "object_sent_bytes_total")
            home_sent_bytes.append(sent_bytes[home])
            print_log(
                f"job {job_index}: node {home} sent {sent_bytes[home] / 1e6:.1f} MB; "
                f"median {statistics.median(sent_bytes.values()) / 1e6:.1f}; {format_largest(sent_bytes)}"
            )
        ratio = home_bytes[home] / mean_bytes
        print_log(
            f"node {home} is the home of {ratio:.2f} times the mean, or {excess_bytes / 1e6:.1f} MB more"
        )
        return ratio > MAX_HOME_BYTES_RATIO and home_sent_bytes[0] > excess_bytes / 2


run_main(main)
