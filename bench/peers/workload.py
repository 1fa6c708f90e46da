"""The NumPy counterparts of `procedures/benchmark`, which Ray and Dask run as tasks."""

import socket
from collections.abc import Callable
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

Item = TypeVar("Item")
Field = NDArray[np.float32]
Summary = NDArray[np.float64]

CLUSTER_SIZE = 8
SLOT_COUNT = 2
BAND_COUNT = 32
BAND_LENGTH = 512
CHUNK_LENGTH = BAND_COUNT * BAND_LENGTH
SLICE_COUNT = 32
FAN_IN = 4
# This many consecutive chunks share a node, and make one task of the batched case.
BLOCK_LENGTH = FAN_IN**4
ELEMENT_STRIDE = 8191
WEIGHTS = np.cos(np.linspace(-1.5, 1.5, BAND_LENGTH))


def require_isolation() -> None:
    interfaces = [name for _, name in socket.if_nameindex()]
    if interfaces != ["lo"]:
        raise SystemExit(f"network interfaces are {interfaces}; start this with run_isolated.sh")


def create_samples() -> Field:
    generator = np.random.default_rng(0)
    samples = generator.normal(288, 10, 1 << 18).astype(np.float32)
    return np.where(generator.random(samples.size) < 0.01, np.float32("nan"), samples)


SAMPLES = create_samples()


def create_chunks(indexes: range) -> list[Field]:
    starts = [index * 7919 % (SAMPLES.size - CHUNK_LENGTH) for index in indexes]
    return [
        SAMPLES[start : start + CHUNK_LENGTH] + np.float32(index * 1e-5)
        for index, start in zip(indexes, starts, strict=True)
    ]


def create_block(indexes: range) -> Field:
    return np.stack(create_chunks(indexes))


def create_reference() -> Field:
    values = np.random.default_rng(1).uniform(282, 292, (SLICE_COUNT, CHUNK_LENGTH))
    return values.astype(np.float32)


def create_array(value: int, size_bytes: int) -> Field:
    return np.full(size_bytes // 4, value, np.float32)


def split_into_blocks(leaf_count: int) -> list[range]:
    indexes = range(leaf_count)
    return [indexes[start : start + BLOCK_LENGTH] for start in indexes[::BLOCK_LENGTH]]


def summarize_chunk(chunk: Field, reference: Field, index: int) -> Summary:
    anomaly = (chunk - reference[index % SLICE_COUNT]).reshape(BAND_COUNT, BAND_LENGTH)
    is_missing = np.isnan(anomaly)
    anomaly[is_missing] = 0
    values, is_valid = anomaly.astype(np.float64), (~is_missing).astype(np.float64)
    weight = is_valid @ WEIGHTS
    mean = values @ WEIGHTS / weight
    values *= values
    return np.array([is_valid.sum(axis=1), weight, mean, values @ WEIGHTS / weight - mean**2])


def merge_summaries(*summaries: Summary) -> Summary:
    counts, weights, means, variances = np.array(summaries).swapaxes(0, 1)
    weight = weights.sum(axis=0)
    mean = (weights * means).sum(axis=0) / weight
    variance = (weights * (variances + (means - mean) ** 2)).sum(axis=0) / weight
    return np.array([counts.sum(axis=0), weight, mean, variance])


def reduce_in_tree(items: list[Item], merge: Callable[..., Item]) -> Item:
    while len(items) > 1:
        items = [merge(*items[start : start + FAN_IN]) for start in range(0, len(items), FAN_IN)]
    return items[0]


def summarize_block(block: Field, reference: Field, block_index: int) -> Summary:
    chunks = enumerate(block, block_index * BLOCK_LENGTH)
    leaves = [summarize_chunk(chunk, reference, index) for index, chunk in chunks]
    return reduce_in_tree(leaves, merge_summaries)


def compute_expected_summary(leaf_count: int) -> Summary:
    reference = create_reference()
    blocks = enumerate(map(create_block, split_into_blocks(leaf_count)))
    summaries = [summarize_block(block, reference, index) for index, block in blocks]
    return reduce_in_tree(summaries, merge_summaries)


def increment_counter(counter: int) -> int:
    return counter + 1


def compute_mean_of_sum(*arrays: Field) -> float:
    total = np.zeros_like(arrays[0])
    for array in arrays:
        total += array
    return float(total.mean(dtype=np.float64))


def read_element(array: Field, index: int) -> float:
    return float(array.flat[index * ELEMENT_STRIDE % array.size]) + index
