"""Implements flox's `groupby_reduce`, and so its `xarray_reduce`, for lazy arrays."""

import math
from types import ModuleType
from typing import Any

import numpy as np
import pandas as pd
from numpy.lib.array_utils import normalize_axis_tuple
from xarray.core import dtypes

from hashfold.arrays.array import LazyArray, refuse_operation
from hashfold.arrays.compat.import_hooks import hook_on_import
from hashfold.arrays.compat.xarray_hooks import Original, install_hook
from hashfold.arrays.operations.groups import STATISTICS, GroupedArray, combine_labels
from hashfold.arrays.operations.tables import find_intervals, find_labels

# These only choose how flox computes.
IGNORED_OPTIONS = {"engine", "method", "reindex"}


def factorize_labels(labels: Any, expected: Any, is_bin: bool, sort: bool) -> tuple[Any, pd.Index]:
    """Returns the index of each label among the groups, and the groups."""
    if expected is None:
        if isinstance(labels, LazyArray):
            refuse_operation("Grouping by a lazy array without expected_groups")
        codes, groups = pd.factorize(labels.ravel(), sort=sort)
        return codes.reshape(labels.shape), pd.Index(groups)
    groups = pd.Index(expected)
    if is_bin and not isinstance(groups, pd.IntervalIndex):
        groups = pd.IntervalIndex.from_breaks(expected)
    groups = groups.sort_values() if sort else groups
    if isinstance(groups, pd.IntervalIndex):
        return find_intervals(labels, groups), groups
    if not isinstance(labels, LazyArray):
        return groups.get_indexer(labels.ravel()).reshape(labels.shape), groups
    is_identity = labels.dtype.kind in "iu" and groups.equals(pd.RangeIndex(len(groups)))
    return labels.astype(np.int64) if is_identity else find_labels(labels, groups), groups


def reduce_groups(original: Original, array: Any, *by: Any, func: Any, **options: Any) -> Any:
    if not any(isinstance(item, LazyArray) for item in (array, *by)):
        return original(array, *by, func=func, **options)
    return reduce_lazy_groups(
        original,
        array,
        [item if isinstance(item, LazyArray) else np.asarray(item) for item in by],
        func,
        **{name: value for name, value in options.items() if name not in IGNORED_OPTIONS},
    )


def reduce_lazy_groups(
    original: Original,
    array: Any,
    by: list[Any],
    func: Any,
    *,
    expected_groups: Any = None,
    sort: bool = True,
    isbin: Any = False,
    axis: Any = None,
    fill_value: Any = None,
    dtype: Any = None,
    min_count: int | None = None,
    finalize_kwargs: dict[str, Any] | None = None,
) -> tuple[Any, ...]:
    name = str(func).removeprefix("nan")
    if name not in STATISTICS:
        refuse_operation(f"flox with func={func!r}", f"The functions are {STATISTICS}. ")
    has_expected_groups = expected_groups is not None
    if not isinstance(expected_groups, tuple):
        expected_groups = (expected_groups,) * len(by)
    are_bins = np.broadcast_to(isbin, len(by))
    arguments = zip(by, expected_groups, are_bins, strict=True)
    codes, indexes = zip(*(factorize_labels(*item, sort) for item in arguments), strict=True)
    counts = list(map(len, indexes))
    labels = combine_labels(codes, counts)
    axes = normalize_axis_tuple(range(-labels.ndim, 0) if axis is None else axis, array.ndim)
    if min_count is None:
        is_filled = fill_value is not None and has_expected_groups
        min_count = int(len(axes) < labels.ndim or is_filled)
    # For xarray's `groupby`, only a group without elements is missing, even among those of NaN.
    fills_empty_groups = (finalize_kwargs or {}).get("fills_empty_groups") and (
        name in ("all", "any", "count") or (name == "sum" and min_count == 0)
    )
    min_count = 1 if fills_empty_groups else min_count
    if min_count > 0 and func == "nansum" and fill_value is None:
        fill_value = np.nan
    sample_options = {"fill_value": fill_value, "dtype": dtype, "min_count": min_count}
    if name in ("all", "any"):
        # The engine would refuse a fill value such as NaN, which flox accepts for Dask's arrays.
        sample = np.ones(1, bool if fill_value in (None, False, True) else np.float64)
    else:
        sample, _ = original(
            np.ones(1, array.dtype), [0], func=func, engine="numpy", **sample_options
        )

    array = np.broadcast_to(array, np.broadcast_shapes(array.shape, labels.shape))
    groups = GroupedArray(array, labels, math.prod(counts), axes)
    ddof = (finalize_kwargs or {}).get("ddof", 0)
    is_exact = name in ("sum", "mean") and sample.dtype.kind == "f"
    result: Any = groups.compute_statistic(
        name, name != func, sample.dtype if is_exact else np.float64, ddof
    )
    # Without a fill value, an extremum of no integers fails its step.
    if fill_value is not None and min_count > 0:
        fill_value = np.nan if repr(fill_value) == repr(dtypes.NA) else fill_value
        if fills_empty_groups:
            groups = GroupedArray(np.ones_like(array, bool), labels, math.prod(counts), axes)
        is_short = groups.compute_statistic("count", True, np.float64) < min_count
        result = np.where(is_short, fill_value, result)
    elif fill_value is not None and not isinstance(labels, LazyArray):
        is_present = np.isin(np.arange(len(result)), labels)
        result = np.where(is_present.reshape(-1, *[1] * (result.ndim - 1)), result, fill_value)
    result = np.moveaxis(result.astype(sample.dtype), 0, -1)
    names = (item if isinstance(item, pd.RangeIndex) else item.to_numpy() for item in indexes)
    return result.reshape(*result.shape[:-1], *counts), *names


def hook_module(module: ModuleType) -> None:
    if not hasattr(vars(module)["groupby_reduce"], "__wrapped__"):
        install_hook("groupby_reduce", module)(reduce_groups)


for _name in ("flox.core", "flox", "flox.xarray"):
    hook_on_import(_name, hook_module)
