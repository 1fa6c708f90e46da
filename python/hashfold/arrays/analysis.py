"""Trends and regridding, which xarray's own methods cannot keep lazy."""

from collections.abc import Hashable, Mapping, Sequence
from typing import Any

import numpy as np
import scipy.sparse
import xarray as xr
from numpy.typing import ArrayLike, NDArray

from hashfold.arrays.array import refuse_operation, register_function
from hashfold.errors import InvalidInputError


def fit_line(positions: NDArray[np.float64], values: Any) -> tuple[Any, Any]:
    """The least-squares slope and the value at `positions[0]`, along axis 0, skipping NaN.

    It uses five sums of terms that appending does not change, so it reads the data once and is
    incremental.
    """
    offsets = (positions - positions[0]).reshape(-1, *[1] * (values.ndim - 1))
    is_valid = ~np.isnan(values)
    x, y = np.where(is_valid, offsets, 0.0), np.where(is_valid, values.astype(np.float64), 0.0)
    count, x_sum, y_sum, xx_sum, xy_sum = (
        term.sum(axis=0) for term in (is_valid, x, y, x * x, x * y)
    )
    with np.errstate(divide="ignore", invalid="ignore"):
        slope = np.where(
            count > 1, (xy_sum - x_sum * y_sum / count) / (xx_sum - x_sum * x_sum / count), np.nan
        )
        return slope, (y_sum - slope * x_sum) / count


def fit_trend(array: xr.DataArray, dim: Hashable) -> xr.Dataset:
    """Fits a straight line along `dim` by least squares, skipping missing values.

    `slope` is per day for a time coordinate, and otherwise per unit of the coordinate. `intercept`
    is the line's value at the first coordinate. Both are NaN with fewer than two values.
    """
    coordinate = array[dim].to_numpy()
    positions = coordinate - coordinate[0] if coordinate.dtype.kind in "MmO" else coordinate
    if positions.dtype.kind == "O":
        positions = positions.astype("timedelta64[us]")
    if positions.dtype.kind == "m":
        positions = positions / np.timedelta64(1, "D")
    slope, intercept = fit_line(positions.astype(np.float64), array.transpose(dim, ...).data)
    dims = [name for name in array.dims if name != dim]
    coordinates = {name: item for name, item in array.coords.items() if dim not in item.dims}
    return xr.Dataset({"slope": (dims, slope), "intercept": (dims, intercept)}, coordinates)


@register_function(np.linalg.lstsq)
def solve_least_squares(matrix: Any, values: Any, rcond: Any = None) -> tuple[Any, Any, int, None]:
    """The case that `polyfit(deg=1)` needs: a column of positions, and a constant column."""
    if not isinstance(matrix, np.ndarray) or matrix.shape[1] != 2 or np.ptp(matrix[:, 1]) != 0:
        refuse_operation("A fit other than an unweighted straight line")
    slope, first_value = fit_line(matrix[:, 0], values)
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
