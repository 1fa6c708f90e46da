"""The least-squares fits of xarray's `polyfit`, for any degree and with missing values."""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from hashfold.arrays.array import LazyArray, refuse_operation
from hashfold.arrays.expressions.views import orient_key
from hashfold.arrays.operations.analysis import fit_line
from hashfold.arrays.operations.functions import FLOAT64

# Relative to its length, less of a column than this is the rounding error of a dependent one.
MIN_INDEPENDENT_PART = 1e-13


def factor_columns(matrix: NDArray[Any]) -> tuple[list[NDArray[Any]], NDArray[np.float64]]:
    """The columns of Q, and R. Unlike LAPACK, this gives every machine the same bytes to hash."""
    basis: list[NDArray[Any]] = []
    triangle = np.zeros((matrix.shape[1],) * 2)
    for index, column in enumerate(matrix.T):
        length = math.sqrt(math.fsum(column * column))
        # A second pass of Gram-Schmidt restores the orthogonality that cancellation took.
        for row, vector in [*enumerate(basis)] * 2:
            projection = math.fsum(vector * column)
            triangle[row, index] += projection
            column = column - projection * vector
        triangle[index, index] = math.sqrt(math.fsum(column * column))
        if not triangle[index, index] > length * MIN_INDEPENDENT_PART:
            refuse_operation(
                f"A fit of degree {matrix.shape[1] - 1} that its coordinate does not determine",
                "Lower the degree, or center the coordinate. ",
            )
        basis.append(column / triangle[index, index])
    return basis, triangle


def substitute_backward(triangle: Any, right_sides: list[Any]) -> list[Any]:
    solution = list(right_sides)
    for row in reversed(range(len(solution))):
        known = sum(
            triangle[row][index] * solution[index] for index in range(row + 1, len(solution))
        )
        solution[row] = (solution[row] - known) / triangle[row][row]
    return solution


def solve_by_projections(basis: list[NDArray[Any]], samples: Any, is_valid: Any) -> list[Any]:
    """Modified Gram-Schmidt over each cell's valid positions, which may be a small part of all."""
    columns: list[Any] = [*(np.where(is_valid, vector, 0.0) for vector in basis), samples]
    squared_lengths = [(column * column).sum(axis=0) for column in columns[:-1]]
    triangle = []
    for row, original in enumerate(squared_lengths):
        pivot = (columns[row] * columns[row]).sum(axis=0) if row else original
        pivot = np.where(pivot > original * MIN_INDEPENDENT_PART**2, pivot, np.nan)
        factors: dict[int, Any] = {row: 1.0}
        for index in range(row + 1, len(columns)):
            factors[index] = (columns[row] * columns[index]).sum(axis=0) / pivot
            columns[index] = columns[index] - factors[index] * columns[row]
        triangle.append(factors)
    return substitute_backward(triangle, [factors[len(basis)] for factors in triangle])


def check_rank(matrix: NDArray[Any], rcond: float | None) -> None:
    """NumPy would return the solution of least norm among those of a truncated matrix."""
    if rcond is not None and rcond > len(matrix) * np.finfo(float).eps:
        singular_values = np.linalg.svd(matrix, compute_uv=False)
        if singular_values[-1] <= rcond * singular_values[0]:
            refuse_operation(f"A fit that rcond={rcond} truncates")


def fit_polynomial(matrix: NDArray[Any], values: Any, is_valid: Any, skips_nan: bool) -> list[Any]:
    """Solves for each cell in a basis that is orthonormal over all positions."""
    columns, triangle = factor_columns(matrix)
    basis = [orient_key(column, 0, values.ndim) for column in columns]
    if not skips_nan:
        return substitute_backward(triangle, [(values * vector).sum(axis=0) for vector in basis])
    samples = np.where(is_valid, values, 0.0)
    return substitute_backward(triangle, solve_by_projections(basis, samples, is_valid))


def fit_coefficients(matrix: NDArray[Any], array: LazyArray, skips_nan: bool) -> tuple[Any, Any]:
    """The coefficients of the columns of `matrix` along axis 0, and the squared residuals' sum.

    Both are NaN where too few values determine them.
    """
    values: Any = array.astype(FLOAT64)
    is_valid, order = ~np.isnan(values), matrix.shape[1]
    count = is_valid.sum(axis=0)
    if order == 2 and np.ptp(matrix[:, 1]) == 0:
        slope, first_value = fit_line(matrix[:, 0] - matrix[0, 0], values)
        solution = [slope, (first_value - slope * matrix[0, 0]) / matrix[0, 1]]
    else:
        solution = fit_polynomial(matrix, values, is_valid, skips_nan)
    is_determined = count >= (order if skips_nan else len(matrix))
    solution = [np.where(is_determined, item, np.nan) for item in solution]
    terms = zip(matrix.T, solution, strict=True)
    errors = values - sum(orient_key(column, 0, values.ndim) * item for column, item in terms)
    residuals = np.where(is_valid, errors * errors, 0.0).sum(axis=0)
    return np.stack(solution), np.where(count > order, residuals, np.nan)
