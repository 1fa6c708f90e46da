"""What a host that runs nodes does in each phase."""

import os
import random
import re
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

from context import Context
from layout import GATEWAY_INDEXES, wait_until

EVENT_PATTERN = re.compile("elected leader|stepped down|changing the liveness|panicked|ERROR")
MAX_EVENT_LENGTH = 240
UPLOAD_ATTEMPT_COUNT = 4


class Server:
    def __init__(self, context: Context) -> None:
        self.context, self.layout, self.api = context, context.layout, context.api
        self.indexes = context.layout.list_nodes(context.host)

    def get_node_directory(self, index: int) -> Path:
        return self.context.state_directory / f"node-{index}"

    def get_log_path(self, index: int) -> Path:
        return self.context.output_directory / f"node-{index}.log"

    def find_process(self, index: int) -> int | None:
        """Returns the ID of the node's process. A stale ID never matches another process."""
        directory = self.get_node_directory(index)
        with suppress(OSError):
            pid = int(directory.with_suffix(".pid").read_text())
            if bytes(directory) in Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0"):
                return pid
        return None

    def spawn_node(self, index: int) -> None:
        addresses = map(self.layout.get_address, range(self.layout.node_count))
        memory_bytes = os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES")
        options = {
            "index": index,
            "seeds": ",".join(f"{host}:{port}" for host, port in addresses),
            "api-port": self.layout.get_address(index)[1] + 1,
            "slots": self.layout.slot_count,
            "memory-cache": memory_bytes // 8 // len(self.indexes),
            "credentials": self.api.credentials_directory,
            "data-directory": self.get_node_directory(index),
        }
        command = [str(self.context.binary_directory / "hashfold"), "node"]
        command += [word for name, value in options.items() for word in (f"--{name}", str(value))]
        environment = {"HASHFOLD_LOG": "warn,hashfold=info,hashfold_node::jobs=debug", **os.environ}
        with self.get_log_path(index).open("a") as log:
            process = subprocess.Popen(
                command,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        self.get_node_directory(index).with_suffix(".pid").write_text(str(process.pid))

    def start_nodes(self) -> None:
        """Starts the nodes that do not run, and waits until all serve."""
        for index in self.indexes:
            if self.find_process(index) is None:
                self.spawn_node(index)
        self.context.wait_until_ready(self.indexes)

    def kill_nodes(self, indexes: list[int]) -> None:
        for pid in filter(None, map(self.find_process, indexes)):
            os.kill(pid, signal.SIGKILL)
        wait_until(lambda: not any(map(self.find_process, indexes)), f"the end of {indexes}", 60)

    def destroy_nodes(self, indexes: list[int]) -> None:
        self.kill_nodes(indexes)
        for index in indexes:
            shutil.rmtree(self.get_node_directory(index), ignore_errors=True)

    def upload_shard(self, weight: str) -> None:
        shard = f"{self.layout.hosts.index(self.context.host)}/{len(self.layout.hosts)}"
        arguments = ["--shard", shard, "--collector", self.context.get_collector_address()]
        arguments += ["--batch-size", "256MiB", *self.context.list_workload_arguments(weight)]
        # A saturated node may miss its client's probes. A repetition sends only what is missing.
        for _ in range(UPLOAD_ATTEMPT_COUNT - 1):
            with suppress(SystemExit):
                self.context.run_benchmark(arguments, self.indexes[:1])
                return
        self.context.run_benchmark(arguments, self.indexes[:1])

    def kill_coordinator_and_leader(self, delay_seconds: float) -> None:
        """Kills those of this host's nodes that coordinate the next job or lead."""
        leaders = [index for index in self.indexes if self.api.read_metrics(index)["leader"]]
        if not leaders and self.indexes[0] not in GATEWAY_INDEXES:
            return
        observer = self.indexes[0]
        wait_until(
            lambda: self.api.read_metrics(observer)["cluster_unfinished_jobs"], "a new job", 300
        )
        deadline = time.monotonic() + delay_seconds
        coordinator = self.api.read_json(observer, "/v1/jobs?limit=1")[0]["coordinator"]
        time.sleep(max(0, deadline - time.monotonic()))
        for index in {*leaders, coordinator}.intersection(self.indexes):
            role = "leader" if index in leaders else "coordinator"
            print(f"{datetime.now(UTC).isoformat()} killing node {index}, the {role}")
            self.kill_nodes([index])

    def destroy_minority(self) -> None:
        """Destroys this host's share of the largest minority once the next job is accepted."""
        candidates = sorted(set(range(self.layout.node_count)) - {GATEWAY_INDEXES[-1]})
        minority = random.Random(0).sample(candidates, (self.layout.node_count - 1) // 2)
        indexes = [index for index in self.indexes if index in minority]

        def is_job_accepted() -> bool:
            metrics = self.api.read_metrics(indexes[0])
            return metrics["cluster_unfinished_jobs"] > metrics["cluster_pending_jobs"]

        if indexes:
            wait_until(is_job_accepted, "an accepted job", 300)
            self.destroy_nodes(indexes)

    def print_events(self) -> None:
        """Prints the elections, the nodes that were marked down or up, and the errors."""
        for index in self.indexes:
            for line in filter(EVENT_PATTERN.search, self.get_log_path(index).open()):
                print(line.rstrip()[:MAX_EVENT_LENGTH])
