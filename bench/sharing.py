#!/usr/bin/env python3
"""Measures how tenants share local nodes. Run it from the project's root, with HASHFOLD_BINARY.

overload    30 tenants each submit 100,000 small steps to 6 nodes of 1 GiB, while another runs
            one-step jobs.
precedence  One job runs alone, and then beside others, on 3 nodes with 2 slots and 2 cores each.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests/known_bugs/core"))
from cluster_library import Cluster, create_job_id, encode_graph

TENANT_COUNT, CHAIN_COUNT, CHAIN_LENGTH = 30, 10_000, 10
PINNED_NODE_COUNT, SLOT_COUNT = 3, 2


def create_step(name: str, arguments: list[str], inputs: Sequence[str] = ()) -> dict[str, Any]:
    return {"name": name, "procedure": "toolbox", "args": arguments, "inputs": list(inputs)}


def create_tenants(cluster: Cluster, count: int) -> tuple[list[str], dict[str, Any]]:
    """Returns the tenants' tokens, and the graph line of the module that they all have."""
    tokens = [cluster.create_token(f"tenant{index}") for index in range(count)]
    (module,) = {cluster.put_module("toolbox", token) for token in tokens}
    return tokens, {"name": "toolbox", "hash": module}


def read_anonymous_mib(process: subprocess.Popen[bytes]) -> int:
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) >> 10 for line in lines if line.startswith("RssAnon:"))


def encode_chains(toolbox: dict[str, Any]) -> Any:
    """The caller replaces `TENANT` with digits."""
    lines = [toolbox]
    for chain in range(CHAIN_COUNT):
        lines.append(create_step(f"{chain}.1", ["sum", f"TENANT{100 * chain:09}"]))
        for level in range(1, CHAIN_LENGTH):
            lines.append(create_step(f"{chain}.{level + 1}", ["increment"], [f"{chain}.{level}"]))
    last_steps = [f"{chain}.{CHAIN_LENGTH}" for chain in range(CHAIN_COUNT)]
    return encode_graph([*lines, create_step("total", ["sum"], last_steps)])


def measure_overload(concurrency: int) -> dict[str, float]:
    with Cluster(6, 1, ["--memory", "1GiB", "--memory-cache", "32MiB"]) as cluster:
        (*tokens, probe_token), toolbox = create_tenants(cluster, TENANT_COUNT + 1)
        template, peak_mib = encode_chains(toolbox), 0
        latencies_s: list[float] = []

        def run_job(index: int) -> None:
            path = f"/v1/jobs?job={create_job_id()}&wait=finished&timeout_ms=200000"
            graph, token = template.replace(b"TENANT", str(index + 1).encode()), tokens[index]
            options = {"node": index % 6, "timeout_s": 230, "retry_timeout_s": 200}
            (output,) = cluster.request_json("POST", path, graph, token, **options)["outputs"]
            total = cluster.request_json("GET", f"/v1/objects/{output['result']}", token=token)
            first_value = (index + 1) * 10**9 + CHAIN_LENGTH - 1
            assert total == sum(first_value + 100 * chain for chain in range(CHAIN_COUNT))

        def run_probes() -> None:
            while not all(job.done() for job in jobs):
                start_time, step = time.monotonic(), create_step("s", ["echo", create_job_id()])
                cluster.submit_graph([toolbox, step], probe_token)
                latencies_s.append(time.monotonic() - start_time)
                time.sleep(0.05)

        start_time = time.monotonic()
        with ThreadPoolExecutor(concurrency) as pool, ThreadPoolExecutor(1) as probe_pool:
            jobs = [pool.submit(run_job, index) for index in range(TENANT_COUNT)]
            probes = probe_pool.submit(run_probes)
            while not probes.done():
                peak_mib = max(peak_mib, *map(read_anonymous_mib, cluster.processes.values()))
                time.sleep(0.05)
        for future in [probes, *jobs]:
            future.result()
        return {
            "seconds": round(time.monotonic() - start_time, 1),
            "peak_mib": peak_mib,
            "p99_s": round(sorted(latencies_s)[int(0.99 * len(latencies_s))], 2),
        }


def measure_precedence(kind: str, step_s: float, duration_s: float) -> float:
    """A job's time beside four other tenants, or eight jobs of its own, over its time alone."""
    with Cluster(PINNED_NODE_COUNT, SLOT_COUNT, ["--check-rate", "0"], False) as cluster:
        cores = sorted(os.sched_getaffinity(0))
        for index in cluster.members:
            own_cores = ",".join(map(str, cores[SLOT_COUNT * index : SLOT_COUNT * (index + 1)]))
            cluster.start_node(index, command_prefix=["taskset", "-c", own_cores])
        cluster.start_all_nodes()
        (token, *other_tokens), toolbox = create_tenants(cluster, 5)

        def run_job(token: str, iteration_count: int, step_count: int, **options: str) -> float:
            arguments = ["spin", str(iteration_count), "echo"]
            steps = [create_step(f"{n}", [*arguments, create_job_id()]) for n in range(step_count)]
            lines = [toolbox, *({**step, "limits": {"fuel": 10**13}} for step in steps)]
            start_time = time.monotonic()
            report = cluster.submit_graph(lines, token, timeout_ms=600_000, **options)
            assert report["state"] == "succeeded" or "wait" in options, report
            return time.monotonic() - start_time

        slot_count = PINNED_NODE_COUNT * SLOT_COUNT
        run_job(token, 1, 100)  # Compiles the module.
        iteration_count = int(10**9 * step_s / run_job(token, 10**9, 1))
        step_count = slot_count * round(duration_s / step_s)
        solitary_s = run_job(token, iteration_count, step_count)
        if kind == "weight":
            cluster.request_json("PUT", "/v1/tenants/tenant0/quotas", {"weight": 20})
        for rival in [token] * 8 if kind == "priority" else other_tokens:
            run_job(rival, iteration_count, 2 * step_count, wait="accepted")
        time.sleep(max(step_s, 1.0) / 2)
        query = "&priority=high" if kind == "priority" else ""
        return round(run_job(token, iteration_count, step_count, query=query) / solitary_s, 2)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    scenarios = parser.add_subparsers(dest="scenario", required=True)
    overload = scenarios.add_parser("overload")
    overload.add_argument("--concurrency", type=int, default=TENANT_COUNT)
    precedence = scenarios.add_parser("precedence")
    precedence.add_argument("kind", choices=["none", "weight", "priority"])
    precedence.add_argument("--step-s", type=float, default=0.01)
    precedence.add_argument("--duration-s", type=float, default=3.7)
    arguments = parser.parse_args()
    if arguments.scenario == "overload":
        result = measure_overload(arguments.concurrency)
    else:
        slowdown = measure_precedence(arguments.kind, arguments.step_s, arguments.duration_s)
        result = {"slowdown": slowdown}
    print(json.dumps(vars(arguments) | result))


if __name__ == "__main__":
    main()
