"""Lazy equivalents of the functions that xarray and xclim pass to `apply_ufunc`.

The originals use Numba or private code of the client's library versions, which the runtime lacks.
"""

import functools
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import pandas as pd
from numpy.typing import NDArray

from hashfold.arrays.array import LazyArray, convert_to_lazy
from hashfold.arrays.operations.functions import FLOAT64
from hashfold.arrays.operations.interpolation import interpolate_gaps, interpolate_points
from hashfold.arrays.operations.lines import reduce_lines, scan_lines, select_function
from hashfold.arrays.operations.reductions import reduce_quantiles
from hashfold.arrays.operations.tables import find_intervals, find_labels
from hashfold.arrays.planning.programs import format_number


def compute_weighted_quantiles(
    core_count: int, values: Any, weights: Any, q: NDArray[Any], skipna: bool | None
) -> LazyArray:
    options = {"probabilities": list(map(format_number, q)), "skips_nan": bool(skipna)}
    reducer = select_function({"weighted_quantiles": options})
    axes = range(values.ndim - core_count, values.ndim)
    return reduce_lines(convert_to_lazy(values), axes, reducer, len(q), FLOAT64, weights)


def compute_percentiles(
    values: LazyArray,
    percentiles: Sequence[float] | None = None,
    alpha: float = 1.0,
    beta: float = 1.0,
    copy: bool = True,
) -> LazyArray:
    probabilities = np.divide([50] if percentiles is None else percentiles, 100)
    return reduce_quantiles(values, [values.ndim - 1], probabilities, (alpha, beta))


def count_run_lengths(values: Any, index: str, one: Any = 1) -> Any:
    if index == "first":
        return count_run_lengths(values[..., ::-1], "last")[..., ::-1]
    return scan_lines(values, -1, "run_lengths", values.dtype)


def list_long_runs(is_set: Any, window: int) -> Any:
    """The length of each run of at least `window` ones at its end, and NaN elsewhere."""
    lengths = count_run_lengths(np.where(is_set > 0, np.float32(1), 0), "last")
    widths = [(0, 0)] * (is_set.ndim - 1) + [(0, 1)]
    is_end = np.pad(lengths[..., 1:], widths) == 0
    return np.where(is_end & (lengths >= window), lengths.astype(FLOAT64), np.nan)


def summarize_runs(is_set: Any, statistic: str, window: int) -> Any:
    runs = list_long_runs(is_set, window)
    if statistic == "count":
        return np.sum(~np.isnan(runs), axis=-1, dtype=FLOAT64)
    if statistic[0] == "q" and statistic[1:].isdigit():
        summary = np.nanquantile(runs, float(f"0.{statistic[1:]}"), axis=-1)
    else:
        summary = getattr(np, f"nan{statistic}")(runs, axis=-1)
    # Without a long run, xclim gives NaN for a line with a missing value, and otherwise 0.
    is_float = is_set.dtype.kind == "f"
    default = np.where(np.isnan(is_set).any(axis=-1), np.nan, 0.0) if is_float else 0.0
    return np.where(np.isnan(summary), default, summary)


def sum_runs(is_set: Any, window: int) -> Any:
    return np.nansum(list_long_runs(is_set, window), axis=-1).astype(np.int64)


def find_bins(grouper: Any, values: Any) -> Any:
    """As `pandas.cut` with the options of xarray's `BinGrouper`."""
    if isinstance(grouper.bins, pd.IntervalIndex):
        return find_intervals(values, grouper.bins)
    edges = np.unique(grouper.bins)
    closed = "right" if grouper.right else "left"
    codes = find_intervals(values, pd.IntervalIndex.from_breaks(edges, closed))
    return np.where(values == np.float64(edges[0]), 0, codes) if grouper.include_lowest else codes


def find_substitute(call: functools.partial[Any], core_count: int) -> Callable[..., Any] | None:
    """`core_count` is the number of core dimensions of the first argument."""
    function: Any = call.func
    package = (getattr(function, "__module__", None) or "").partition(".")[0]
    name = getattr(function, "__name__", "")
    # SciPy's other methods of interpolation run as Python functions.
    if name == "_interpnd" and package == "xarray":
        if call.keywords["interp_kwargs"].get("method") not in ("linear", "nearest"):
            return None
    elif name == "func_interpolate_na" and call.keywords != {"method": "linear"}:
        return None
    substitutes: dict[tuple[str, str], Callable[..., Any]] = {
        ("xarray", "_factorize_given_labels"): find_labels,
        ("xarray", "_pandas_cut_wrapper"): lambda values: find_bins(function.__self__, values),
        ("xarray", "_interpnd"): interpolate_points,
        ("xarray", "_weighted_quantile_1d"): lambda *arrays, **options: compute_weighted_quantiles(
            core_count, *arrays, **options
        ),
        ("xarray", "func_interpolate_na"): interpolate_gaps,
        ("xclim", "_cumsum_reset_np"): count_run_lengths,
        ("xclim", "calc_perc"): compute_percentiles,
        ("xclim", "statistics_run_1d"): summarize_runs,
        ("xclim", "windowed_run_count_1d"): sum_runs,
    }
    return substitutes.get((package, name))
