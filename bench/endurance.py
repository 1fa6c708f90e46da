#!/usr/bin/env python3
"""Runs nightly graphs on local nodes, without faults and then under churn with two slow nodes.

It prints one JSON line for each night and each fault, then the verdicts, and exits with status 1
if one is false. It needs HASHFOLD_BINARY, `taskset` and a C compiler. See docs/benchmark.md.
"""

import argparse
import json
import os
import random
import re
import statistics
import subprocess
import sys
import threading
import time
from collections import deque
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests/known_bugs/core"))
from cluster_library import Cluster

Record = dict[str, Any]
INPUT_BYTES, GROUP_SIZE, RETAINED_NIGHT_COUNT = 16 << 10, 25, 5
MAX_SLOWDOWN, MAX_STORAGE_GROWTH = 1.5, 1.25
NODE_ARGUMENTS = ["--memory", "1GiB", "--memory-cache", "16MiB", "--disk-cache", "4MiB"]
SLOW_DISK_SOURCE = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int file, void *buffer, size_t length, off64_t offset) {
    usleep(200000);
    return syscall(SYS_pread64, file, buffer, length, offset);
}
int fdatasync(int file) { usleep(200000); return syscall(SYS_fdatasync, file); }
"""


def print_record(**record: object) -> Record:
    print(json.dumps({"time": time.strftime("%X"), **record}), flush=True)
    return record


class History:
    """The inputs and the retained nights of one tenant."""

    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        self.cluster, self.options, self.night_count = cluster, options, 0
        self.module = cluster.put_module("toolbox")
        self.inputs = [self.put_input() for _ in range(options.inputs)]
        self.retained_nights: deque[tuple[str, dict[str, bytes]]] = deque()

    def put_input(self) -> tuple[str, bytes]:
        """An input is a decimal integer with padding."""
        data = str(random.getrandbits(40)).encode().ljust(INPUT_BYTES)
        return self.cluster.request_json("PUT", "/v1/objects?input=true", data)["hash"], data

    def create_graph(self) -> tuple[list[Record], dict[str, bytes]]:
        """Returns the lines of a graph whose steps are all new, and its expected outputs."""
        night, count = self.night_count, len(self.inputs)
        lines: list[Record] = [{"name": "toolbox", "hash": self.module}]
        values = [int(data) for _, data in self.inputs]

        def add_step(name: str, arguments: list[str], inputs: list[str]) -> None:
            step = {"name": name, "procedure": "toolbox", "args": arguments, "inputs": inputs}
            lines.append({**step, "salt": str(night)})

        spin = ["spin", str(self.options.spin_count)]
        for index, (input_hash, _) in enumerate(self.inputs):
            lines.append({"name": f"input-{index}", "hash": input_hash})
            add_step(f"map-{index}", [*spin, "concatenate", " " * night], [f"input-{index}"])
        for index in range(count):
            neighbours = [f"map-{index}", f"map-{(index + 1) % count}"]
            add_step(f"pair-{index}", [*spin, "sum", str(night)], neighbours)
        expected_outputs = {}
        for start in range(0, count, GROUP_SIZE):
            group = range(start, min(start + GROUP_SIZE, count))
            add_step(f"sum-{start}", ["sum"], [f"pair-{index}" for index in group])
            add_step(f"output-{start}", ["concatenate"], [f"sum-{start}", f"input-{start}"])
            total = sum(values[index] + values[(index + 1) % count] + night for index in group)
            expected_outputs[f"output-{start}"] = str(total).encode() + self.inputs[start][1]
        return lines, expected_outputs

    def check_results(self, results: dict[str, bytes]) -> None:
        for result_hash, expected in results.items():
            status, data = self.cluster.retry_request("GET", f"/v1/objects/{result_hash}")
            assert (status, data) == (200, expected), f"{result_hash}: {status}: {data[:200]!r}"

    def release_oldest_night(self) -> Record:
        job, results = self.retained_nights.popleft()
        self.check_results(results)
        start_time = time.monotonic()
        status, data = self.cluster.retry_request("POST", f"/v1/jobs/{job}/release")
        record = {"release_s": round(time.monotonic() - start_time, 2)}
        if status != 200:
            return {**record, "release_error": data.decode()}
        for result_hash in results:
            status, _ = self.cluster.retry_request("GET", f"/v1/objects/{result_hash}")
            assert status == 404, f"the released result {result_hash} has status {status}"
        return record

    def run_night(self) -> Record:
        self.night_count += 1
        for index in random.sample(range(len(self.inputs)), len(self.inputs) // 50):
            self.inputs[index] = self.put_input()
        lines, expected_outputs = self.create_graph()
        start_time = time.monotonic()
        report = self.cluster.submit_graph(lines, timeout_ms=300_000)
        makespan_s = round(time.monotonic() - start_time, 2)
        outputs = report.pop("outputs", [])
        assert report["state"] == "succeeded", report
        results = {output["result"]: expected_outputs.pop(output["name"]) for output in outputs}
        assert not expected_outputs, f"the report lacks the outputs {list(expected_outputs)}"
        self.check_results(results)
        self.retained_nights.append((report["job"], results))
        is_full = len(self.retained_nights) > RETAINED_NIGHT_COUNT
        release = self.release_oldest_night() if is_full else {}
        return {"night": self.night_count, "makespan_s": makespan_s, **release, "status": report}

    def run_nights(self, duration_s: float) -> list[Record]:
        records, deadline = [], time.monotonic() + duration_s
        while (start_time := time.monotonic()) < deadline:
            records.append(print_record(**self.run_night(), **measure_cluster(self.cluster)))
            time.sleep(max(0, start_time + self.options.night_interval - time.monotonic()))
        return records


def measure_cluster(cluster: Cluster) -> Record:
    def read_durable_bytes(index: int) -> float:
        text = cluster.send_request("GET", "/metrics", node=index, timeout_s=2)[1].decode()
        return sum(map(float, re.findall(r"^hashfold_durable_bytes\S* (\S+)$", text, re.M)))

    with ThreadPoolExecutor(8) as pool:
        durable_bytes = sum(pool.map(read_durable_bytes, cluster.list_live_nodes()))
    # `du` fails if a node removes a file meanwhile, but still prints the total.
    command = ["du", "--summarize", "--block-size=1", "--exclude=*.log", str(cluster.directory)]
    disk_bytes = int(subprocess.run(command, capture_output=True).stdout.split()[0])
    return {
        "durable_mb": round(durable_bytes / 1e6, 1),
        "disk_mb": round(disk_bytes / 1e6),
        "slow_nodes": cluster.request_json("GET", "/v1/cluster").get("slow_nodes"),
        "load": round(os.getloadavg()[0]),
    }


@contextmanager
def slow_down_nodes(cluster: Cluster, cpu_node: int, disk_node: int) -> Iterator[None]:
    """One node shares its CPU with three busy processes. The other's reads and syncs take 0.2 s."""
    library = cluster.directory / "slow_disk.so"
    command = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", str(library)]
    subprocess.run(command, input=SLOW_DISK_SOURCE, text=True, check=True)
    prefix = ["taskset", "--cpu-list", str(max(os.sched_getaffinity(0)))]
    cluster.kill_nodes([cpu_node, disk_node])
    cluster.start_node(cpu_node, command_prefix=prefix)
    cluster.start_node(disk_node, environment={"LD_PRELOAD": str(library)})
    # Each has its own session, like a node, since Linux may divide a CPU by session first.
    busy_command = [*prefix, sys.executable, "-c", "while True: pass"]
    processes = [subprocess.Popen(busy_command, start_new_session=True) for _ in range(3)]
    print_record(slow_cpu_node=cpu_node, slow_disk_node=disk_node)
    try:
        yield
    finally:
        for process in processes:
            process.kill()
            process.wait()


@contextmanager
def run_churn(cluster: Cluster, nodes: set[int], options: argparse.Namespace) -> Iterator[None]:
    """Kills one of `nodes` in each interval. Beyond 4% of the cluster, the oldest one restarts."""
    is_stopped, down_nodes = threading.Event(), deque[int]()

    def change_nodes() -> None:
        while True:
            down_nodes.append(random.choice(sorted(nodes - set(down_nodes))))
            cluster.kill_nodes([down_nodes[-1]])
            if len(down_nodes) > max(1, options.nodes // 25):
                cluster.start_node(down_nodes.popleft())
            print_record(down_nodes=list(down_nodes))
            # The jitter keeps the faults from recurring at one phase of the nights.
            if is_stopped.wait(options.churn_interval * random.uniform(0.8, 1.2)):
                return

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(change_nodes)
        try:
            yield
        finally:
            is_stopped.set()
        future.result()


def evaluate_targets(healthy: list[Record], faulty: list[Record], detection_s: float) -> bool:
    median_s = statistics.median(night["makespan_s"] for night in healthy)
    makespans_s = sorted(night["makespan_s"] for night in faulty)
    limit_s = MAX_SLOWDOWN * median_s + detection_s
    # The first third includes the repairs after the first failures.
    third = max(1, len(faulty) // 3)
    growth = {
        key: statistics.median(night[key] for night in faulty[-third:])
        / statistics.median(night[key] for night in faulty[:third])
        for key in ("durable_mb", "disk_mb")
    }
    verdicts = {
        "are_releases_working": not any("release_error" in night for night in faulty),
        "is_storage_level": max(growth.values()) <= MAX_STORAGE_GROWTH,
        "are_nights_on_time": makespans_s[-1] <= limit_s,
    }
    print_record(
        fault_free_median_s=median_s,
        median_s=statistics.median(makespans_s),
        slowest_s=makespans_s[-1],
        limit_s=round(limit_s, 2),
        night_count=len(faulty),
        late_night_count=sum(makespan_s > limit_s for makespan_s in makespans_s),
        growth=growth,
        **verdicts,
    )
    return all(verdicts.values())


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--nodes", type=int, default=100, help="node count")
    parser.add_argument("--inputs", type=int, default=1000, help="each has about two steps")
    parser.add_argument("--spin-count", type=int, default=10_000_000, help="loops in each step")
    parser.add_argument("--fault-free-duration", type=float, default=120, help="seconds")
    parser.add_argument("--duration", type=float, default=1800, help="seconds with faults")
    parser.add_argument("--night-interval", type=float, default=10, help="seconds")
    parser.add_argument("--churn-interval", type=float, default=30, help="mean, in seconds")
    parser.add_argument("--detection-time", type=float, default=1.2, help="seconds, for --nodes")
    options = parser.parse_args()
    with Cluster(options.nodes, 1, NODE_ARGUMENTS) as cluster:
        history = History(cluster, options)
        history.run_night()  # Compiles the module, and opens connections.
        healthy = history.run_nights(options.fault_free_duration)
        slow_nodes = random.sample(cluster.members, 2)
        other_nodes = set(cluster.members) - set(slow_nodes)
        with slow_down_nodes(cluster, *slow_nodes), run_churn(cluster, other_nodes, options):
            faulty = history.run_nights(options.duration)
        failed_nodes = [i for i in cluster.processes if not cluster.wait_until_ready([i], 30)]
        assert not failed_nodes, f"nodes {failed_nodes} have exited or hang"
    sys.exit(0 if evaluate_targets(healthy, faulty, options.detection_time) else 1)


if __name__ == "__main__":
    main()
