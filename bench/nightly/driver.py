"""What the host that submits the jobs does in each phase. It prints JSON Lines."""

import json
import re
import time
from collections.abc import Sequence

from context import START_TIMEOUT_SECONDS, Context
from layout import GATEWAY_INDEXES, Record, wait_until

IDLE_SECONDS = 20
COUNTERS = ["cpu_seconds", "peer_connections", "peer_writes", "peer_sent_messages"]
COUNTERS += ["peer_received_messages", "peer_sent_bytes", "peer_received_bytes"]


def summarize_usage(before: dict[str, float], after: dict[str, float]) -> Record:
    """Returns how one node's counters grew, with the requests and kilobytes of each method."""
    growth = {name: value - before.get(name, 0) for name, value in after.items()}
    methods = {
        match[1]: [int(count), int(growth[name.replace("requests", "request_bytes")] / 1000)]
        for name, count in growth.items()
        if count and (match := re.fullmatch(r'peer_requests_total{method="(\d+)"}', name))
    }
    totals = {name.removeprefix("peer_"): round(growth[f"{name}_total"], 2) for name in COUNTERS}
    return {**totals, "methods": dict(sorted(methods.items()))}


def summarize_timeline(timeline: Record, makespan_seconds: float) -> Record:
    intervals = timeline["intervals"]

    def find_seconds(share: float) -> float:
        count = share * intervals[-1]["finished_step_count"]
        end_us = next(item["end_us"] for item in intervals if item["finished_step_count"] >= count)
        return float(round(end_us / 1e6, 2))

    slot_us = timeline["slot_count"] * makespan_seconds * 1e6
    return {
        "planning_seconds": round(timeline["planning_us"] / 1e6, 2),
        "finished_seconds": {share: find_seconds(share) for share in (0.01, 0.5, 0.9, 0.99, 1)},
        "coordinating_seconds": round(timeline["duration_us"] / 1e6, 2),
        "busy_slot_share": round(timeline["executing_us"] / slot_us, 3),
    }


class Driver:
    def __init__(self, context: Context) -> None:
        self.context, self.layout, self.api = context, context.layout, context.api

    def print_record(self, record: Record) -> None:
        line = json.dumps({"node_count": self.layout.node_count, **record}, separators=(",", ":"))
        print(line, flush=True)
        with (self.context.output_directory / "results.jsonl").open("a") as results:
            print(line, file=results)

    def get_manifest_directory(self, weight: str) -> str:
        return str(self.context.state_directory / f"manifests-{weight}")

    def wait_for_cluster(self) -> None:
        start_time = time.monotonic()
        self.context.wait_until_ready(GATEWAY_INDEXES)
        serving_seconds = round(time.monotonic() - start_time, 1)

        def is_complete() -> bool:
            metrics = self.api.read_metrics(GATEWAY_INDEXES[0])
            return metrics["cluster_nodes_up"] == self.layout.node_count

        wait_until(is_complete, "every node to be up", START_TIMEOUT_SECONDS)
        seconds = round(time.monotonic() - start_time, 1)
        self.print_record(
            {"phase": "start", "serving_seconds": serving_seconds, "seconds": seconds}
        )

    def wait_for_down_nodes(self) -> None:
        """Waits until the cluster has marked down as many nodes as the churn stops."""
        up_count = self.layout.node_count - len(self.layout.list_down_nodes(time.time()))

        def is_marked() -> bool:
            return self.api.read_metrics(GATEWAY_INDEXES[0])["cluster_nodes_up"] <= up_count

        wait_until(is_marked, f"{up_count} nodes or fewer to be up", START_TIMEOUT_SECONDS)

    def collect_manifests(self, weight: str) -> None:
        start_time = time.monotonic()
        arguments = ["collect", "--listen", f"0.0.0.0:{self.context.get_collector_port(weight)}"]
        arguments += ["--shard-count", str(len(self.layout.hosts))]
        arguments += ["--manifests", self.get_manifest_directory(weight)]
        self.context.run_benchmark(arguments, GATEWAY_INDEXES)
        self.print_record({"phase": "upload", "seconds": round(time.monotonic() - start_time, 1)})

    def run_job(self, phase: str, weight: str, gateway_indexes: Sequence[int]) -> Record:
        """Runs the graph with a new salt, and checks every answer."""
        arguments = [*self.context.list_workload_arguments(weight), "--cold-only"]
        arguments += ["--manifests", self.get_manifest_directory(weight)]
        arguments += ["--salt", str(time.time_ns()), "--disk-bandwidth", "216MB"]
        arguments += ["--nodes", str(self.layout.node_count)]
        arguments += ["--slots", str(self.layout.slot_count)]
        if phase == "protect":
            # Otherwise the job could finish before its acceptance, and leave its inputs unpacked.
            arguments.append("--protect")
        run = json.loads(self.context.run_benchmark(arguments, gateway_indexes).splitlines()[-1])
        # The result must outlast a failure to read its timeline.
        (self.context.output_directory / f"{run['job']}.run.json").write_text(json.dumps(run))
        # A gateway that was killed no longer answers.
        for index in reversed(gateway_indexes):
            try:
                timeline = self.api.read_json(index, f"/v1/jobs/{run['job']}/timeline")
                break
            except OSError:
                if index == gateway_indexes[0]:
                    raise
        (self.context.output_directory / f"{run['job']}.json").write_text(json.dumps(timeline))
        return {
            "phase": phase,
            "weight": weight,
            "makespan_seconds": round(run["makespan_seconds"], 2),
            **{name: run[name] for name in ("job", "execution_count", "transferred_bytes")},
            **summarize_timeline(timeline, run["makespan_seconds"]),
        }

    def find_roles(self) -> dict[str, int]:
        return {
            "leader": self.api.read_json(GATEWAY_INDEXES[0], "/v1/cluster")["leader"],
            "coordinator": GATEWAY_INDEXES[0],
            "worker": self.layout.node_count // 2,
        }

    def measure_job(self, weight: str) -> None:
        """Like `run_job`, with the work of the leader, the coordinator and one worker."""
        roles = self.find_roles()
        before = {role: self.api.read_metrics(index) for role, index in roles.items()}
        record = self.run_job("run", weight, GATEWAY_INDEXES[:1])
        for role, index in roles.items():
            record[role] = summarize_usage(before[role], self.api.read_metrics(index))
        self.print_record(record)

    def measure_latency(self) -> None:
        arguments = ["latency", "--samples", "50", "--salt", str(time.time_ns())]
        output = self.context.run_benchmark(arguments, GATEWAY_INDEXES[:1])
        self.print_record({"phase": "latency", **json.loads(output)})

    def measure_idle_nodes(self) -> None:
        roles = self.find_roles()
        before = {role: self.api.read_metrics(index) for role, index in roles.items()}
        time.sleep(IDLE_SECONDS)
        record: Record = {"phase": "idle"}
        for role, index in roles.items():
            usage = summarize_usage(before[role], self.api.read_metrics(index))
            record[f"{role}_core_share"] = round(usage["cpu_seconds"] / IDLE_SECONDS, 4)
        self.print_record(record)
