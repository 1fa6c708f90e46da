"""Operations on lazy arrays that depend on the order of the samples along an axis."""

import functools
import math
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple
from numpy.typing import DTypeLike

from hashfold.arrays.array import (
    IMPLEMENTATIONS,
    LazyArray,
    convert_to_lazy,
    refuse_operation,
    register_function,
)
from hashfold.arrays.expressions.requested_blocks import inherit_blocks
from hashfold.arrays.expressions.views import orient_key
from hashfold.arrays.operations.functions import (
    FLOAT64,
    check_exactness,
    choose_elements,
    create_filled,
)
from hashfold.arrays.operations.lines import reduce_lines, scan_lines, select_function
from hashfold.arrays.operations.reductions import (
    Axes,
    compute_any,
    compute_extremum,
    reduce_axes,
    register_reduction,
)


@register_function(np.flip)
def flip_axes(array: LazyArray, axis: Any = None) -> LazyArray:
    axes = normalize_axis_tuple(range(array.ndim) if axis is None else axis, array.ndim)
    return array[tuple(slice(None, None, -1 if n in axes else None) for n in range(array.ndim))]


@register_function(np.take)
def take_elements(array: LazyArray, indices: Any, axis: int | None = None) -> LazyArray:
    if axis is None:
        return array.reshape(-1)[indices]
    return array[(slice(None),) * normalize_axis_index(axis, array.ndim) + (indices,)]


def prepare_terms(
    array: LazyArray, identity: int, skips_nan: bool, dtype: DTypeLike | None
) -> LazyArray:
    """In the dtype in which NumPy accumulates them."""
    if skips_nan and array.dtype.kind == "f":
        array = choose_elements(np.isnan(array), identity, array)
    terms = array.astype(dtype or np.zeros(0, array.dtype).sum().dtype)
    check_exactness("a cumulative sum or a product", [terms.expression])
    return terms


def describe_product(terms: LazyArray, is_cumulative: bool) -> dict[str, Any]:
    float_arithmetic = "double" if terms.dtype == FLOAT64 else "single"
    arithmetic = float_arithmetic if terms.dtype.kind == "f" else "integer"
    return {"product": {"arithmetic": arithmetic, "is_cumulative": is_cumulative}}


def accumulate_terms(
    is_product: bool,
    skips_nan: bool,
    array: LazyArray,
    axis: int | None = None,
    dtype: DTypeLike | None = None,
) -> LazyArray:
    if axis is None:
        array, axis = array.reshape(-1), 0
    terms = prepare_terms(array, int(is_product), skips_nan, dtype)
    function = describe_product(terms, True) if is_product else "cumulative_sum"
    return scan_lines(terms, axis, function, terms.dtype)


def accumulate_in_blocks(
    is_product: bool, skips_nan: bool, array: Any, *args: Any, **options: Any
) -> Any:
    """The result keeps the requested blocks of `array`, as with Dask."""
    result = accumulate_terms(is_product, skips_nan, array, *args, **options)
    return inherit_blocks(result, array) if result.shape == array.shape else result


IMPLEMENTATIONS[np.cumsum] = functools.partial(accumulate_in_blocks, False, False)
IMPLEMENTATIONS[np.nancumsum] = functools.partial(accumulate_in_blocks, False, True)
IMPLEMENTATIONS[np.cumprod] = functools.partial(accumulate_in_blocks, True, False)
IMPLEMENTATIONS[np.nancumprod] = functools.partial(accumulate_in_blocks, True, True)


@register_reduction(np.prod, np.nanprod)
def compute_product(
    array: LazyArray, axes: Axes, skips_nan: bool, dtype: DTypeLike | None = None
) -> LazyArray:
    terms = prepare_terms(array, 1, skips_nan, dtype)
    shape = [1 if axis in axes else length for axis, length in enumerate(array.shape)]
    if array.size == 0:
        return create_filled(terms, 1, shape=shape)
    reducer = select_function(describe_product(terms, False))
    return reduce_lines(terms, axes, reducer, 1, terms.dtype).reshape(shape)


def locate_extremum(reducer: str, array: LazyArray, axes: Axes, skips_nan: bool) -> LazyArray:
    """The first index of the extremum. A step fails if `skips_nan` leaves no sample."""
    if len(axes) == 1 and array.size > 0:
        name = "argmin" if reducer == "minimum" else "argmax"
        positions = reduce_axes(array, axes, name, FLOAT64)
        if array.dtype.kind == "f" and not skips_nan:
            is_nan: Any = np.isnan(array)
            nan_positions = reduce_axes(is_nan, axes, "argmax", FLOAT64)
            positions = choose_elements(compute_any(is_nan, axes, False), nan_positions, positions)
        return positions.astype(np.int64)
    shape = [length if axis in axes else 1 for axis, length in enumerate(array.shape)]
    indexes = np.arange(math.prod(shape), dtype=FLOAT64).reshape(shape)
    extremum = compute_extremum(reducer, array, axes, skips_nan)
    is_extremum = array == extremum
    if array.dtype.kind == "f":
        # NumPy skips NaN by replacing it with the worst value, and otherwise prefers it.
        worst_value = np.inf if reducer == "minimum" else -np.inf
        is_extremum |= np.isnan(array) & (extremum == worst_value if skips_nan else True)
    candidates = choose_elements(is_extremum, indexes, np.nan)
    return compute_extremum("minimum", candidates, axes, True).astype(np.int64)


register_reduction(np.argmin, np.nanargmin)(functools.partial(locate_extremum, "minimum"))
register_reduction(np.argmax, np.nanargmax)(functools.partial(locate_extremum, "maximum"))


@register_function(np.unravel_index)
def unravel_indexes(indexes: LazyArray, shape: Sequence[int]) -> tuple[Any, ...]:
    return tuple(indexes // math.prod(shape[axis + 1 :]) % n for axis, n in enumerate(shape))


def find_first(array: LazyArray, axis: int) -> LazyArray:
    """The first value along `axis` that is not NaN."""
    axes = (axis % array.ndim,)
    return convert_to_lazy(np.squeeze(reduce_axes(array, axes, "first", array.dtype), axes))


def fill_forward(array: LazyArray, limit: int | None, axis: int) -> LazyArray:
    if array.dtype.kind != "f":
        return array
    if limit is not None and limit < 0:
        raise ValueError(f"limit={limit} is negative")
    limit = array.shape[axis] if limit is None else min(int(limit), array.shape[axis])
    return scan_lines(array, axis, {"forward_fill": {"limit": limit}}, array.dtype)


def compute_edge_weights(near: float, far: float, order: int) -> list[float]:
    """For the derivative at the first of three points with the spacings `near` and `far`."""
    if order == 1:
        return [-1 / near, 1 / near]
    span = near + far
    return [-(near + span) / (near * span), span / (near * far), -near / (far * span)]


@register_function(np.gradient)
@np.errstate(divide="ignore", invalid="ignore")
def compute_gradient(
    array: LazyArray, *spacings: Any, axis: Any = None, edge_order: int = 1
) -> Any:
    """The form that `differentiate` uses: one axis, with its coordinates."""
    if not isinstance(axis, int) or [np.shape(item) for item in spacings] != [(array.shape[axis],)]:
        refuse_operation("numpy.gradient without one axis and its coordinates")
    if edge_order not in (1, 2) or array.shape[axis] <= edge_order:
        raise ValueError(f"edge_order={edge_order} is invalid for {array.shape[axis]} elements")
    axis, steps = axis % array.ndim, np.diff(np.asarray(spacings[0], FLOAT64))
    select: Callable[[slice], Any] = functools.partial(
        take_elements, array.astype(FLOAT64), axis=axis
    )
    before, after = (orient_key(item, axis, array.ndim) for item in (steps[:-1], steps[1:]))
    lower, middle, upper = select(slice(-2)), select(slice(1, -1)), select(slice(2, None))
    if (steps == steps[0]).all():
        interior = (upper - lower) / (2 * steps[0])
    else:
        span = before + after
        interior = -after / (before * span) * lower + (after - before) / (before * after) * middle
        interior = interior + before / (after * span) * upper

    def compute_edge(indexes: Sequence[int], edge_steps: Any) -> Any:
        weights = compute_edge_weights(edge_steps[0], edge_steps[edge_order - 1], edge_order)
        pairs = zip(weights, indexes, strict=False)
        return sum(weight * select(slice(index, index + 1)) for weight, index in pairs)

    length = array.shape[axis]
    first, last = (
        compute_edge(range(length), steps),
        compute_edge(range(length)[::-1], -steps[::-1]),
    )
    gradient = np.concatenate([first, interior, last], axis)
    return inherit_blocks(
        gradient.astype(array.dtype if array.dtype.kind == "f" else FLOAT64), array
    )
