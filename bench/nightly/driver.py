"""What the host that submits the jobs does in each phase. It prints JSON Lines."""

import json
import re
import statistics
import time
from collections.abc import Sequence

from cases import Case
from context import START_TIMEOUT_SECONDS, Context
from layout import GATEWAY_INDEXES, Record, wait_until

IDLE_SECONDS = 20
HARDWARE_FILE_NAME = "hardware.json"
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

    def get_manifest_directory(self, case: Case) -> str:
        return str(self.context.state_directory / f"manifests-{case.name}")

    def record_hardware(self) -> None:
        """The first barrier starts the measurement of the links."""
        self.context.gather_values()
        hosts = self.context.gather_values()
        record: Record = {"phase": "hardware"}
        for name in hosts[0]:
            rates = sorted(round(host[name]) for host in hosts)
            record[name] = {
                "min": rates[0],
                "median": statistics.median_low(rates),
                "max": rates[-1],
            }
        (self.context.state_directory / HARDWARE_FILE_NAME).write_text(json.dumps(record))
        self.print_record(record)

    def read_median_rate(self, name: str) -> int:
        path = self.context.state_directory / HARDWARE_FILE_NAME
        if not path.exists():
            raise SystemExit(f"{path} is missing; run the phase `hardware` first")
        return int(json.loads(path.read_text())[name]["median"])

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

    def collect_manifests(self, case: Case) -> None:
        link_seconds = case.upload_link_bytes / self.read_median_rate("link_bytes_per_second")
        start_time = time.monotonic()
        arguments = ["collect", "--listen", f"0.0.0.0:{self.context.get_collector_port()}"]
        arguments += ["--shard-count", str(len(self.layout.hosts))]
        arguments += ["--manifests", self.get_manifest_directory(case)]
        self.context.run_benchmark(arguments, GATEWAY_INDEXES)
        times = {"seconds": time.monotonic() - start_time, "limit_seconds": link_seconds}
        times = {name: round(seconds, 1) for name, seconds in times.items()}
        self.print_record({"phase": "upload", "case": case.name, **times})

    def run_job(self, phase: str, case: Case, gateway_indexes: Sequence[int]) -> Record:
        """Runs the graph with a new salt, and checks every answer."""
        link_seconds = case.run_link_bytes / self.read_median_rate("link_bytes_per_second")
        arguments = [*case.arguments, "--cold-only", "--salt", str(time.time_ns())]
        arguments += ["--manifests", self.get_manifest_directory(case)]
        arguments += ["--disk-bandwidth", str(self.read_median_rate("read_bytes_per_second"))]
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
            "case": case.name,
            "makespan_seconds": round(run["makespan_seconds"], 2),
            "limit_seconds": round(max(run["roofline_seconds"], link_seconds), 2),
            **{name: run[name] for name in ("job", "execution_count", "transferred_bytes")},
            **summarize_timeline(timeline, run["makespan_seconds"]),
        }

    def find_roles(self) -> dict[str, int]:
        return {
            "leader": self.api.read_json(GATEWAY_INDEXES[0], "/v1/cluster")["leader"],
            "coordinator": GATEWAY_INDEXES[0],
            "worker": self.layout.node_count // 2,
        }

    def measure_job(self, case: Case) -> None:
        """Like `run_job`, with the work of the leader, the coordinator and one worker."""
        roles = self.find_roles()
        before = {role: self.api.read_metrics(index) for role, index in roles.items()}
        record = self.run_job("run", case, GATEWAY_INDEXES[:1])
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
