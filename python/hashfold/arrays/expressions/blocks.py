"""Partitions of an array into blocks, each of which one step handles.

An axis's *boundaries* are the increasing start indexes of its blocks, followed by its length. Every
rule here looks only at earlier boundaries and at block lengths, so appending to an axis leaves the
existing blocks, and therefore their steps' hashes, unchanged.
"""

import math
from collections.abc import Iterable, Sequence
from typing import TypeAlias

import numpy as np
from numpy.typing import NDArray

Index: TypeAlias = NDArray[np.intp]
Boundaries: TypeAlias = tuple[Index, ...]

# The size that stored chunks are grouped to: a few tenths of a second of work.
SOURCE_BLOCK_ELEMENTS = 1 << 23
SOURCE_BLOCK_CHUNKS = 4096
# Blocks are split above these. A step holds about 24 bytes for each result and reducer.
MAX_BLOCK_ELEMENTS = 1 << 26
MAX_BLOCK_RESULTS = 1 << 23
# Results of other steps are grouped up to these.
COALESCED_BLOCK_ELEMENTS = 1 << 20
MAX_COALESCED_BLOCKS = 64


def create_boundaries(length: int, block_length: int | None = None) -> Index:
    starts = np.arange(0, max(length, 1), max(block_length or length, 1))
    return np.append(starts, length)


def unite_boundaries(length: int, candidates: Iterable[Index]) -> Index:
    """The boundaries of an axis of `length` that is cut wherever a candidate is."""
    cuts = [boundaries for boundaries in candidates if len(boundaries) > 2]
    if not cuts:
        return np.array([0, length])
    return cuts[0] if all(other is cuts[0] for other in cuts) else np.unique(np.concatenate(cuts))


def find_blocks(boundaries: Index, indexes: Index) -> Index:
    return np.searchsorted(boundaries, indexes, "right") - 1


def select_boundaries(boundaries: Index, indexes: Index) -> Index:
    """The boundaries of the axis that the one-dimensional `indexes` select.

    A selection that returns to a block, as a climatology's months do, is left uncut, since its
    blocks could be as short as one element.
    """
    steps = np.diff(find_blocks(boundaries, indexes))
    is_monotonic = (steps >= 0).all() or (steps <= 0).all()
    cuts = np.flatnonzero(steps) + 1 if is_monotonic else steps[:0]
    return np.concatenate([[0], cuts, [len(indexes)]])


def get_block_shape(boundaries: Sequence[Index]) -> list[int]:
    """The greatest block length on each axis."""
    return [int((axis[1:] - axis[:-1]).max()) for axis in boundaries]


def merge_blocks(boundaries: Index, factor: int) -> Index:
    return np.append(boundaries[:-1:factor], boundaries[-1])


def merge_short_blocks(boundaries: Index, min_length: int) -> Index:
    """Only the last block may stay shorter than `min_length`."""
    starts = [0]
    for start in boundaries[1:-1].tolist():
        if start - starts[-1] >= min_length:
            starts.append(start)
    return np.array([*starts, boundaries[-1]])


def split_blocks(
    boundaries: Boundaries, axes: Sequence[int], counted_axes: Sequence[int], limit: int
) -> Boundaries:
    """Splits `axes` in order until a block has at most `limit` elements on `counted_axes`."""
    result, shape = list(boundaries), get_block_shape(boundaries)
    for axis in axes:
        size = math.prod(shape[counted] for counted in counted_axes)
        if size <= limit:
            break
        shape[axis] = max(1, limit // (size // shape[axis]))
        starts, counts = result[axis][:-1], -(-np.diff(result[axis]) // shape[axis])
        ranks = np.arange(counts.sum()) - np.repeat(np.cumsum(counts) - counts, counts)
        result[axis] = np.append(np.repeat(starts, counts) + ranks * shape[axis], result[axis][-1])
    return tuple(result)


def coalesce_blocks(boundaries: Boundaries) -> Boundaries:
    """Merges small blocks in aligned groups whose size is a power of two."""
    result = list(boundaries)
    budget = min(
        MAX_COALESCED_BLOCKS, COALESCED_BLOCK_ELEMENTS // max(1, math.prod(get_block_shape(result)))
    )
    for axis in reversed(range(len(result))):
        factor = 1
        while budget >= 2 and factor < len(result[axis]) - 1:
            factor, budget = factor * 2, budget // 2
        result[axis] = merge_blocks(result[axis], factor)
    return tuple(result)


def group_chunks(shape: Sequence[int], chunk_shape: Sequence[int]) -> Boundaries:
    """Groups whole stored chunks into blocks, along the last axes first."""
    budget = min(SOURCE_BLOCK_CHUNKS, SOURCE_BLOCK_ELEMENTS // max(1, math.prod(chunk_shape)))
    result = []
    for length, chunk_length in reversed(list(zip(shape, chunk_shape, strict=True))):
        factor = max(1, budget)
        result.append(create_boundaries(length, chunk_length * factor))
        budget = factor // max(1, math.ceil(length / chunk_length))
    return tuple(reversed(result))
