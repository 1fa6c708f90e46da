"""A tuned Dask cluster with one worker process for each node, given low-level task graphs."""

import gc
import itertools
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from typing import Any

import dask
import workload
from dask.task_spec import Task, TaskRef
from distributed import Client, Future, wait
from peer import Function

CONFIGURATION = {
    "distributed.admin.event-loop": "uvloop",
    "distributed.admin.low-level-log-length": 0,
    "distributed.admin.large-graph-warning-threshold": "1GB",
    "distributed.scheduler.worker-saturation": "inf",
    "distributed.scheduler.work-stealing": False,
    "distributed.scheduler.active-memory-manager.start": False,
    "distributed.worker.profile.enabled": False,
    "logging.distributed": "error",
}
# A low estimate, in bytes a second, makes the scheduler run each task where its inputs are.
LOCALITY_CONFIGURATION = {"distributed.scheduler.bandwidth": 1000}
# Without an explicit host, Dask finds its address by a route lookup to a public DNS server.
LOOPBACK_OPTIONS = ["--host", "127.0.0.1", "--no-dashboard", "--dashboard-address", "127.0.0.1:0"]
POLL_INTERVAL_SECONDS = 0.1


def start_cluster(configuration: dict[str, Any], worker_count: int, thread_count: int) -> Client:
    """The processes end with the PID namespace of `run_isolated.sh`."""
    workload.require_isolation()
    dask.config.set(configuration)
    inherited = dask.config.serialize(dask.config.config)
    environment = os.environ | {"DASK_INTERNAL_INHERIT_CONFIG": inherited}
    scheduler_file = os.path.join(tempfile.mkdtemp(), "scheduler.json")

    def start_process(module: str, *arguments: str) -> None:
        command = [sys.executable, "-m", module, "--scheduler-file", scheduler_file, *arguments]
        subprocess.Popen(command + LOOPBACK_OPTIONS, env=environment)

    start_process("distributed.cli.dask_scheduler", "--port=8786")
    for index in range(worker_count):
        options = [f"--nthreads={thread_count}", "--no-nanny", "--memory-limit=0"]
        start_process("distributed.cli.dask_worker", f"--name=worker-{index}", *options)
    client = Client(scheduler_file=scheduler_file, direct_to_workers=True, timeout=60)
    client.wait_for_workers(worker_count)
    client.run_on_scheduler(lambda: gc.disable())
    client.run(lambda: gc.set_threshold(100_000, 50, 100))
    return client


def select_worker(index: int) -> list[str]:
    return [f"worker-{index % workload.CLUSTER_SIZE}"]


class DaskPeer:
    def __init__(self, forces_locality: bool) -> None:
        locality = LOCALITY_CONFIGURATION if forces_locality else {}
        self.client = start_cluster(
            CONFIGURATION | locality, workload.CLUSTER_SIZE, workload.SLOT_COUNT
        )
        self.graph: dict[Any, Task] = {}
        self.task_numbers = itertools.count()

    def submit_round_robin(self, function: Function, calls: Sequence[tuple[Any, ...]]) -> list[Any]:
        futures: list[Any] = [None] * len(calls)
        for node in range(min(workload.CLUSTER_SIZE, len(calls))):
            share = slice(node, None, workload.CLUSTER_SIZE)
            columns = zip(*calls[share], strict=True)
            futures[share] = self.client.map(
                function, *columns, workers=select_worker(node), pure=False
            )
        return futures

    def create_values(self, function: Function, calls: Sequence[tuple[Any, ...]]) -> list[Any]:
        futures = self.submit_round_robin(function, calls)
        wait(futures)
        return futures

    def store_chunks(self, blocks: list[range]) -> list[Any]:
        futures = []
        for index, block in enumerate(blocks):
            chunks = workload.create_chunks(block)
            futures += self.client.scatter(chunks, workers=select_worker(index), hash=False)
        return futures

    def store_everywhere(self, value: Any) -> Any:
        return self.client.scatter([value], broadcast=True, hash=False)[0]

    def bind_function(self, function: Function) -> Function:
        def add_task(*arguments: Any) -> TaskRef:
            key = (function.__name__, next(self.task_numbers))
            operands = (TaskRef(item.key) if type(item) is Future else item for item in arguments)
            self.graph[key] = Task(key, function, *operands)
            return TaskRef(key)

        return add_task

    def compute_result(self, reference: Any) -> Any:
        graph, self.graph = self.graph, {}
        return self.client.get(graph, reference.key)

    def call_function(self, function: Function, *arguments: Any) -> Any:
        return self.client.submit(function, *arguments, pure=False).result()

    def map_on_all_nodes(self, function: Function, shared: Any, task_count: int) -> list[Any]:
        calls = [(shared, index) for index in range(task_count)]
        return list(self.client.gather(self.submit_round_robin(function, calls)))

    def wait_until_idle(self) -> None:
        while self.client.run_on_scheduler(lambda dask_scheduler: len(dask_scheduler.tasks)):
            time.sleep(POLL_INTERVAL_SECONDS)
        self.client.run_on_scheduler(lambda: gc.collect())
