"""NumPy's elementwise and shape functions on lazy arrays, with NumPy's result dtypes."""

import functools
import math
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_tuple
from numpy.typing import DTypeLike

from hashfold.arrays.array import (
    IMPLEMENTATIONS,
    LazyArray,
    convert_to_lazy,
    refuse_operation,
    register_function,
)
from hashfold.arrays.expressions import views
from hashfold.arrays.expressions.batching import concatenate_batches
from hashfold.arrays.expressions.nodes import Elementwise, Expression
from hashfold.arrays.expressions.rechunking import align_operands
from hashfold.arrays.expressions.requested_blocks import copy_request
from hashfold.errors import UnsupportedOperationError

FLOAT64 = np.dtype(np.float64)
# The operators of `procedures/arrays/src/operators.rs` whose result needs no rounding to its dtype.
EXACT_OPERATORS = """ceil equal floor fmax fmin greater greater_equal isfinite isinf isnan less
    less_equal logical_and logical_not logical_or logical_xor maximum minimum not_equal rint sign
    trunc""".split()  # noqa: SIM905
ROUNDED_OPERATORS = """absolute add arccos arcsin arctan arctan2 cos divide exp floor_divide hypot
    log log10 multiply negative power remainder sin sqrt subtract tan tanh
    arccosh arcsinh arctanh cbrt copysign cosh exp2 expm1 log1p log2 sinh""".split()  # noqa: SIM905


def is_weak_scalar(value: Any) -> bool:
    """Python numbers adopt the dtype of the other operand."""
    return type(value) in (int, float)


def get_operand_type(value: Any) -> Any:
    if is_weak_scalar(value):
        return type(value)
    return value.dtype if isinstance(value, LazyArray) else np.asarray(value).dtype


def check_exactness(operation: str, operands: Sequence[Expression], allowed_count: int = 0) -> None:
    if sum(operand.has_inexact_integers for operand in operands) > allowed_count:
        raise UnsupportedOperationError(
            f"an integer operand of {operation} is too large: magnitudes must be below 2**53"
        )


def apply_ufunc(ufunc: np.ufunc, *operands: Any) -> LazyArray:
    *dtypes, result_dtype = ufunc.resolve_dtypes((*map(get_operand_type, operands), None))
    if result_dtype.kind == "b":
        # NumPy compares integers with a Python integer of any size.
        pairs = zip(operands, dtypes, strict=True)
        dtypes = [FLOAT64 if type(item) is int and t.kind in "iu" else t for item, t in pairs]
    expressions = [convert_to_lazy(*pair).expression for pair in zip(operands, dtypes, strict=True)]
    check_exactness(ufunc.__name__, expressions, int(ufunc.__name__ in EXACT_OPERATORS))
    # Rounding an f64 result of + - * / or sqrt to f32 gives exactly the f32 operation's result.
    dtype = result_dtype if ufunc.__name__ in EXACT_OPERATORS else FLOAT64
    return LazyArray(Elementwise(ufunc.__name__, align_operands(expressions), dtype)).astype(
        result_dtype
    )


def apply_bitwise(ufunc: np.ufunc, logical_ufunc: np.ufunc, *operands: Any) -> LazyArray:
    is_logical = all(get_operand_type(operand) == np.dtype(bool) for operand in operands)
    return apply_ufunc(logical_ufunc if is_logical else ufunc, *operands)


def invert_bits(array: Any) -> Any:
    if array.dtype.kind == "b":
        return np.logical_not(array)
    return np.invert(np.zeros((), array.dtype)) - array


def shift_bits(ufunc: np.ufunc, array: Any, count: Any) -> Any:
    """As in NumPy, a count outside the dtype's width shifts all bits out."""
    *_, dtype = ufunc.resolve_dtypes((get_operand_type(array), get_operand_type(count), None))
    array, width = convert_to_lazy(array, dtype), 8 * dtype.itemsize
    check_exactness(ufunc.__name__, [array.expression])
    count = count if isinstance(count, LazyArray) else np.asarray(count, dtype)
    factor = np.exp2(np.where((count >= 0) & (count < width), count.astype(FLOAT64), width))
    if ufunc is np.right_shift:
        return np.floor(array / factor).astype(dtype)
    return (array * factor if width == 64 else array * factor % 2.0**width).astype(dtype)


def apply_truncated_remainder(dividend: Any, divisor: Any) -> Any:
    result = apply_ufunc(np.fmod, dividend, divisor)
    return result if result.dtype.kind == "f" else np.where(np.equal(divisor, 0), 0, result)


def convert_to_float(array: LazyArray) -> LazyArray:
    """To the dtype in which NumPy evaluates a function of real numbers."""
    return array.astype(np.result_type(array.dtype, np.float16))


def square_elements(array: LazyArray) -> LazyArray:
    array = array.astype(np.square.resolve_dtypes((array.dtype, None))[0])
    return apply_ufunc(np.multiply, array, array)


for _name in EXACT_OPERATORS + ROUNDED_OPERATORS:
    IMPLEMENTATIONS[getattr(np, _name)] = functools.partial(apply_ufunc, getattr(np, _name))

IMPLEMENTATIONS.update(
    {
        np.bitwise_and: functools.partial(apply_bitwise, np.bitwise_and, np.logical_and),
        np.bitwise_or: functools.partial(apply_bitwise, np.bitwise_or, np.logical_or),
        np.bitwise_xor: functools.partial(apply_bitwise, np.bitwise_xor, np.logical_xor),
        np.invert: invert_bits,
        np.left_shift: functools.partial(shift_bits, np.left_shift),
        np.right_shift: functools.partial(shift_bits, np.right_shift),
        np.fmod: apply_truncated_remainder,
        # The kernels' `acosh` gives a number for some large negative operands.
        np.arccosh: lambda array: apply_ufunc(np.arccosh, np.maximum(convert_to_float(array), 0)),
        np.fabs: lambda array: np.absolute(convert_to_float(array)),
        np.positive: convert_to_lazy,
        np.square: square_elements,
        np.deg2rad: lambda array: convert_to_float(array) * (math.pi / 180),
        np.radians: np.deg2rad,
        np.rad2deg: lambda array: convert_to_float(array) * (180 / math.pi),
        np.degrees: np.rad2deg,
        np.shape: lambda array: array.shape,
        np.ndim: lambda array: array.ndim,
        np.real: convert_to_lazy,
        np.copy: convert_to_lazy,
        np.ravel: lambda array: array.reshape(-1),
        np.reshape: lambda array, shape, order="C": array.reshape(shape, order=order),
        np.astype: LazyArray.astype,
    }
)


@register_function(np.power)
def raise_to_power(base: Any, exponent: Any) -> LazyArray:
    result = apply_ufunc(np.power, base, exponent)
    if (
        result.dtype.kind == "i"
        and not isinstance(exponent, LazyArray)
        and np.any(np.less(exponent, 0))
    ):
        raise ValueError(f"integers cannot be raised to the negative integer power {exponent}")
    if is_weak_scalar(exponent) and exponent in (2, 0.5):
        base = base.astype(result.dtype)
        return apply_ufunc(np.multiply, base, base) if exponent == 2 else apply_ufunc(np.sqrt, base)
    return result


def apply_division(ufunc: np.ufunc, dividend: Any, divisor: Any) -> LazyArray:
    """NumPy defines the quotient and the remainder of an integer divided by zero as zero."""
    result = apply_ufunc(ufunc, dividend, divisor)
    if ufunc is np.floor_divide and result.dtype.kind == "f":
        # The kernels give a zero the divisor's sign.
        return apply_ufunc(np.copysign, result, apply_ufunc(np.divide, dividend, divisor))
    is_nonzero = not isinstance(divisor, LazyArray) and np.all(divisor)
    if result.dtype.kind == "f" or is_nonzero:
        return result
    divisor = convert_to_lazy(divisor, result.dtype)
    result = apply_ufunc(ufunc, dividend, choose_elements(divisor, divisor, 1))
    return choose_elements(divisor, result, 0)


for _ufunc in (np.floor_divide, np.remainder):
    IMPLEMENTATIONS[_ufunc] = functools.partial(apply_division, _ufunc)


@register_function(np.result_type)
def find_result_type(*values: Any) -> np.dtype[Any]:
    return np.result_type(*(item.dtype if isinstance(item, LazyArray) else item for item in values))


def convert_objects(value: Any) -> Any:
    """Objects that are all booleans or NaN become floats, as lazy booleans do in `astype`."""
    is_object_array = isinstance(value, np.ndarray) and value.dtype.kind == "O"
    if is_object_array and all(isinstance(item, int | float | np.bool_) for item in value.flat):
        return value.astype(FLOAT64)
    return value


@register_function(np.where)
def choose_elements(condition: Any, *choices: Any) -> LazyArray:
    if len(choices) != 2:
        refuse_operation("numpy.where without values")
    choices = tuple(map(convert_objects, choices))
    dtype = find_result_type(*choices)
    operands = [convert_to_lazy(condition), *(convert_to_lazy(item, dtype) for item in choices)]
    return LazyArray(
        Elementwise("where", align_operands([operand.expression for operand in operands]), dtype)
    )


@register_function(np.clip)
def clip_elements(array: Any, min: Any = None, max: Any = None) -> Any:
    if isinstance(array, LazyArray) and array.dtype.kind in "iu":
        limits = np.iinfo(array.dtype)
        min = None if type(min) is int and min < limits.min else min
        max = None if type(max) is int and max > limits.max else max
    array = array if min is None else np.maximum(array, min)
    return array if max is None else np.minimum(array, max)


@register_function(np.round, np.around)
def round_elements(array: LazyArray, decimals: int = 0) -> Any:
    if array.dtype.kind == "b" and decimals == 0:
        return np.rint(array)
    if decimals < 0:
        return (np.rint(array / 10.0**-decimals) * 10.0**-decimals).astype(array.dtype)
    return np.rint(array * 10.0**decimals) / 10.0**decimals if array.dtype.kind == "f" else array


@register_function(np.full_like)
def create_filled(
    array: LazyArray, fill_value: Any, dtype: DTypeLike | None = None, *, shape: Any = None
) -> LazyArray:
    value = np.asarray(fill_value, dtype or array.dtype)
    return convert_to_lazy(np.broadcast_to(value, array.shape if shape is None else shape))


IMPLEMENTATIONS[np.zeros_like] = lambda array, *args, **options: create_filled(
    array, 0, *args, **options
)
IMPLEMENTATIONS[np.ones_like] = lambda array, *args, **options: create_filled(
    array, 1, *args, **options
)


@register_function(np.transpose)
def transpose_array(array: LazyArray, axes: Sequence[int] | None = None) -> LazyArray:
    return array.transpose() if axes is None else array.transpose(axes)


@register_function(np.moveaxis)
def move_axes(array: LazyArray, source: Any, destination: Any) -> LazyArray:
    sources = normalize_axis_tuple(source, array.ndim)
    order = [axis for axis in range(array.ndim) if axis not in sources]
    for target, axis in sorted(
        zip(normalize_axis_tuple(destination, array.ndim), sources, strict=True)
    ):
        order.insert(target, axis)
    return array.transpose(order)


@register_function(np.broadcast_to)
def broadcast_array(array: LazyArray, shape: Sequence[int]) -> LazyArray:
    return LazyArray(views.broadcast_axes(array.expression, shape))


@register_function(np.expand_dims)
def insert_axes(array: LazyArray, axis: Any) -> LazyArray:
    return array.reshape(np.expand_dims(np.broadcast_to(0, array.shape), axis).shape)


@register_function(np.squeeze)
def remove_axes(array: LazyArray, axis: Any = None) -> LazyArray:
    return array.reshape(np.squeeze(np.broadcast_to(0, array.shape), axis).shape)


@register_function(np.concatenate)
def concatenate_arrays(arrays: Sequence[Any], axis: int = 0) -> LazyArray:
    dtype = np.result_type(*{array.dtype for array in arrays})
    operands = [convert_to_lazy(array, dtype).expression for array in arrays]
    result = views.concatenate_expressions(operands, axis)
    if batched := concatenate_batches(operands, axis % len(result.shape)):
        copy_request(result, batched)
        result = batched
    return LazyArray(result)


@register_function(np.stack)
def stack_arrays(arrays: Sequence[Any], axis: int = 0) -> LazyArray:
    return concatenate_arrays([np.expand_dims(array, axis) for array in arrays], axis)


@register_function(np.pad)
def pad_array(
    array: LazyArray,
    pad_width: Any,
    mode: str = "constant",
    constant_values: Any = 0,
    **options: Any,
) -> LazyArray:
    if options not in ({}, {"reflect_type": "even"}):
        refuse_operation(f"Padding with {options}")
    if mode not in ("constant", "edge", "wrap", "reflect", "symmetric"):
        refuse_operation(f"Padding with mode={mode!r}")
    widths = np.broadcast_to(pad_width, (array.ndim, 2)).tolist()
    values = np.broadcast_to(constant_values, (array.ndim, 2))
    for axis in (axis for axis in range(array.ndim) if any(widths[axis])):
        if mode == "constant":
            before, after = (
                create_filled(
                    array, value, shape=(*array.shape[:axis], width, *array.shape[axis + 1 :])
                )
                for width, value in zip(widths[axis], values[axis], strict=True)
            )
            array = concatenate_arrays([before, array, after], axis)
        else:
            indexes = np.pad(np.arange(array.shape[axis]), widths[axis], mode)  # type: ignore[call-overload]
            array = array[(slice(None),) * axis + (indexes,)]
    return array


@register_function(np.lib.stride_tricks.sliding_window_view)
def slide_windows(array: LazyArray, window_shape: Any, axis: Any = None) -> LazyArray:
    axes = normalize_axis_tuple(
        range(array.ndim) if axis is None else axis, array.ndim, allow_duplicate=True
    )
    expression = array.expression
    for window_axis, length in zip(axes, np.ravel(window_shape).tolist(), strict=True):
        expression = views.slide_window(expression, window_axis, length)
    return LazyArray(expression)
