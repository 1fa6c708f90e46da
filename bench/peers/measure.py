"""Times cases on Ray or Dask, checks their results, and prints one JSON line for each.

Usage: run_isolated.sh python measure.py ray|dask CASE:PARAMETER[,PARAMETER]...

A case's inputs are in the cluster's memory before its timer starts. The time covers building the
graph, running it, and receiving the result.
"""

import gc
import json
import os
import statistics
import sys
import time
import traceback
from collections.abc import Callable
from typing import Any

import numpy as np
import workload
from peer import Function, Peer

WARM_UP_TASK_COUNT = 1000


def time_call(function: Callable[[], Any], expected: Any) -> float:
    start_time = time.perf_counter()
    result = function()
    seconds = time.perf_counter() - start_time
    np.testing.assert_allclose(result, expected, rtol=1e-10)
    return seconds


def time_tree(peer: Peer, summarize: Function, inputs: list[Any], leaf_count: int) -> float:
    reference = peer.store_everywhere(workload.create_reference())
    add_leaf, add_merge = map(peer.bind_function, [summarize, workload.merge_summaries])

    def run_graph() -> Any:
        leaves = [add_leaf(item, reference, index) for index, item in enumerate(inputs)]
        return peer.compute_result(workload.reduce_in_tree(leaves, add_merge))

    return time_call(run_graph, workload.compute_expected_summary(leaf_count))


def measure_statistics(peer: Peer, leaf_count: int) -> float:
    chunks = peer.store_chunks(workload.split_into_blocks(leaf_count))
    return time_tree(peer, workload.summarize_chunk, chunks, leaf_count)


def measure_batched(peer: Peer, leaf_count: int) -> float:
    calls = [(block,) for block in workload.split_into_blocks(leaf_count)]
    blocks = peer.create_values(workload.create_block, calls)
    return time_tree(peer, workload.summarize_block, blocks, leaf_count)


def measure_chain(peer: Peer, step_count: int) -> float:
    add_step = peer.bind_function(workload.increment_counter)

    def run_graph() -> Any:
        counter = 0
        for _ in range(step_count):
            counter = add_step(counter)
        return peer.compute_result(counter)

    return time_call(run_graph, step_count)


def measure_reduce(peer: Peer, input_count: int, size_bytes: int) -> float:
    calls = [(value, size_bytes) for value in range(input_count)]
    arrays = peer.create_values(workload.create_array, calls)
    expected = sum(range(input_count))
    return time_call(lambda: peer.call_function(workload.compute_mean_of_sum, *arrays), expected)


def measure_broadcast(peer: Peer, step_count: int, size_bytes: int) -> float:
    [array] = peer.create_values(workload.create_array, [(1, size_bytes)])
    expected = range(1, step_count + 1)
    return time_call(
        lambda: peer.map_on_all_nodes(workload.read_element, array, step_count), expected
    )


def measure_latency(peer: Peer, sample_count: int) -> float:
    def time_sample(index: int) -> float:
        return time_call(lambda: peer.call_function(workload.increment_counter, index), index + 1)

    return statistics.median(map(time_sample, range(sample_count)))


CASES: dict[str, Callable[..., float]] = {
    "statistics": measure_statistics,
    "batched": measure_batched,
    "chain": measure_chain,
    "reduce": measure_reduce,
    "broadcast": measure_broadcast,
    "latency": measure_latency,
}


def start_peer(name: str, first_case: str) -> Peer:
    # Each import takes seconds, so only the measured system is imported.
    if name == "ray":
        from ray_peer import RayPeer

        return RayPeer()
    from dask_peer import DaskPeer

    return DaskPeer(forces_locality=first_case.startswith(("statistics", "batched")))


def run_cases(peer_name: str, *cases: str) -> None:
    workload.require_isolation()
    peer = start_peer(peer_name, cases[0])
    # Starts every worker process, and makes it import the task functions.
    peer.map_on_all_nodes(workload.read_element, workload.create_array(0, 4), WARM_UP_TASK_COUNT)
    gc.disable()
    for case in cases:
        gc.collect()
        peer.wait_until_idle()
        name, parameters = case.split(":")
        seconds = CASES[name](peer, *map(int, parameters.split(",")))
        print(json.dumps({"case": case, "seconds": seconds}), flush=True)


if __name__ == "__main__":
    # `os._exit` skips the peers' slow shutdown; the PID namespace ends their processes.
    try:
        run_cases(*sys.argv[1:])
    except Exception:
        traceback.print_exc()
        os._exit(1)
    os._exit(0)
