"""Trends and regridding, which xarray's own methods cannot keep lazy."""

import datetime
from collections.abc import Hashable, Mapping, Sequence
from typing import Any, TypeAlias

import numpy as np
import pandas as pd
import scipy.sparse
import xarray as xr
from numpy.typing import ArrayLike, NDArray

from hashfold.arrays.array import (
    LazyArray,
    convert_to_lazy,
    is_masked_array,
    refuse_operation,
    register_function,
)
from hashfold.arrays.expressions.nodes import Elementwise
from hashfold.arrays.operations.functions import FLOAT64
from hashfold.arrays.operations.reductions import reduce_axes
from hashfold.arrays.times import subtract_times
from hashfold.errors import InvalidInputError

# A number with about 32 digits: its rounded value, and the error of that rounding.
Pair: TypeAlias = tuple[Any, Any]

MICROSECONDS_PER_DAY = 86_400_000_000
# Relative to the positions' squares, a smaller spread is the rounding error of equal positions.
MIN_RELATIVE_SPREAD = 2.0**-100


def multiply_exactly(left: Any, right: Any) -> Pair:
    operands = [convert_to_lazy(item).expression for item in (left, right)]
    return left * right, LazyArray(Elementwise("multiply_error", operands, FLOAT64))


def sum_exactly(terms: LazyArray, term_errors: LazyArray | None = None) -> Pair:
    error = reduce_axes(terms, (0,), "sum_error", FLOAT64)[0]
    return terms.sum(axis=0), error if term_errors is None else error + term_errors.sum(axis=0)


def subtract_products(a: Pair, b: Pair, c: Pair, d: Pair) -> Any:
    """`a * b - c * d`, which stays accurate when most of the digits cancel."""
    (left, left_error), (right, right_error) = (
        multiply_exactly(x[0], y[0]) for x, y in ((a, b), (c, d))
    )
    cross_terms = (a[0] * b[1] + a[1] * b[0]) - (c[0] * d[1] + c[1] * d[0])
    return (left - right) + (left_error - right_error) + cross_terms


def fit_by_exact_sums(is_valid: Any, x: Any, y: Any) -> tuple[Any, Any]:
    """Its terms do not depend on later samples, so it reads the data once and is incremental."""
    count = (is_valid.sum(axis=0).astype(np.float64), 0.0)
    x_sum, y_sum = sum_exactly(x), sum_exactly(y)
    xx_sum, xy_sum = (sum_exactly(*multiply_exactly(x, factor)) for factor in (x, y))
    spread = subtract_products(count, xx_sum, x_sum, x_sum)
    has_spread = spread > count[0] * xx_sum[0] * MIN_RELATIVE_SPREAD
    slope = np.where(has_spread, subtract_products(count, xy_sum, x_sum, y_sum) / spread, np.nan)
    return slope, (y_sum[0] - slope * x_sum[0]) / count[0]


def fit_by_rounded_sums(is_valid: Any, x: Any, y: Any) -> tuple[Any, Any]:
    """Accurate only if the means of `x` and `y` are small against their spreads."""
    count, x_sum, y_sum, xx_sum, xy_sum = (
        term.sum(axis=0) for term in (is_valid, x, y, x * x, x * y)
    )
    slope = np.where(
        count > 1, (xy_sum - x_sum * y_sum / count) / (xx_sum - x_sum * x_sum / count), np.nan
    )
    return slope, (y_sum - slope * x_sum) / count


@np.errstate(divide="ignore", invalid="ignore")
def fit_line(offsets: NDArray[np.float64], values: Any) -> tuple[Any, Any]:
    """The least-squares slope and the value at offset 0, along axis 0, skipping NaN."""
    offsets = offsets.reshape(-1, *[1] * (values.ndim - 1))
    is_valid = ~np.isnan(values)
    if np.isnan(offsets).any():
        is_valid = is_valid & ~np.isnan(offsets)
    x, y = np.where(is_valid, offsets, 0.0), np.where(is_valid, values.astype(np.float64), 0.0)
    if isinstance(values, LazyArray):
        return fit_by_exact_sums(is_valid, x, y)
    x_mean, y_mean = (term.sum(axis=0) / is_valid.sum(axis=0) for term in (x, y))
    deviations = (np.where(is_valid, term, 0.0) for term in (x - x_mean, y - y_mean))
    slope, intercept = fit_by_rounded_sums(is_valid, *deviations)
    return slope, y_mean + intercept - slope * x_mean


def compute_offsets(coordinate: NDArray[Any]) -> tuple[NDArray[np.float64], int]:
    """Returns the distances from the first label, and how many of their units a slope is per."""
    labels = coordinate[~pd.isnull(coordinate)]
    if labels.size == 0:
        return np.full(coordinate.shape, np.nan), 1
    if coordinate.dtype.kind in "iu":
        coordinate, labels = coordinate.astype(object), labels.astype(object)
    elif coordinate.dtype.kind in "biuf":
        coordinate, labels = coordinate.astype(np.float64), labels.astype(np.float64)
    if coordinate.dtype.kind in "Mm" or isinstance(labels[0] - labels[0], datetime.timedelta):
        # Unlike fractions of a day, whole microseconds are exact.
        return subtract_times(coordinate, labels[:1]), MICROSECONDS_PER_DAY
    return (coordinate - labels[0]).astype(np.float64), 1


def fit_trend(array: xr.DataArray, dim: Hashable) -> xr.Dataset:
    """Fits a straight line along `dim` by least squares, skipping missing values.

    `slope` is per day for a time coordinate, and otherwise per unit of the coordinate. `intercept`
    is the line's value at the first coordinate. Both are NaN with fewer than two values.
    """
    offsets, unit_count = compute_offsets(array[dim].to_numpy())
    slope, intercept = fit_line(offsets, array.transpose(dim, ...).data)
    slope = slope if unit_count == 1 else slope * unit_count
    dims = [name for name in array.dims if name != dim]
    coordinates = {name: item for name, item in array.coords.items() if dim not in item.dims}
    return xr.Dataset({"slope": (dims, slope), "intercept": (dims, intercept)}, coordinates)


@register_function(np.linalg.lstsq)
def solve_least_squares(matrix: Any, values: Any, rcond: Any = None) -> tuple[Any, Any, int, None]:
    """`matrix` must have the two columns of a straight line."""
    if not isinstance(matrix, np.ndarray) or matrix.shape[1] != 2 or np.ptp(matrix[:, 1]) != 0:
        refuse_operation("A fit other than an unweighted straight line")
    slope, first_value = fit_line(matrix[:, 0] - matrix[0, 0], values)
    coefficients = np.stack([slope, (first_value - slope * matrix[0, 0]) / matrix[0, 1]])
    coefficients = np.where(np.isnan(values).any(axis=0), np.nan, coefficients)
    errors = values - np.einsum("ij,j...->i...", matrix, coefficients)
    residuals = (errors * errors).sum(axis=0)
    return coefficients, residuals.reshape(-1), 2, None


def regrid_array(
    array: xr.DataArray,
    weights: Any,
    source_dims: Sequence[Hashable],
    target_coords: Mapping[Any, ArrayLike],
    *,
    skipna: bool = False,
) -> xr.DataArray:
    """Multiplies each field by `weights`, a SciPy sparse matrix or a dense one.

    Its columns are the cells of `source_dims`, and its rows those of `target_coords`, both in C
    order. A missing source value makes its targets missing, unless `skipna` renormalizes the other
    weights. A target without weights is NaN. The result is `float64`.
    """
    weights = weights.filled(0) if is_masked_array(weights) else weights
    matrix = scipy.sparse.csr_array(weights, dtype=np.float64, copy=True)
    matrix.eliminate_zeros()
    source_shape = [array.sizes[dim] for dim in source_dims]
    coordinates = {dim: np.asarray(values) for dim, values in target_coords.items()}
    target_shape = [len(values) for values in coordinates.values()]
    expected_shape = (int(np.prod(target_shape)), int(np.prod(source_shape)))
    if matrix.shape != expected_shape or matrix.nnz == 0:
        raise InvalidInputError(
            f"weights has shape {matrix.shape} and {matrix.nnz} entries, not shape {expected_shape}"
        )

    # Every row is padded to the longest one's length by repeating an entry with weight 0.
    row_lengths = np.diff(matrix.indptr)[:, None]
    slots = np.arange(row_lengths.max())
    is_entry = slots < row_lengths
    entries = np.minimum(matrix.indptr[:-1, None] + slots * is_entry, matrix.nnz - 1)
    factors = np.where(is_entry, matrix.data[entries], 0.0)
    other_dims = [dim for dim in array.dims if dim not in source_dims]
    cells = np.unravel_index(matrix.indices[entries], source_shape)
    values = array.transpose(*other_dims, *source_dims).data[(..., *cells)]

    is_used = is_entry & ~np.isnan(values) if skipna else is_entry
    result = np.where(is_used, values * factors, 0.0).sum(axis=-1)
    if skipna:
        with np.errstate(divide="ignore", invalid="ignore"):
            result = result * factors.sum(axis=-1) / np.where(is_used, factors, 0.0).sum(axis=-1)
    result = np.where(is_entry[:, 0], result, np.nan).reshape(*result.shape[:-1], *target_shape)
    kept = {name: item for name, item in array.coords.items() if set(item.dims) <= set(other_dims)}
    return xr.DataArray(
        result, kept | coordinates, [*other_dims, *coordinates], array.name, array.attrs
    )
