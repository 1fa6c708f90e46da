"""A tuned Ray cluster with one raylet and object store for each node."""

import functools
import logging
import time
from collections.abc import Sequence
from typing import Any

import ray
import workload
from peer import Function
from ray.cluster_utils import Cluster
from ray.util.scheduling_strategies import NodeAffinitySchedulingStrategy

SYSTEM_CONFIGURATION = {
    # At the default of 100 KiB, the 64 KiB chunks would stay in the driver.
    "max_direct_call_object_size": 32768,
    "task_events_report_interval_ms": 0,
    "enable_timeline": False,
    "enable_metrics_collection": False,
    "memory_monitor_refresh_ms": 0,
}
NODE_OPTIONS: dict[str, Any] = {
    "node_ip_address": "127.0.0.1",
    "include_dashboard": False,
    "include_log_monitor": False,
    "num_cpus": workload.SLOT_COUNT,
    "object_store_memory": 3 << 30,
}
# Ray has no call that waits for freed objects.
IDLE_DELAY_SECONDS = 0.3


@functools.cache
def get_remote_function(function: Function) -> Any:
    return ray.remote(function)


class RayPeer:
    def __init__(self) -> None:
        workload.require_isolation()
        self.cluster = cluster = Cluster(enable_token_auth=False)
        head = cluster.add_node(
            no_monitor=True, _system_config=SYSTEM_CONFIGURATION, **NODE_OPTIONS
        )
        others = [cluster.add_node(**NODE_OPTIONS) for _ in range(workload.CLUSTER_SIZE - 1)]
        self.strategies = [
            NodeAffinitySchedulingStrategy(node.node_id, soft=False) for node in [head, *others]
        ]
        ray.init(
            address=cluster.address,
            _node_ip_address="127.0.0.1",
            log_to_driver=False,
            logging_level=logging.ERROR,
        )

    def submit_round_robin(self, function: Function, calls: Sequence[tuple[Any, ...]]) -> list[Any]:
        remote = get_remote_function(function)
        pinned = [remote.options(scheduling_strategy=strategy) for strategy in self.strategies]
        return [pinned[index % len(pinned)].remote(*call) for index, call in enumerate(calls)]

    def create_values(self, function: Function, calls: Sequence[tuple[Any, ...]]) -> list[Any]:
        references = self.submit_round_robin(function, calls)
        ray.wait(references, num_returns=len(references), fetch_local=False)
        return references

    def store_chunks(self, blocks: list[range]) -> list[Any]:
        references = []
        for index, block in enumerate(blocks):
            strategy = self.strategies[index % len(self.strategies)]
            remote = get_remote_function(workload.create_chunks)
            references += remote.options(
                scheduling_strategy=strategy, num_returns=len(block)
            ).remote(block)
        ray.wait(references, num_returns=len(references), fetch_local=False)
        return references

    def store_everywhere(self, value: Any) -> Any:
        reference = ray.put(value)
        self.map_on_all_nodes(workload.read_element, reference, workload.CLUSTER_SIZE)
        return reference

    def bind_function(self, function: Function) -> Any:
        return get_remote_function(function).remote

    def compute_result(self, reference: Any) -> Any:
        return ray.get(reference)

    def call_function(self, function: Function, *arguments: Any) -> Any:
        return ray.get(get_remote_function(function).remote(*arguments))

    def map_on_all_nodes(self, function: Function, shared: Any, task_count: int) -> list[Any]:
        calls = [(shared, index) for index in range(task_count)]
        return list(ray.get(self.submit_round_robin(function, calls)))

    def wait_until_idle(self) -> None:
        time.sleep(IDLE_DELAY_SECONDS)
