"""The QR and singular value decompositions of a matrix with one short axis.

Each batch of rows is factorized by itself, and then the stack of their triangular factors. The
batches depend only on the shape, so the results do not depend on the blocks.
"""

import math
from typing import Any

import numpy as np

from hashfold.arrays.array import LazyArray, refuse_operation, register_function
from hashfold.arrays.expressions.preconditions import Precondition
from hashfold.arrays.operations.functions import FLOAT64
from hashfold.arrays.operations.lines import reduce_lines, select_function
from hashfold.arrays.operations.tables import require_condition

BATCH_ELEMENTS = 1 << 19
MIN_ROWS_PER_COLUMN = 4
MAX_COLUMN_COUNT = 2048


def factorize_batches(batches: Any, factors: str, row_count: int) -> Any:
    column_count = batches.shape[2]
    reducer = select_function({"factorization": {"factors": factors, "column_count": column_count}})
    results = reduce_lines(batches, (1, 2), reducer, row_count * column_count, FLOAT64)
    return results.reshape(len(batches), row_count, column_count)


def factorize_tall(matrix: Any, factors: str) -> tuple[Any, Any]:
    """Returns Q and R, or for `svd` U and the rows that follow it."""
    row_count, column_count = matrix.shape
    max_length = max(BATCH_ELEMENTS // column_count, MIN_ROWS_PER_COLUMN * column_count)
    if factors == "svd" and row_count == column_count:
        rows = factorize_batches(matrix[None], "svd", 2 * column_count + 1)[0]
        return rows[:row_count], rows[row_count:]
    batch_count = math.ceil(row_count / max_length)
    batch_length = math.ceil(row_count / batch_count)
    padded = np.pad(matrix, [(0, batch_count * batch_length - row_count), (0, 0)])
    batches = padded.reshape(batch_count, batch_length, column_count)
    bases = factorize_batches(batches, "q", batch_length)
    triangles = factorize_batches(batches, "r", column_count)
    if factors == "qr" and batch_count == 1:
        return bases[0], triangles[0]
    rotations, rest = factorize_tall(triangles.reshape(-1, column_count), factors)
    return (bases @ rotations.reshape(triangles.shape)).reshape(padded.shape)[:row_count], rest


def check_matrix(matrix: LazyArray, operation: str) -> np.dtype[Any]:
    """Returns the dtype of the factors."""
    if matrix.ndim != 2 or not 0 < min(matrix.shape) <= MAX_COLUMN_COUNT:
        advice = f"It needs two axes, one of which has 1 to {MAX_COLUMN_COUNT} elements. "
        refuse_operation(f"{operation} of shape {matrix.shape}", advice)
    return matrix.dtype if matrix.dtype == np.float32 else FLOAT64


@register_function(np.linalg.qr)
def compute_qr(a: LazyArray, mode: str = "reduced") -> Any:
    dtype = check_matrix(a, "numpy.linalg.qr")
    if mode not in ("reduced", "r") or a.shape[0] < a.shape[1]:
        refuse_operation(f"numpy.linalg.qr of shape {a.shape} with mode={mode!r}")
    q, r = (item.astype(dtype) for item in factorize_tall(a, "qr"))
    return r if mode == "r" else (q, r)


@register_function(np.linalg.svd)
def compute_svd(a: Any, full_matrices: bool = False, compute_uv: bool = True) -> Any:
    """As with Dask, the default is the reduced decomposition. No row of V has a negative sum."""
    dtype = check_matrix(a, "numpy.linalg.svd")
    if full_matrices and compute_uv and a.shape[0] != a.shape[1]:
        refuse_operation("numpy.linalg.svd with full_matrices=True")
    is_wide = a.shape[0] < a.shape[1]
    u, rest = factorize_tall(a.T if is_wide else a, "svd")
    u, v = (rest[1:].T, u.T) if is_wide else (u, rest[1:])
    # The kernels return only NaN for a matrix that is not finite.
    values, signs = (
        require_condition(item, ~np.isnan(rest[0]), Precondition.FINITE_MATRIX)
        for item in (rest[0], np.where(v.sum(1) < 0, -1.0, 1.0))
    )
    factors = [item.astype(dtype) for item in (u * signs, values, v * signs[:, None])]
    return tuple(factors) if compute_uv else factors[1]
