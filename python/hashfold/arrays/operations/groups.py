"""Statistics of each group of an array's elements, in one pass for all groups."""

import functools
import math
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.typing import DTypeLike

from hashfold.arrays.array import LazyArray, convert_to_lazy
from hashfold.arrays.expressions import blocks, rechunking, views
from hashfold.arrays.expressions.blocks import Index
from hashfold.arrays.expressions.grouping import GroupedReduction, Grouping
from hashfold.arrays.expressions.nodes import Elementwise, Expression, Reducer, Reduction, View
from hashfold.arrays.operations.analysis import (
    MIN_RELATIVE_SPREAD,
    Pair,
    multiply_exactly,
    subtract_products,
)
from hashfold.arrays.operations.functions import FLOAT64, check_exactness, choose_elements

STATISTICS = ("all", "any", "count", "max", "mean", "min", "std", "sum", "var")
# With more sizes of consecutive groups, a copy is cheaper than decoding a chunk for each size.
MAX_UNSTAGED_SIZES = 4


class GroupedArray:
    """`array`, whose elements along `axes` belong to `count` groups.

    `labels` broadcasts to `array`, and may be lazy. A label outside `range(count)` is no group's.
    A result has one axis for the groups, and then the other axes of `array`.
    """

    def __init__(self, array: Any, labels: Any, count: int, axes: Sequence[int]) -> None:
        self._array = convert_to_lazy(array)[None]
        self._count = count
        self._axes = [0, *(axis + 1 for axis in axes)]
        shape = self._array.shape
        kept_axes = [axis for axis in range(len(shape)) if axis not in self._axes]
        self._shape = (count, *(shape[axis] for axis in kept_axes))
        labels = labels.reshape((1,) * (len(shape) - labels.ndim) + labels.shape)
        labels = labels.astype(FLOAT64 if isinstance(labels, LazyArray) else np.intp)
        self._labels: Any = np.where((labels >= 0) & (labels < count), labels, count)
        self._grouping: Grouping | None = None
        if self._array.size == 0 or count == 0:
            return
        operand = self._array.expression
        label_source: Expression | Index = self._labels
        if isinstance(labels, LazyArray) or any(labels.shape[axis] > 1 for axis in kept_axes):
            self._labels = convert_to_lazy(self._labels)
            label_source = views.broadcast_axes(self._labels.expression, shape)
            # The blocks are those of an operation on both.
            operand = Elementwise(
                "add", rechunking.align_operands([operand, label_source]), FLOAT64
            )
        self._grouping = Grouping(operand, label_source, count, self._axes)

    def _reduce_values(self, values: Any, reducer: Reducer, dtype: DTypeLike) -> Any:
        """Keeps the reduced axes."""
        if self._grouping is None:
            shape = [1 if axis in self._axes else n for axis, n in enumerate(self._array.shape)]
            value = 0 if "sum" in reducer or reducer == "sum_error" else np.nan
            return convert_to_lazy(np.full([self._count, *shape[1:]], value)).astype(dtype)
        operand = views.broadcast_axes(convert_to_lazy(values).expression, self._array.shape)
        return LazyArray(GroupedReduction(operand, self._grouping, reducer, np.dtype(dtype)))

    def _sum_values(self, values: Any, dtype: DTypeLike = FLOAT64, skips_nan: bool = False) -> Any:
        return self._reduce_values(values, {"sum": {"skips_nan": skips_nan}}, dtype)

    def _sum_exactly(self, terms: Any, term_errors: Any = None) -> Pair:
        error = self._reduce_values(terms, "sum_error", FLOAT64)
        error = error if term_errors is None else error + self._sum_values(term_errors)
        return self._sum_values(terms), error

    def _sum_squared_deviations(self, is_counted: Any, counts: Any, skips_nan: bool) -> Any:
        values = self._array.astype(FLOAT64)
        if self._grouping is None or isinstance(self._labels, LazyArray):
            # No view can select by lazy labels, so this subtracts sums that have 32 digits.
            values = choose_elements(is_counted, values, 0)
            sums = self._sum_exactly(values)
            squares = self._sum_exactly(*multiply_exactly(values, values))
            spread = subtract_products((counts, 0.0), squares, sums, sums)
            is_zero = (spread <= counts * squares[0] * MIN_RELATIVE_SPREAD) & np.isfinite(spread)
            return choose_elements(is_zero, 0.0, spread / counts)
        means = self._reduce_values(self._array, {"mean": {"skips_nan": skips_nan}}, FLOAT64)
        keys = [
            views.orient_key(np.arange(length), axis, means.ndim)
            for axis, length in enumerate(means.shape)
        ]
        # An element without a group takes a neighbor's, so that its block reads no further tile.
        labels = self._labels.ravel()
        positions = np.where(
            labels < self._count, np.arange(labels.size), np.argmax(labels < self._count)
        )
        labels = np.minimum(labels[np.maximum.accumulate(positions)], self._count - 1)
        keys[0] = labels.reshape(self._labels.shape)
        view = View(means.expression, keys, values.shape, values.expression.boundaries)
        deviations = values - LazyArray(view)
        return self._sum_values(choose_elements(is_counted, deviations * deviations, 0))

    def _compute_variance(self, skips_nan: bool, ddof: float) -> Any:
        """As `reductions.compute_variance`."""
        is_counted = ~np.isnan(self._array) if skips_nan else np.True_
        counts = self._sum_values(is_counted | (self._array == self._array))
        squares = self._sum_squared_deviations(is_counted, counts, skips_nan)
        undefined = np.nan if skips_nan else squares / 0.0
        return choose_elements(counts > ddof, squares / (counts - ddof), undefined)

    def compute_statistic(
        self, name: str, skips_nan: bool, dtype: DTypeLike, ddof: float = 0
    ) -> LazyArray:
        """`name` is one of `STATISTICS`. An empty group has NaN, except as a sum or a count."""
        array: Any = self._array
        skips_nan &= array.dtype.kind == "f"
        match name:
            case "all":
                result = self._sum_values(array == 0) == 0
            case "any":
                result = self._sum_values(array != 0) > 0
            case "count":
                result = self._sum_values(array == array)
            case "sum":
                check_exactness("sum", [array.expression], int(np.dtype(dtype).kind == "f"))
                result = self._sum_values(array, dtype, skips_nan)
            case "mean":
                result = self._reduce_values(array, {"mean": {"skips_nan": skips_nan}}, dtype)
            case "min" | "max":
                result = self._reduce_values(array, f"{name}imum", dtype)
                if array.dtype.kind == "f" and not skips_nan:
                    result = choose_elements(self._sum_values(np.isnan(array)), np.nan, result)
            case "var" | "std":
                result = self._compute_variance(skips_nan, ddof)
                result = np.sqrt(result) if name == "std" else result
            case _:
                raise ValueError(f"the statistic {name!r} is not one of {STATISTICS}")
        return convert_to_lazy(result, dtype).reshape(self._shape)


def count_block_lines(array: LazyArray) -> int:
    """The number of lines along axis 0 in one block."""
    return math.prod(blocks.get_block_shape(array.expression.boundaries[1:]))


def stage_groups(array: LazyArray, members: Sequence[Index]) -> tuple[LazyArray, Index]:
    """A copy of the `members` along axis 0, and the position of each in it.

    Each block is sorted by size and group, so a later read of some groups is one byte range.
    """
    indexes, sizes = np.concatenate(members), list(map(len, members))
    block_ids = blocks.find_blocks(array.expression.boundaries[0], indexes)
    order = np.lexsort((np.repeat(sizes, sizes), block_ids))
    stage = Reduction(array[indexes[order]].expression, (), "copy", array.dtype)
    return LazyArray(stage), np.argsort(order)


def map_equal_groups(
    array: LazyArray, members: Sequence[Index], function: Callable[[LazyArray], Any]
) -> LazyArray:
    """Calls `function` once for each size of the groups, whose `members` index axis 0.

    It gets an array whose first two axes are those groups and their members, and its result keeps
    the first one.
    """
    sizes = np.array(list(map(len, members)))
    indexes = np.concatenate(members)
    starts = np.cumsum(sizes) - sizes
    source, line_count = array.expression, count_block_lines(array)
    distinct_sizes = np.unique(sizes).tolist()
    if len(distinct_sizes) > MAX_UNSTAGED_SIZES or (np.diff(indexes) < 0).any():
        stage, indexes = stage_groups(array, members)
        source = stage.expression
    order_by_size, results = [], []
    for size in distinct_sizes:
        groups = np.flatnonzero(sizes == size)
        view = LazyArray(source)[indexes[starts[groups, None] + np.arange(size)]].expression
        boundaries = (view.boundaries[0], np.array([0, size]), *view.boundaries[2:])
        axes = range(len(boundaries))
        boundaries = blocks.split_blocks(
            boundaries, [0], axes, max(rechunking.LINE_BLOCK_ELEMENTS, size * line_count)
        )
        results.append(function(LazyArray(views.map_axes(view, axes, view.shape, boundaries))))
        order_by_size.append(groups)
    return convert_to_lazy(np.concatenate(results))[np.argsort(np.concatenate(order_by_size))]


def combine_labels(labels: Sequence[Any], counts: Sequence[int]) -> Any:
    """Labels in C order for the product of several groupings. It is -1 if any is out of range."""
    is_valid = [(item >= 0) & (item < count) for item, count in zip(labels, counts, strict=True)]
    strides = [math.prod(counts[index + 1 :]) for index in range(len(counts))]
    terms = (item * stride for item, stride in zip(labels, strides, strict=True))
    return np.where(functools.reduce(np.logical_and, is_valid), sum(terms), -1)
