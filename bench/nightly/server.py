"""What a host that runs nodes does in each phase."""

import itertools
import os
import re
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from datetime import UTC, datetime
from functools import partial
from pathlib import Path

from cases import Case
from context import Context
from hardware import measure_disk, measure_link
from layout import CHURN_INTERVAL_SECONDS, GATEWAY_INDEXES, Record, wait_until

EVENT_PATTERN = re.compile("elected leader|stepped down|changing the liveness|panicked|ERROR")
MAX_EVENT_LENGTH = 240
UPLOAD_ATTEMPT_COUNT = 4
UNFINISHED_STATES = {"pending", "running"}
JOB_TIMEOUT_SECONDS = 300
LONG_POLL_TIMEOUT_MS = 20_000
# Polling takes CPU time from the measured node.
POLL_INTERVAL_SECONDS = 3


def sleep_until_age(job: Record, age_seconds: float) -> None:
    """The hosts' clocks must agree, so that all wake at the same instant."""
    time.sleep(max(0, job["submitted_at_ms"] / 1000 + age_seconds - time.time()))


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
        binary = str(self.context.binary_directory / "hashfold")
        if index == 0 and not self.get_node_directory(index).exists():
            # Copied credentials hold no valid permit. Binaries that need none lack the command.
            permit_command = [binary, "cluster", "permit-founding"]
            subprocess.run([*permit_command, self.api.credentials_directory], check=False)
        command = [binary, "node"]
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

    def measure_hardware(self) -> None:
        rates = measure_disk(self.context.state_directory / "disk-probe")
        index = self.layout.hosts.index(self.context.host)
        port = self.layout.first_port - 3
        rates |= measure_link(self.layout.hosts, index, port, self.context.gather_values)
        self.context.gather_values(rates)

    def upload_shard(self, case: Case) -> None:
        shard = f"{self.layout.hosts.index(self.context.host)}/{len(self.layout.hosts)}"
        collector = f"{self.layout.driver}:{self.context.get_collector_port()}"
        arguments = ["--shard", shard, "--collector", collector]
        arguments += ["--batch-size", case.batch_size, *case.arguments]
        # A saturated node may miss its client's probes. A repetition sends only what is missing.
        for _ in range(UPLOAD_ATTEMPT_COUNT - 1):
            with suppress(SystemExit):
                self.context.run_benchmark(arguments, self.indexes[:1])
                return
        self.context.run_benchmark(arguments, self.indexes[:1])

    def find_new_job(self, states: set[str], previous_id: str | None = None) -> Record | None:
        jobs = self.api.read_json(self.indexes[0], "/v1/jobs?limit=1")
        new_jobs = (job for job in jobs if job["job"] != previous_id)
        return next((job for job in new_jobs if job["state"] in states), None)

    def wait_for_new_job(self, previous_id: str | None = None) -> Record:
        find_job = partial(self.find_new_job, UNFINISHED_STATES, previous_id)
        return wait_until(find_job, "a new job", JOB_TIMEOUT_SECONDS, POLL_INTERVAL_SECONDS)

    def wait_until_accepted(self, job_id: str) -> Record:
        """Waits as `hashfold submit` does, which has a long job's inputs packed."""
        path = f"/v1/jobs/{job_id}/report?wait=accepted&timeout_ms={LONG_POLL_TIMEOUT_MS}"

        def find_accepted_job() -> Record | None:
            job = self.api.read_json(self.indexes[0], path)
            return job if job["is_accepted"] else None

        return wait_until(find_accepted_job, f"the acceptance of job {job_id}", JOB_TIMEOUT_SECONDS)

    def wait_until_finished(self, job_id: str) -> None:
        gateway_indexes = itertools.cycle(GATEWAY_INDEXES)

        def is_finished() -> bool:
            job = self.api.read_json(next(gateway_indexes), f"/v1/jobs/{job_id}")
            return job["state"] not in UNFINISHED_STATES

        wait_until(is_finished, f"the end of job {job_id}", JOB_TIMEOUT_SECONDS)

    def kill_coordinators_and_leaders(self, delay_seconds: float, job_count: int) -> None:
        """Kills this host's nodes that lead or coordinate, and restarts them after each job."""
        job_id = None
        for _ in range(job_count):
            job = self.wait_for_new_job(job_id)
            job_id = job["job"]
            sleep_until_age(job, delay_seconds)
            leaders = [index for index in self.indexes if self.api.read_metrics(index)["leader"]]
            if indexes := sorted({*leaders, job["coordinator"]}.intersection(self.indexes)):
                print(f"{datetime.now(UTC).isoformat()} killing {indexes}; leaders: {leaders}")
                self.kill_nodes(indexes)
                self.wait_until_finished(job_id)
                self.start_nodes()

    def follow_churn(self, duration_seconds: float) -> None:
        """Kills and restarts this host's nodes as the layout says, and finally starts them all."""
        end_time = time.time() + duration_seconds
        while time.time() < end_time:
            down_indexes = set(self.layout.list_down_nodes(time.time())).intersection(self.indexes)
            self.kill_nodes(sorted(down_indexes))
            for index in set(self.indexes) - down_indexes:
                if self.find_process(index) is None:
                    self.spawn_node(index)
            time.sleep(CHURN_INTERVAL_SECONDS - time.time() % CHURN_INTERVAL_SECONDS)
        self.start_nodes()

    def stop_minority(self, delay_seconds: float) -> None:
        """Stops this host's share of the largest minority, once the next job is accepted."""
        if indexes := sorted(set(self.layout.list_minority()).intersection(self.indexes)):
            job = self.wait_for_new_job()
            sleep_until_age(job, delay_seconds)
            if self.wait_until_accepted(job["job"])["state"] != "running":
                raise SystemExit(f"job {job['job']} ended before the loss; raise --heavy-work")
            # A destroyed machine is silent, whereas a killed process resets its connections.
            for pid in filter(None, map(self.find_process, indexes)):
                os.kill(pid, signal.SIGSTOP)

    def print_events(self) -> None:
        """Prints the elections, the nodes that were marked down or up, and the errors."""
        for index in self.indexes:
            for line in filter(EVENT_PATTERN.search, self.get_log_path(index).open()):
                print(line.rstrip()[:MAX_EVENT_LENGTH])
