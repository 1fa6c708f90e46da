"""NumPy's functions that look each element up in an array in memory, and those that count."""

from typing import Any

import numpy as np
import pandas as pd

from hashfold.arrays.array import LazyArray, convert_to_lazy, refuse_operation, register_function
from hashfold.arrays.expressions.nodes import TableLookup
from hashfold.arrays.expressions.preconditions import Precondition
from hashfold.arrays.operations.functions import (
    FLOAT64,
    check_exactness,
    choose_elements,
    create_filled,
)
from hashfold.arrays.operations.groups import GroupedArray, combine_labels

# With more candidates, `isin` searches them instead of comparing with each.
MAX_COMPARED_CANDIDATES = 8
MAX_COUNTED_RANGE = 1 << 20


def convert_table(table: Any, operation: str) -> Any:
    if isinstance(table, LazyArray):
        refuse_operation(f"{operation} with a lazy table", "Compute the table first. ")
    if np.ndim(table) != 1:
        raise ValueError(f"the table of {operation} has shape {np.shape(table)}, expected one axis")
    check_exactness(operation, [convert_to_lazy(table).expression])
    return np.asarray(table, FLOAT64)


def take_entries(table: Any, indexes: LazyArray) -> LazyArray:
    """`table[indexes]`. An index out of range, or a negative one, fails its step."""
    entries = convert_table(table, "indexing")
    return LazyArray(TableLookup("take", entries, indexes.expression, np.asarray(table).dtype))


def require_condition(values: Any, is_met: Any, precondition: Precondition) -> Any:
    """A copy of the floats `values`, whose steps fail unless `is_met`, which broadcasts to them."""
    indexes = choose_elements(is_met, 0, precondition.index)
    return values * take_entries(np.ones(1, values.real.dtype), indexes)


@register_function(np.searchsorted)
def search_entries(table: Any, values: Any, side: str = "left", sorter: Any = None) -> Any:
    entries = convert_table(table, "searchsorted")
    entries = entries if sorter is None else entries[sorter]
    if side not in ("left", "right"):
        raise ValueError(f"side={side!r} is neither 'left' nor 'right'")
    numbers = entries[~np.isnan(entries)]
    if (numbers[1:] < numbers[:-1]).any() or np.isnan(entries[: len(numbers)]).any():
        raise ValueError("the table of searchsorted is not sorted")
    indexes = LazyArray(TableLookup(f"search_{side}", numbers, values.expression, np.dtype(int)))
    if side == "right" and len(numbers) < len(entries):
        return choose_elements(np.isnan(values), len(entries), indexes)
    return indexes


@register_function(np.digitize)
def find_bins(x: Any, bins: Any, right: bool = False) -> Any:
    edges, side = convert_table(bins, "digitize"), "left" if right else "right"
    if len(edges) > 1 and edges[0] > edges[-1]:
        return len(edges) - search_entries(edges[::-1], x, side)
    return search_entries(edges, x, side)


def find_labels(array: LazyArray, labels: Any) -> Any:
    """The index of each element in `labels`, or -1."""
    entries = convert_table(labels, "a search for labels")
    order = np.argsort(entries, kind="stable")
    positions = search_entries(entries[order], array)
    is_found = take_entries(np.append(entries[order], np.nan), positions) == array
    return choose_elements(is_found, take_entries(np.append(order, -1), positions), -1)


def find_intervals(array: Any, intervals: pd.IntervalIndex) -> Any:
    """The index of each element's interval, or -1."""
    has_gaps = (intervals.left[1:] != intervals.right[:-1]).any()
    if has_gaps or intervals.closed not in ("left", "right"):
        refuse_operation(f"Grouping by {intervals}", "Use adjacent intervals with one open end. ")
    edges = np.append(intervals.left, intervals.right[-1:])
    indexes = np.searchsorted(edges, array, "left" if intervals.closed_right else "right") - 1
    return np.where(indexes < len(intervals), indexes, -1)


@register_function(np.isin)
def match_elements(array: Any, candidates: Any, *, invert: bool = False) -> Any:
    if isinstance(candidates, LazyArray):
        refuse_operation("isin with lazy candidates")
    values = np.unique(candidates)
    is_member: Any = create_filled(array, False, bool)
    if len(values) > MAX_COMPARED_CANDIDATES:
        is_member = find_labels(array, values) >= 0
    else:
        for value in values:
            is_member = is_member | (array == value)
    return ~is_member if invert else is_member


@register_function(np.ravel_multi_index)
def ravel_indexes(multi_index: Any, dims: Any, mode: str = "raise") -> Any:
    pairs = list(zip((item.astype(np.int64) for item in multi_index), dims, strict=True))
    if mode == "wrap":
        return combine_labels([item % length for item, length in pairs], dims)
    if mode == "clip":
        return combine_labels([np.clip(item, 0, length - 1) for item, length in pairs], dims)
    indexes = combine_labels([item for item, _ in pairs], dims)
    return indexes + take_entries([0], np.minimum(indexes, 0))  # Fails if one is out of range.


def sum_by_label(labels: Any, count: int, weights: Any) -> LazyArray:
    values = np.ones_like(labels, dtype=bool) if weights is None else weights
    if values.shape != labels.shape:
        raise ValueError(f"weights has shape {values.shape}, expected {labels.shape}")
    groups = GroupedArray(values, labels, count, range(labels.ndim))
    return groups.compute_statistic("sum", False, np.int64 if weights is None else FLOAT64)


@register_function(np.bincount)
def count_integers(x: Any, weights: Any = None, minlength: int = 0) -> LazyArray:
    """The length of the result depends on the values, so their range is computed at once."""
    if x.ndim != 1 or x.dtype.kind not in "biu":
        raise TypeError(f"bincount needs one axis of integers, not {x.dtype} of shape {x.shape}")
    limits = np.stack([x.min(), x.max()]) if x.size else np.array([0, -1])
    least, greatest = convert_to_memory(limits).tolist()
    if least < 0:
        raise ValueError(f"bincount got the negative value {least}")
    return sum_by_label(x, max(minlength, greatest + 1), weights)


def find_unique_values(array: Any) -> Any:
    """Computes the sorted values other than NaN. Only integers in a narrow range stay remote."""
    if array.dtype.kind in "iu" and array.size > 0:
        least, greatest = convert_to_memory(np.stack([array.min(), array.max()])).tolist()
        if greatest - least < min(array.size, MAX_COUNTED_RANGE):
            counts = sum_by_label(array.astype(FLOAT64) - least, greatest - least + 1, None)
            return (np.flatnonzero(counts.compute()) + least).astype(array.dtype)
    values = np.unique(array.compute())
    return values[values == values]


def convert_to_memory(array: Any) -> Any:
    return array.compute() if isinstance(array, LazyArray) else array


@register_function(np.histogram_bin_edges)
def find_edges(array: Any, bins: Any = 10, range: Any = None, weights: Any = None) -> Any:
    """Without edges or `range`, that of `array` is computed at once."""
    if isinstance(bins, str):
        refuse_operation(f"A histogram with bins={bins!r}", "Pass a number or the edges. ")
    sample = np.zeros(0, array.dtype)
    if np.ndim(bins) == 0 and range is None and array.size > 0:
        sample = convert_to_memory(np.stack([array.min(), array.max()]))
    return np.histogram_bin_edges(sample, bins, range)


def find_histogram_bins(array: Any, edges: Any) -> Any:
    """The last bin includes its upper edge."""
    entries = np.array(edges, FLOAT64)
    indexes = np.searchsorted(entries, array, "right") - 1
    return np.where(array == entries[-1], len(entries) - 2, indexes)


@register_function(np.histogram)
def compute_histogram(
    a: Any, bins: Any = 10, range: Any = None, density: Any = None, weights: Any = None
) -> tuple[Any, Any]:
    edges = find_edges(a, bins, range)
    counts: Any = sum_by_label(find_histogram_bins(a, edges), len(edges) - 1, weights)
    if weights is not None and weights.dtype.kind == "f" and np.ndim(bins) > 0:
        # With edges, NumPy subtracts cumulative sums, so a bin is NaN after an infinity or NaN.
        first_sum: Any = np.sum(np.where(a < edges[0], weights, 0), dtype=FLOAT64)
        earlier_sums = np.cumsum(np.concatenate([first_sum[None], counts[:-1]]))
        counts = choose_elements(np.isfinite(earlier_sums), counts, np.nan)
    counts = counts if weights is None else counts.astype(weights.dtype)
    return counts / np.diff(edges).astype(float) / counts.sum() if density else counts, edges


@register_function(np.histogram2d)
def compute_joint_histogram(
    x: Any, y: Any, bins: Any = 10, range: Any = None, density: Any = None, weights: Any = None
) -> tuple[Any, Any, Any]:
    if np.isscalar(bins) or len(bins) != 2:
        bins = [bins, bins]
    limits = [None, None] if range is None else range
    # NumPy computes edges from the values in their common dtype, and from a range in `float64`.
    dtype = np.result_type(x.dtype, y.dtype)
    arrays = [
        array.astype(dtype if dtype.kind == "f" and limit is None else FLOAT64)
        for array, limit in zip((x, y), limits, strict=True)
    ]
    edges = list(map(find_edges, arrays, bins, limits))
    shape = [len(item) - 1 for item in edges]
    labels = combine_labels(list(map(find_histogram_bins, arrays, edges)), shape)
    counts: Any = sum_by_label(labels, shape[0] * shape[1], weights).reshape(shape).astype(FLOAT64)
    if density:
        counts = counts / np.outer(*map(np.diff, edges)) / counts.sum()
    return counts, edges[0], edges[1]


@register_function(np.interp)
def interpolate_table(x: Any, xp: Any, fp: Any, left: Any = None, right: Any = None) -> Any:
    positions, values = convert_table(xp, "interp"), convert_table(fp, "interp")
    if len(positions) != len(values) or not np.isfinite([positions, values]).all():
        refuse_operation("numpy.interp with points that are not pairs of finite numbers")
    x = x.astype(FLOAT64)
    with np.errstate(divide="ignore", invalid="ignore"):
        slopes = np.append(np.diff(values) / np.diff(positions), 0)
    indexes = np.maximum(search_entries(positions, x, "right") - 1, 0)
    distances = x - take_entries(positions, indexes)
    result = take_entries(slopes, indexes) * distances + take_entries(values, indexes)
    # NumPy gives the only point's value to NaN too.
    result = values[0] if len(values) == 1 else result
    result = choose_elements(x < positions[0], values[0] if left is None else left, result)
    return choose_elements(x > positions[-1], values[-1] if right is None else right, result)
