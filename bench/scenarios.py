#!/usr/bin/env python3
"""Times cases that are not a single graph of `hashfold-bench`, on temporary local clusters.

It uses only the `hashfold` command, and checks every result. See docs/benchmark.md.
"""

import argparse
import json
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
MIB = 1 << 20
Record = dict[str, Any]


@dataclass
class Cluster:
    binary: Path
    directory: Path
    environment: dict[str, str]

    def create_command(self, *arguments: str | Path) -> list[str | Path]:
        return [self.binary, *arguments, "--json", "--cluster", self.directory / "cluster"]

    def run_command(self, *arguments: str | Path) -> tuple[list[Record], float]:
        """Returns the printed records and the elapsed seconds."""
        command, start_time = self.create_command(*arguments), time.monotonic()
        result = subprocess.run(command, env=self.environment, capture_output=True, text=True)
        seconds = time.monotonic() - start_time
        if result.returncode != 0:
            raise SystemExit(f"{command} exited with status {result.returncode}: {result.stderr}")
        return [json.loads(line) for line in result.stdout.splitlines()], seconds

    def write_graph(self, name: str, module: str, steps: list[Record]) -> Path:
        lines = [{"name": "module", "file": str(ROOT / f"procedures/modules/{module}.wasm")}]
        lines += [{"procedure": "module", "salt": name, **step} for step in steps]
        path = self.directory / f"{name}.jsonl"
        path.write_text("".join(json.dumps(line) + "\n" for line in lines))
        return path

    def run_graph(self, path: Path, expected: object) -> tuple[Record, float]:
        """Checks the graph's only output, and returns the job's summary and its makespan."""
        (output, summary), seconds = self.run_command("run", path)
        result_path = path.with_suffix(".result")
        self.run_command("get", output["result"], "--output", result_path)
        if (result := result_path.read_text()) != str(expected):
            raise SystemExit(f"the result of {path.name} is {result!r}, expected {expected}")
        return summary, seconds

    def read_peak_memory_mb(self) -> int:
        nodes = self.run_command("cluster", "status")[0]
        statuses = [Path(f"/proc/{node['pid']}/status").read_text() for node in nodes]
        return max(int(text.split("VmHWM:")[1].split()[0]) for text in statuses) * 1024 // 10**6


@contextmanager
def start_cluster(
    options: argparse.Namespace, node_count: int, **variables: str
) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(dir=options.work_directory) as directory:
        cluster = Cluster(options.hashfold, Path(directory), {**os.environ, **variables})
        try:
            cluster.run_command("cluster", "up", "--nodes", str(node_count), "--slots", "2")
            yield cluster
        finally:
            cluster.run_command("cluster", "down")


def create_sum_steps(leaves: list[Record], fan_in: int) -> list[Record]:
    """Returns `leaves` and a tree of steps that sums them."""
    steps, level = list(leaves), [leaf["name"] for leaf in leaves]
    while len(level) > 1:
        groups = [level[start : start + fan_in] for start in range(0, len(level), fan_in)]
        level = [f"sum-{len(steps) + index}" for index in range(len(groups))]
        for name, group in zip(level, groups, strict=True):
            steps.append({"name": name, "args": ["sum"], "inputs": group})
    return steps


def measure_run_time_thunks(options: argparse.Namespace) -> None:
    # Tail calls inherit no salt, so only a new cluster has none of them memoized.
    for _ in range(5):
        with start_cluster(options, 1) as cluster:
            step: Record = {"name": "step", "args": ["square", "2"]}
            cluster.run_graph(cluster.write_graph("warm-up", "recursion", [step]), 4)
            step = {"name": "step", "args": ["countdown", "500"]}
            path = cluster.write_graph("chain", "recursion", [step])
            summary, seconds = cluster.run_graph(path, "done")
            executing_us = cluster.run_command("status", summary["job"])[0][0]["time"][
                "executing_us"
            ]
            print(
                f"500 tail calls: {executing_us / 1000:.1f} ms of execution, {seconds:.3f} s in all"
            )
    with start_cluster(options, 1) as cluster:
        steps: list[Record] = [
            {"name": "gate", "args": ["await-each", "300"]},
            {"name": "step", "args": ["await-waiters", "10000"], "thunks": {"gate": "gate"}},
            {"name": "step", "args": ["await-nested", "4000"]},
        ]
        for name, lines, expected in [("waiters", steps[:2], 10_000), ("nested", steps[2:], 4000)]:
            seconds = cluster.run_graph(cluster.write_graph(name, "recursion", lines), expected)[1]
            print(f"{expected} {name}: {seconds:.2f} s, {cluster.read_peak_memory_mb()} MB peak")


def measure_spilling(options: argparse.Namespace) -> None:
    """Every intermediate has a second reader, which waits until all of them exist."""
    count, size = 1024, 4 * MIB
    with start_cluster(options, 8, HASHFOLD_MEMORY_CACHE="64MiB") as cluster:
        steps: list[Record] = []
        first_reads: list[Record] = []
        second_reads: list[Record] = []
        for index in range(count):
            data = f"data-{index}"
            steps.append({"name": data, "args": ["generate", str(size), str(index)]})
            first_reads.append({"name": f"first-{index}", "args": ["length"], "inputs": [data]})
            steps.append({"name": f"hash-{index}", "args": ["checksum"], "inputs": [data, "all"]})
            second_reads.append(
                {"name": f"second-{index}", "args": ["length"], "inputs": [f"hash-{index}"]}
            )
        steps += first_reads
        steps.append({"name": "all", "args": ["sum"], "inputs": [s["name"] for s in first_reads]})
        path = cluster.write_graph("spill", "toolbox", steps + create_sum_steps(second_reads, 32))
        seconds = cluster.run_graph(path, 16 * count)[1]
        print(
            f"{count * size // MIB} MiB of intermediates, 8 caches of 64 MiB: {seconds:.2f} s, "
            f"{cluster.read_peak_memory_mb()} MB peak"
        )


def measure_fairness(options: argparse.Namespace) -> None:
    """Starts 4 large jobs, and 16 smaller ones while those run."""
    large_counts, small_counts = [100_000, 100_000, 30_000, 30_000], [1, 10, 100, 1000] * 4
    with start_cluster(options, 8) as cluster, ThreadPoolExecutor(20) as pool:

        def prepare_job(name: str, leaf_count: int) -> Callable[[], float]:
            leaves = [
                {"name": f"leaf-{index}", "args": ["spin", "1000000", "sum", str(index)]}
                for index in range(leaf_count)
            ]
            path = cluster.write_graph(name, "toolbox", create_sum_steps(leaves, 64))
            return lambda: cluster.run_graph(path, sum(range(leaf_count)))[1]

        prepare_job("warm-up", 1000)()
        counts = large_counts + small_counts
        alone_seconds = {n: prepare_job(f"alone-{n}", n)() for n in sorted(set(counts))}
        jobs = [prepare_job(f"job-{index}", count) for index, count in enumerate(counts)]
        futures = [pool.submit(job) for job in jobs[: len(large_counts)]]
        time.sleep(1)
        futures += [pool.submit(job) for job in jobs[len(large_counts) :]]
        for count, seconds in alone_seconds.items():
            times = [f.result() for f, other in zip(futures, counts, strict=True) if other == count]
            print(
                f"{count} leaves: {seconds:.3f} s alone, "
                f"{min(times):.3f} to {max(times):.3f} s among 20 jobs"
            )


def measure_transfer(cluster: Cluster, name: str, source: Path, byte_count: int) -> None:
    os.sync()
    (record,), put_seconds = cluster.run_command("put", source)
    copy = cluster.directory / "copy"
    get_seconds = cluster.run_command("get", record["hash"], "--output", copy)[1]
    subprocess.run(["diff", "--recursive", "--brief", source, copy], check=True)
    rates = [f"{s:.2f} s ({byte_count / s / 1e6:.0f} MB/s)" for s in (put_seconds, get_seconds)]
    print(f"{name}: put {rates[0]}, get {rates[1]}, {cluster.read_peak_memory_mb()} MB peak")


def measure_transfers(options: argparse.Namespace) -> None:
    """The limits are plain copies of the same files: synced for `put`, and not for `get`."""
    for name, file_count, size in [
        ("1 x 2 GiB", 1, 2048 * MIB),
        ("200,000 x 4 KiB", 200_000, 4096),
    ]:
        with start_cluster(options, 8) as cluster:
            source = cluster.directory / "source"
            for index in range(file_count):
                path = source / str(index // 1000) / str(index)
                path.parent.mkdir(parents=True, exist_ok=True)
                with path.open("wb") as file:
                    file.writelines(os.urandom(min(size, MIB)) for _ in range(0, size, MIB))
            os.sync()
            start_time, copy = time.monotonic(), cluster.directory / "plain-copy"
            subprocess.run(["cp", "--recursive", "--reflink=never", source, copy], check=True)
            copy_seconds = time.monotonic() - start_time
            os.sync()
            print(f"{name}: cp {copy_seconds:.2f} s, synced {time.monotonic() - start_time:.2f} s")
            shutil.rmtree(copy)
            measure_transfer(cluster, name, source, file_count * size)


def main() -> None:
    scenarios = {
        "thunks": measure_run_time_thunks,
        "spilling": measure_spilling,
        "fairness": measure_fairness,
        "transfers": measure_transfers,
    }
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=scenarios)
    parser.add_argument("--hashfold", type=Path, default=ROOT / "target/release/hashfold")
    parser.add_argument("--work-directory", help="parent of the node data and source files")
    options = parser.parse_args()
    scenarios[options.scenario](options)


if __name__ == "__main__":
    main()
