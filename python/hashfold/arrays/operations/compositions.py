"""NumPy's functions that are short compositions of other lazy operations."""

import functools
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple

from hashfold.arrays.array import (
    IMPLEMENTATIONS,
    LazyArray,
    convert_to_lazy,
    refuse_operation,
    register_function,
)
from hashfold.arrays.expressions.preconditions import Precondition
from hashfold.arrays.operations import reductions  # noqa: F401 (it registers `numpy.max`)
from hashfold.arrays.operations.functions import convert_to_float, create_filled
from hashfold.arrays.operations.lines import scan_lines
from hashfold.arrays.operations.tables import require_condition


@register_function(np.nan_to_num)
def replace_non_finite(
    x: Any, copy: bool = True, nan: float = 0.0, posinf: Any = None, neginf: Any = None
) -> Any:
    if not copy:
        refuse_operation("numpy.nan_to_num with copy=False")
    if x.dtype.kind != "f":
        return x
    limits, result = np.finfo(x.dtype), np.where(np.isnan(x), x.dtype.type(nan), x)
    result = np.where(x == np.inf, limits.max if posinf is None else x.dtype.type(posinf), result)
    return np.where(x == -np.inf, limits.min if neginf is None else x.dtype.type(neginf), result)


@register_function(np.isclose)
@np.errstate(invalid="ignore")
def compare_closely(
    a: Any, b: Any, rtol: float = 1e-5, atol: float = 1e-8, equal_nan: bool = False
) -> Any:
    b = b * 1.0
    is_close = (abs(a - b) <= atol + rtol * abs(b)) & np.isfinite(b) | (a == b)
    return is_close | np.isnan(a) & np.isnan(b) if equal_nan else is_close


@register_function(np.diff)
def compute_differences(a: Any, n: int = 1, axis: int = -1) -> Any:
    if n < 0:
        raise ValueError(f"the order n={n} is negative")
    a, subtract = np.moveaxis(a, axis, -1), np.not_equal if a.dtype.kind == "b" else np.subtract
    for _ in range(n):
        a = subtract(a[..., 1:], a[..., :-1])
    return np.moveaxis(a, -1, axis)


@register_function(np.roll)
def roll_elements(a: Any, shift: Any, axis: Any = None) -> Any:
    if axis is None:
        return roll_elements(a.ravel(), shift, 0).reshape(a.shape)
    for count, index in np.broadcast(shift, axis):
        if (length := a.shape[index]) > 0:
            head = (slice(None),) * normalize_axis_index(index, a.ndim)
            cut = length - count % length
            a = np.concatenate([a[(*head, slice(cut, None))], a[(*head, slice(cut))]], index)
    return a


@register_function(np.repeat)
def repeat_elements(a: Any, repeats: Any, axis: int | None = None) -> Any:
    a, axis = (a.ravel(), 0) if axis is None else (a, axis)
    return np.take(a, np.repeat(np.arange(a.shape[axis]), repeats), axis)


@register_function(np.tile)
def tile_array(a: Any, reps: Any) -> Any:
    counts = np.ravel(reps).tolist()
    a = a[(None,) * max(0, len(counts) - a.ndim)]
    for axis, count in enumerate(counts, -len(counts)):
        a = np.take(a, np.tile(np.arange(a.shape[axis]), count), axis)
    return a


@register_function(np.swapaxes)
def swap_axes(a: Any, axis1: int, axis2: int) -> Any:
    order = list(range(a.ndim))
    order[axis1], order[axis2] = order[axis2], order[axis1]
    return a.transpose(order)


@register_function(np.broadcast_arrays)
def broadcast_arrays(*arrays: Any) -> tuple[Any, ...]:
    shape = np.broadcast_shapes(*map(np.shape, arrays))
    return tuple(np.broadcast_to(array, shape) for array in arrays)


def add_leading_axes(ndim: int, array: Any) -> LazyArray:
    return convert_to_lazy(array)[(None,) * max(0, ndim - np.ndim(array))]


@register_function(np.hstack)
def stack_horizontally(arrays: Any) -> Any:
    arrays = [add_leading_axes(1, array) for array in arrays]
    return np.concatenate(arrays, min(1, arrays[0].ndim - 1))


@register_function(np.append)
def append_values(arr: Any, values: Any, axis: int | None = None) -> Any:
    arrays = [convert_to_lazy(item) for item in (arr, values)]
    return np.concatenate([x.ravel() for x in arrays] if axis is None else arrays, axis or 0)


@register_function(np.sort)
def sort_elements(a: Any, axis: int | None = -1, kind: Any = None) -> LazyArray:
    a, axis = (a.ravel(), 0) if axis is None else (a, normalize_axis_index(axis, a.ndim))
    return scan_lines(a, axis, "sort", a.dtype)


@register_function(np.average)
def compute_average(
    a: Any, axis: Any = None, weights: Any = None, *, keepdims: bool = False
) -> Any:
    if weights is None:
        return np.mean(a, axis, keepdims=keepdims)
    a, weights = convert_to_lazy(a), convert_to_lazy(weights)
    if weights.shape != a.shape:
        axes = () if axis is None else normalize_axis_tuple(axis, a.ndim)
        if len(axes) != 1 or weights.shape != (a.shape[axes[0]],):
            raise ValueError(
                f"weights of shape {weights.shape} do not fit axis={axis} of {a.shape}"
            )
        weights = weights.reshape(-1, *[1] * (a.ndim - 1 - axes[0]))
    dtype = np.result_type(a.dtype, weights.dtype, *[float] * (a.dtype.kind != "f"))
    weights = np.broadcast_to(weights.astype(dtype), a.shape)
    total = np.sum(weights, axis, keepdims=keepdims)
    total = require_condition(total, total != 0, Precondition.NONZERO_WEIGHTS)
    return np.sum(a * weights, axis, keepdims=keepdims) / total


def compute_percentiles(function: Any, a: Any, q: Any, *args: Any, **options: Any) -> Any:
    # A Python number must remain one, or it would promote `float32` to `float64`.
    q = q / 100 if type(q) in (float, int) else np.true_divide(q, 100)
    return function(a, q, *args, **options)


IMPLEMENTATIONS.update(
    {
        np.allclose: lambda *args, **options: compare_closely(*args, **options).all(),
        np.amax: IMPLEMENTATIONS[np.max],
        np.amin: IMPLEMENTATIONS[np.min],
        np.atleast_1d: functools.partial(add_leading_axes, 1),
        np.atleast_2d: functools.partial(add_leading_axes, 2),
        np.conjugate: lambda x: x.astype(np.int8) if x.dtype.kind == "b" else x,
        np.count_nonzero: lambda a, *args, **options: np.sum(a != 0, *args, **options),
        np.empty_like: lambda a, dtype=None, **options: create_filled(a, 0, dtype, **options),
        np.imag: lambda x: x.imag,
        np.iscomplexobj: lambda _: False,
        np.isneginf: lambda x: x == -np.inf,
        np.isposinf: lambda x: x == np.inf,
        np.nanpercentile: functools.partial(compute_percentiles, np.nanquantile),
        np.percentile: functools.partial(compute_percentiles, np.quantile),
        np.ptp: lambda *args, **options: np.max(*args, **options) - np.min(*args, **options),
        np.signbit: lambda x: np.copysign(1, convert_to_float(x)) < 0,
        np.size: lambda a, axis=None: a.size if axis is None else a.shape[axis],
        np.vstack: lambda arrays: np.concatenate([add_leading_axes(2, x) for x in arrays]),
    }
)
