"""Sums of products, such as `einsum` and `tensordot`. A sparse factor costs only its entries."""

import functools
import math
import operator
import string
from collections.abc import Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.lib.array_utils import normalize_axis_tuple
from numpy.typing import NDArray

from hashfold.arrays.array import LazyArray, convert_to_lazy, refuse_operation, register_function
from hashfold.arrays.expressions import views
from hashfold.arrays.expressions.blocks import Index
from hashfold.arrays.expressions.nodes import Constant
from hashfold.arrays.operations.functions import FLOAT64, check_exactness, choose_elements
from hashfold.arrays.operations.groups import GroupedArray
from hashfold.arrays.operations.reductions import reduce_axes

Label: TypeAlias = str | int

# A term of a grouped sum costs about as much as this many terms of a dense one.
SPARSE_TERM_COST = 4
# Reading a scattered element costs about as much as this many consecutive ones.
GATHER_COST = 4


class SparseMatrix(NamedTuple):
    """Entry `i` adds `values[i]` times the cell `columns[i]` to the result `rows[i]`."""

    rows: Index
    columns: Index
    values: NDArray[Any]
    row_count: int


def is_sparse(value: Any) -> bool:
    """Whether it is an array of `scipy.sparse` or of the package `sparse`."""
    return hasattr(value, "asformat")


def arrange_terms(
    array: LazyArray, cell_ndim: int, matrix: SparseMatrix
) -> tuple[LazyArray, Index, NDArray[Any]]:
    """Returns the elements, their rows and their factors. The last two lack the leading axes."""
    cell_shape = array.shape[array.ndim - cell_ndim :]
    cell_count = math.prod(cell_shape)
    order = np.argsort(matrix.columns, kind="stable")
    rows, columns, values = matrix.rows[order], matrix.columns[order], matrix.values[order]
    layers = np.arange(len(columns)) - np.searchsorted(columns, columns)
    layer_count = int(layers.max(initial=0)) + 1
    if layer_count * cell_count > GATHER_COST * len(columns):
        return array[(..., *np.unravel_index(columns, cell_shape))], rows, values
    # Each layer holds at most one entry for each cell, so the cells are read in their order.
    labels = np.full((layer_count, cell_count), -1)
    factors = np.zeros(labels.shape, values.dtype)
    labels[layers, columns], factors[layers, columns] = rows, values
    shape = (layer_count, *cell_shape)
    elements = np.broadcast_to(
        np.expand_dims(array, array.ndim - cell_ndim), array.shape[: -cell_ndim or None] + shape
    )
    return convert_to_lazy(elements), labels.reshape(shape), factors.reshape(shape)


def multiply_sparse(
    array: LazyArray, cell_ndim: int, matrix: SparseMatrix, dtype: Any, has_zeros: bool
) -> LazyArray:
    """Replaces the last `cell_ndim` axes by a first one for the rows.

    With `has_zeros`, an absent entry is a zero, whose product with NaN or infinity is NaN.
    """
    elements, labels, factors = arrange_terms(array, cell_ndim, matrix)
    axes = range(elements.ndim - labels.ndim, elements.ndim)

    def sum_terms(terms: Any, dtype: Any) -> Any:
        groups = GroupedArray(terms, labels, matrix.row_count, axes)
        return groups.compute_statistic("sum", False, dtype)

    products = elements.astype(FLOAT64) * factors.astype(FLOAT64)
    result = sum_terms(products, dtype)
    if has_zeros and array.dtype.kind == "f":
        # As a group, this sum shares the steps of the others if the elements are not gathered.
        is_covered = labels.ndim > 1 and len(labels) == 1 and (labels >= 0).all()
        counts = sum_terms(~np.isfinite(elements), FLOAT64)
        cell_axes = tuple(range(-cell_ndim, 0))
        total = counts.sum(0) if is_covered else np.sum(~np.isfinite(array), cell_axes)
        result = choose_elements(total > counts, np.nan, result)
    return convert_to_lazy(result)


def convert_to_matrix(
    factor: Any, row_axes: list[int], cell_axes: list[int]
) -> SparseMatrix | None:
    """`None` if `factor` is lazy, or is dense and has few zeros."""
    row_count = math.prod(factor.shape[axis] for axis in row_axes)
    if is_sparse(factor):
        if getattr(factor, "fill_value", 0) != 0:
            refuse_operation(f"A sparse factor with fill_value={factor.fill_value}")
        factor = factor.asformat("coo")
        coordinates, values = factor.coords, factor.data
    elif isinstance(factor, LazyArray) or row_count < SPARSE_TERM_COST:
        return None
    else:
        is_entry = factor != 0
        if np.count_nonzero(is_entry) * SPARSE_TERM_COST > factor.size:
            return None
        coordinates = np.unravel_index(np.flatnonzero(is_entry), factor.shape)
        values = factor[coordinates]
    rows, columns = (
        np.ravel_multi_index([coordinates[i] for i in axes], [factor.shape[i] for i in axes])
        if axes
        else np.zeros(len(values), np.intp)
        for axes in (row_axes, cell_axes)
    )
    return SparseMatrix(np.asarray(rows), np.asarray(columns), values, row_count)


def contract_sparse(
    array: Any, factor: Any, labels: Sequence[list[Label]], kept: list[Label]
) -> LazyArray | None:
    """`None` unless `factor` is a sparse matrix from some axes of `array` to new ones."""
    array_labels, factor_labels = labels
    if isinstance(factor, LazyArray) and isinstance(factor.expression, Constant):
        factor = np.broadcast_to(factor.expression.values, factor.shape)
    cells = [label for label in array_labels if label in factor_labels]
    others = [label for label in array_labels if label not in cells]
    rows = [label for label in factor_labels if label not in cells]
    if not (isinstance(array, LazyArray) and cells and array.size and {*rows, *others} == {*kept}):
        return None
    dtype = np.result_type(array.dtype, factor.dtype)
    cell_axes, row_axes = (list(map(factor_labels.index, item)) for item in (cells, rows))
    array = array.transpose(list(map(array_labels.index, others + cells)))
    if dtype.kind != "f" or array.shape[len(others) :] != tuple(factor.shape[i] for i in cell_axes):
        return None
    if (matrix := convert_to_matrix(factor, row_axes, cell_axes)) is None:
        return None
    result = multiply_sparse(array, len(cells), matrix, dtype, not is_sparse(factor))
    result = result.reshape([*(factor.shape[axis] for axis in row_axes), *result.shape[1:]])
    return result.transpose(list(map((rows + others).index, kept)))


def contract_labels(operands: Sequence[Any], labels: list[list[Label]], kept: list[Label]) -> Any:
    """No label is twice in an operand."""
    operands = [item if hasattr(item, "ndim") else np.asarray(item) for item in operands]
    for step in (1, -1) if len(operands) == 2 else ():
        array, factor = operands[::step]
        if (result := contract_sparse(array, factor, labels[::step], kept)) is not None:
            return result
    if any(is_sparse(item) for item in operands):
        refuse_operation("This product with a sparse array", "Use one factor of floats. ")
    arrays = list(map(convert_to_lazy, operands))
    order = list(dict.fromkeys([*kept, *(label for item in labels for label in item)]))
    factors = []
    for array, array_labels in zip(arrays, labels, strict=True):
        lengths = dict(zip(array_labels, array.shape, strict=True))
        targets = [order.index(label) for label in array_labels]
        view = views.map_axes(array.expression, targets, [lengths.get(label, 1) for label in order])
        factors.append(LazyArray(view).astype(FLOAT64))
    dtype = np.result_type(*arrays)
    if dtype.kind in "iu":
        check_exactness("einsum", [array.expression for array in arrays])
    product = functools.reduce(operator.mul, factors)
    if dtype.name in ("int32", "int64", "uint32", "uint64"):
        # The cast fails if a product was rounded, which a sum that cancels would hide.
        product = product.astype(np.int64)
    axes = tuple(range(len(kept), len(order)))
    return np.squeeze(reduce_axes(product, axes, {"sum": {"skips_nan": False}}, dtype), axes)


@register_function(np.einsum)
def contract_arrays(subscripts: str, *operands: Any, optimize: Any = False) -> Any:
    inputs, arrow, output = subscripts.replace(" ", "").partition("->")
    if not arrow:
        letters = sorted(letter for letter in string.ascii_letters if inputs.count(letter) == 1)
        output = "..." + "".join(letters)

    def list_labels(term: str, ellipsis_length: int) -> list[Label]:
        head, ellipsis, tail = term.partition("...")
        return [*head, *range(-ellipsis_length if ellipsis else 0, 0), *tail]

    terms = list(zip(inputs.split(","), operands, strict=True))
    ellipsis_lengths = [np.ndim(array) - len(term.replace("...", "")) for term, array in terms]
    labels = [
        list_labels(term, length) for (term, _), length in zip(terms, ellipsis_lengths, strict=True)
    ]
    if any(len(set(item)) < len(item) for item in labels):
        refuse_operation(f"numpy.einsum({subscripts!r})")
    return contract_labels(operands, labels, list_labels(output, max(ellipsis_lengths)))


@register_function(np.tensordot)
def contract_axes(a: Any, b: Any, axes: Any = 2) -> Any:
    a, b = (item if hasattr(item, "ndim") else np.asarray(item) for item in (a, b))
    if isinstance(axes, int | np.integer):
        axes = (range(-axes, 0), range(axes))
    a_axes, b_axes = map(normalize_axis_tuple, axes, (a.ndim, b.ndim))
    if [a.shape[axis] for axis in a_axes] != [b.shape[axis] for axis in b_axes]:
        raise ValueError(f"the shapes {a.shape} and {b.shape} differ along axes={axes}")
    a_labels: list[Label] = list(range(a.ndim))
    shared_labels = dict(zip(b_axes, a_axes, strict=True))
    b_labels: list[Label] = [shared_labels.get(axis, a.ndim + axis) for axis in range(b.ndim)]
    kept = [label for label in a_labels + b_labels if label not in a_axes]
    return contract_labels([a, b], [a_labels, b_labels], kept)


@register_function(np.dot)
def compute_dot_product(a: Any, b: Any) -> Any:
    if np.ndim(a) == 0 or np.ndim(b) == 0:
        return contract_axes(a, b, 0)
    return contract_axes(a, b, (-1, max(0, np.ndim(b) - 2)))


@register_function(np.matmul)
def multiply_matrices(a: Any, b: Any) -> Any:
    a_shape, b_shape = np.shape(a), np.shape(b)
    if not (a_shape and b_shape) or a_shape[-1] != b_shape[max(0, len(b_shape) - 2)]:
        raise ValueError(f"matmul cannot multiply the shapes {a_shape} and {b_shape}")
    row, column = "i" * (len(a_shape) > 1), "k" * (len(b_shape) > 1)
    return contract_arrays(f"...{row}j,...j{column}->...{row}{column}", a, b)


@register_function(np.outer)
def compute_outer_product(a: Any, b: Any) -> Any:
    return np.ravel(a)[:, None] * np.ravel(b)
