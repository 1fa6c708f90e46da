#!/usr/bin/env python3
"""Compares replicas with stripes on temporary local clusters, and prints JSON Lines.

`upload` measures the costs of storing new files. `audit` times the nightly graph, whose answers
`hashfold-bench` checks. It needs Linux. See docs/stripes.md.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from scenarios import ROOT, Cluster, Record

MEAN_INPUT_FACTOR = 1.5
STEPS_PER_INPUT = 4


@contextmanager
def start_cluster(options: argparse.Namespace, layout: str) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(dir=options.work_directory) as directory:
        environment = os.environ | {"XDG_CACHE_HOME": directory}
        cluster = Cluster(options.hashfold, Path(directory), environment)
        try:
            cluster.run_command("cluster", "up", "--nodes", str(options.nodes), "--slots", "1")
            policy = ["--uploads", layout, "--min-striped-size", "1MiB"]
            cluster.run_command("cluster", "storage-policy", *policy)
            cluster.run_command("cluster", "ok-to-stop", "--wait", "60")
            yield cluster
        finally:
            cluster.run_command("cluster", "down")


def read_counters(cluster: Cluster) -> Counter[str]:
    """Sums the nodes' CPU time and their integer metrics."""
    counters: Counter[str] = Counter()
    token = (cluster.directory / "cluster/credentials/admin-token").read_text().strip()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    opener.addheaders = [("Authorization", f"Bearer {token}")]
    for node in cluster.run_command("cluster", "status")[0]:
        fields = Path(f"/proc/{node['pid']}/stat").read_text().rsplit(")")[-1].split()
        counters["cpu_ticks"] += int(fields[11]) + int(fields[12])
        for line in opener.open(f"{node['endpoint']}/metrics").read().decode().splitlines():
            name, _, value = line.removeprefix("hashfold_").rpartition(" ")
            counters[name] += int(value) if value.isdigit() else 0
    return counters


def measure_upload(cluster: Cluster, blob_bytes: int, total_bytes: int) -> Record:
    paths = [cluster.directory / f"input-{index}" for index in range(total_bytes // blob_bytes)]
    for path in paths:
        path.write_bytes(os.urandom(blob_bytes))
    os.sync()
    total_bytes, previous_counters = len(paths) * blob_bytes, read_counters(cluster)
    _, seconds = cluster.run_command("put", *paths)
    change = read_counters(cluster) - previous_counters
    return {
        "seconds": seconds,
        "cpu_seconds_per_gb": change["cpu_ticks"] / os.sysconf("SC_CLK_TCK") * 1e9 / total_bytes,
        "sent": change["peer_sent_bytes_total"] / total_bytes,
        "durable": change["durable_bytes"] / total_bytes,
        "cached": change["disk_cache_bytes"] / total_bytes,
    }


def clear_caches(cluster: Cluster) -> None:
    """Restarts the nodes without their cached blobs, and without their files in the page cache."""
    cluster.run_command("cluster", "down")
    for path in cluster.directory.glob("cluster/node-*/store/objects.*"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        if path.suffix == ".cached":
            path.unlink()
    cluster.run_command("cluster", "up")


def measure_audit(cluster: Cluster, blob_bytes: int, total_bytes: int) -> Record:
    """Returns each run's makespan, and the bytes that it moved for each input byte."""
    results: Record = {}

    def run_graph(name: str) -> None:
        command = [
            *[cluster.binary.with_name("hashfold-bench"), "audit", "--cold-only", "--json"],
            *["--cluster", cluster.directory / "cluster", "--work-directory", cluster.directory],
            *["--salt", name, "--steps", STEPS_PER_INPUT * total_bytes // blob_bytes],
            *["--input-size", int(blob_bytes / MEAN_INPUT_FACTOR), "--max-size-factor", 4],
        ]
        result = subprocess.run(
            list(map(str, command)), env=cluster.environment, capture_output=True, text=True
        )
        if result.returncode != 0:
            raise SystemExit(f"{command} exited with status {result.returncode}: {result.stderr}")
        upload, run = map(json.loads, result.stdout.splitlines())
        moved_share = run["transferred_bytes"] / upload["input_bytes"]
        results[name] = [round(run["makespan_seconds"], 2), round(moved_share, 2)]

    run_graph("warm")
    followers = [n for n in cluster.run_command("cluster", "status")[0] if not n["is_leader"]]
    os.kill(followers[-1]["pid"], signal.SIGKILL)
    time.sleep(2)
    run_graph("node_down")
    clear_caches(cluster)
    run_graph("cold")
    return results


def main() -> None:
    scenarios = {"upload": measure_upload, "audit": measure_audit}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=scenarios)
    parser.add_argument("--hashfold", type=Path, default=ROOT / "target/release/hashfold")
    parser.add_argument("--work-directory", type=Path)
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--blob-mb", type=int, nargs="+", default=[64], help="mean sizes")
    parser.add_argument("--total-mb", type=int, default=1024)
    parser.add_argument("--layouts", nargs="+", default=["replicas", "stripes"])
    options = parser.parse_args()
    for blob_mb in options.blob_mb:
        for layout in options.layouts:
            with start_cluster(options, layout) as cluster:
                measure = scenarios[options.scenario]
                results = measure(cluster, blob_mb * 10**6, options.total_mb * 10**6)
            results = {k: round(v, 2) if isinstance(v, float) else v for k, v in results.items()}
            print(json.dumps({"mb": blob_mb, "layout": layout, **results}), flush=True)


if __name__ == "__main__":
    main()
