"""Lazy versions of the functions that xarray's `interp` and `interpolate_na` apply to blocks."""

import itertools
from collections.abc import Hashable, Sequence
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray.core import missing
from xarray.core.variable import broadcast_variables

from hashfold.arrays.array import LazyArray, refuse_operation
from hashfold.arrays.operations.functions import FLOAT64
from hashfold.arrays.operations.lines import scan_lines


def interpolate_gaps(interpolator: Any, values: LazyArray, positions: Any, **options: Any) -> Any:
    if interpolator is not missing.NumpyInterpolator or options != {"method": "linear"}:
        refuse_operation(f"interpolate_na with {options}", "Only method='linear' is lazy. ")
    if values.dtype.kind != "f":
        return values
    return scan_lines(values, -1, "interpolate_gaps", values.dtype, positions)


def locate_points(
    grid: NDArray[Any], points: NDArray[Any], side: Any
) -> tuple[NDArray[np.intp], NDArray[np.intp], NDArray[np.float64]]:
    """The indexes of each point's two neighbors in `grid`, and its fraction of their distance."""
    order = np.argsort(grid, kind="stable")
    ranks = np.searchsorted(grid[order], points, side).clip(1, len(grid) - 1)
    lower, upper = order[np.maximum(ranks - 1, 0)], order[ranks]
    return lower, upper, (points - grid[lower]) / (grid[upper] - grid[lower])


def find_nearest_indexes(grid: NDArray[Any], points: NDArray[Any]) -> NDArray[np.intp]:
    """As SciPy does along one dimension, by midpoints that are rounded to the grid's dtype."""
    order = np.argsort(grid, kind="stable")
    halves = grid[order] / 2.0
    return order[np.searchsorted(halves[1:] + halves[:-1], points)]


@np.errstate(divide="ignore", invalid="ignore")
def interpolate_points(
    values: Any,
    *coordinates: Any,
    interp_func: Any,
    interp_kwargs: dict[str, Any],
    result_coord_core_dims: Sequence[Sequence[Hashable]],
) -> Any:
    """`coordinates` are those of the last axes of `values`, and then those of the points."""
    options = {"assume_sorted": True, "bounds_error": False, "fill_value": np.nan} | interp_kwargs
    method, fill_value = options["method"], options["fill_value"]
    if method not in ("linear", "nearest") or len(options) > 4 or np.ndim(fill_value) > 0:
        refuse_operation(
            f"interp with {interp_kwargs}", "The linear and nearest methods are lazy. "
        )
    count = len(coordinates) // 2
    pairs = list(zip(result_coord_core_dims, coordinates[count:], strict=True))
    if any(isinstance(item, LazyArray) or item.ndim != len(dims) for dims, item in pairs):
        refuse_operation("interp to lazy points, or to points that vary along another dimension")
    grids, targets = (
        [item.values.astype(FLOAT64) for item in variables]
        for variables in missing._floatize_x(
            [xr.Variable("grid", item) for item in coordinates[:count]],
            list(broadcast_variables(*itertools.starmap(xr.Variable, pairs))),
        )
    )
    extrapolates = fill_value == ("extrapolate" if count == 1 else None)
    is_outside = np.zeros(targets[0].shape, bool)
    # SciPy passes only such a line to `numpy.interp`, which ignores the neighbors of a grid point.
    is_plain_line = values.ndim == 1 and values.dtype.name != "float32" and not extrapolates
    choices: list[list[tuple[Any, Any]]] = []
    for grid, points in zip(grids, targets, strict=True):
        is_outside |= (points < grid.min()) | (points > grid.max())
        lower, upper, fraction = locate_points(grid, points, "left" if count == 1 else "right")
        if count > 1:
            fraction = np.where(lower == upper, 0.0, fraction)
        if count == 1 and method == "nearest":
            labels = coordinates[0] if coordinates[0].dtype.kind == "f" else grid
            choices.append([(find_nearest_indexes(labels, points), 1)])
            continue
        if method == "nearest":
            choices.append([(np.where(fraction <= 0.5, lower, upper), 1)])
            continue
        if is_plain_line:
            is_lower, is_upper = points == grid[lower], points == grid[upper]
            lower, upper = np.where(is_upper, upper, lower), np.where(is_lower, lower, upper)
            fraction = np.where(is_lower | is_upper, 0.5, fraction)
        choices.append([(lower, 1 - fraction), (upper, fraction)])
    if options["bounds_error"] and is_outside.any():
        raise ValueError(f"bounds_error=True, but {is_outside.sum()} points are outside the grid")

    keeps_dtype = method == "nearest" and values.dtype.kind == "f"
    result: Any = 0
    for corner in itertools.product(*choices):
        term = values[(..., *(indexes for indexes, _ in corner))]
        term = term if keeps_dtype else term.astype(FLOAT64)
        for _, weight in corner:
            term = term * weight
        result = result + term
    if is_outside.any() and not extrapolates:
        result = np.where(is_outside, np.nan if fill_value is None else float(fill_value), result)
    is_undefined = np.isnan(targets).any(axis=0)
    return np.where(is_undefined, np.nan, result) if is_undefined.any() else result
