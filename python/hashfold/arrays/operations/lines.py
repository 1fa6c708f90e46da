"""Applies the kernels' functions of whole *lines*: all samples along some axes, in order."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import DTypeLike

from hashfold.arrays.array import LazyArray, convert_to_lazy
from hashfold.arrays.expressions import blocks, rechunking, views
from hashfold.arrays.expressions.nodes import (
    Expression,
    MovingReduction,
    Reducer,
    Reduction,
    SlidingWindow,
)
from hashfold.arrays.operations.functions import (
    FLOAT64,
    concatenate_arrays,
    create_filled,
    move_axes,
)

# A block has at least this many results for each sample that it shares with the next one.
MIN_RESULTS_PER_OVERLAP = 4


def reduce_lines(
    array: LazyArray,
    axes: Sequence[int],
    reducer: Reducer,
    result_count: int,
    dtype: DTypeLike,
    partner: Any = None,
) -> LazyArray:
    """The result has the other axes of `array`, and then one for the results of a line.

    In a line, each sample is followed by its element of `partner`, if that is given.
    """
    kept_axes = [axis for axis in range(array.ndim) if axis not in axes]
    shape = [*(array.shape[axis] for axis in kept_axes), result_count]
    if array.size == 0 or result_count == 0:
        return create_filled(array, np.nan, FLOAT64, shape=shape).astype(dtype)

    def arrange_axes(values: LazyArray) -> Expression:
        return values.transpose([*kept_axes, *sorted(axes)])[..., None].expression

    operand, boundaries = rechunking.rechunk_lines(arrange_axes(array), len(kept_axes))
    if partner is not None:
        partners = views.broadcast_axes(convert_to_lazy(partner, FLOAT64).expression, array.shape)
        pair = [LazyArray(operand), LazyArray(arrange_axes(LazyArray(partners)))]
        operand = concatenate_arrays(pair, -1).expression
        boundaries = (*boundaries[:-1], np.array([0, 2]))
    reduced_axes = range(len(kept_axes), len(operand.shape))
    result = Reduction(operand, reduced_axes, reducer, np.dtype(dtype), boundaries, result_count)
    return LazyArray(result).reshape(shape)


def select_function(function: Reducer) -> Reducer:
    """`function` is a variant of `LineFunction` in `procedures/arrays/src/lines.rs`."""
    return {"lines": function}


def scan_lines(
    array: LazyArray, axis: int, function: Reducer, dtype: DTypeLike, partner: Any = None
) -> LazyArray:
    """For a `function` with one result for each sample."""
    axes, length = [axis % array.ndim], array.shape[axis]
    result = reduce_lines(array, axes, select_function(function), length, dtype, partner)
    return move_axes(result, -1, axis)


def find_window(array: LazyArray, axes: Sequence[int]) -> SlidingWindow | None:
    """The window that a reduction of `axes` collapses, if `reduce_window` can do that."""
    window = array.expression
    is_suitable = tuple(axes) == (array.ndim - 1,) and array.size > 0
    if is_suitable and isinstance(window, SlidingWindow) and not window.has_inexact_integers:
        return window
    return None


def reduce_window(
    window: SlidingWindow, statistic: str, skips_nan: bool, dtype: DTypeLike
) -> LazyArray:
    """Reads each sample about once, whatever the window's length. Keeps the window's axis."""
    length = window.shape[-1]
    operand = move_axes(LazyArray(window.operands[0]), window.axis, -1).expression
    *kept_boundaries, ends = operand.boundaries
    # The last sample of a window decides its block.
    cuts = np.unique(np.maximum(ends - (length - 1), 0))
    cuts = blocks.merge_short_blocks(cuts, MIN_RESULTS_PER_OVERLAP * (length - 1))
    read_lengths = np.array([0, np.diff(cuts).max() + length - 1])
    kept_axes, all_axes = range(len(kept_boundaries)), range(len(operand.shape))
    split = blocks.split_blocks(
        (*kept_boundaries, read_lengths), kept_axes, all_axes, 2 * rechunking.LINE_BLOCK_ELEMENTS
    )
    if operand.reads_files and sum(map(len, split[:-1])) > sum(map(len, kept_boundaries)):
        operand = Reduction(operand, (), "copy", operand.dtype)
    function = {"window": {"length": length, "statistic": statistic, "skips_nan": skips_nan}}
    result = MovingReduction(
        operand, select_function(function), np.dtype(dtype), (*split[:-1], cuts), length - 1
    )
    return move_axes(LazyArray(result), -1, window.axis)[..., None]
