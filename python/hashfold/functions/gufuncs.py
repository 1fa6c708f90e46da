"""`xarray.apply_ufunc(..., dask="parallelized")` on lazy arrays.

The function gets whole *core* dimensions, which are the last axes, and blocks of the others, which
are the *loop* dimensions.
"""

import functools
import math
import re
import sys
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import cftime
import numpy as np
from numpy.typing import NDArray

from hashfold.arrays.array import IMPLEMENTATIONS, LazyArray, refuse_operation
from hashfold.arrays.compat.substitutes import find_substitute
from hashfold.arrays.expressions import blocks, rechunking
from hashfold.arrays.expressions.calls import Call, CallResult, Layout, Procedure
from hashfold.arrays.expressions.nodes import Elementwise, Expression
from hashfold.errors import InvalidInputError
from hashfold.functions import checks, guest
from hashfold.functions.capture import is_extended_precision
from hashfold.functions.procedures import PythonFunction, WasmFunction, get_function_name

# What xarray's `rank` applies. The runtime lacks bottleneck.
RANKING_FUNCTIONS = [("bottleneck.nonreduce_axis", name) for name in ("nanrankdata", "rankdata")]


def parse_signature(signature: str) -> list[list[list[str]]]:
    """The core dimensions of each input, and those of each output."""
    return [
        [re.findall(r"\w+", term) for term in re.findall(r"\(.*?\)", side)]
        for side in signature.split("->")
    ]


def encode_dates(dates: NDArray[Any]) -> NDArray[np.int64]:
    def encode_date(date: Any) -> int:
        number = int(date.year)
        values = (date.month, date.day, date.hour, date.minute, date.second, date.microsecond)
        for base, value in zip(guest.DATE_FIELD_BASES, values, strict=True):
            number = number * base + value
        return number

    return np.array(list(map(encode_date, dates.flat)), np.int64).reshape(dates.shape)


def find_calendar(values: NDArray[Any]) -> str | None:
    """`None` unless all values are dates of one model calendar."""
    items = values.flat if values.dtype.kind == "O" else ()
    calendars = {item.calendar if isinstance(item, cftime.datetime) else None for item in items}
    return calendars.pop() if len(calendars) == 1 else None


def copy_operand(value: Any) -> NDArray[Any]:
    """An array in memory, in a dtype whose bytes are its values."""
    array = np.array(value)
    if np.ma.is_masked(np.ma.asanyarray(value)):
        refuse_operation("A masked argument of a function", "Call its filled(numpy.nan). ")
    if is_extended_precision(array.dtype):
        refuse_operation(f"A function of an array of dtype {array.dtype}", "Use float64. ")
    if array.dtype.kind == "O" and all(isinstance(item, str) for item in array.flat):
        return array.astype(str)
    if array.dtype.kind not in "biufcmMSU":
        refuse_operation(
            f"A function of an array of dtype {array.dtype}",
            "Convert objects to numbers, or drop them. ",
        )
    return array


def infer_dtypes(
    function: Callable[..., Any], arrays: Sequence[Any], input_dims: Sequence[Sequence[str]]
) -> list[np.dtype[Any]]:
    """As with Dask, the function is called on this machine, with ones for one set of cells."""
    samples = []
    for array, dims in zip(arrays, input_dims, strict=True):
        loop_count = array.ndim - len(dims)
        samples.append(
            np.ones((1,) * loop_count + array.shape[loop_count:], array.dtype)
            if isinstance(array, LazyArray)
            else array[(*[slice(1)] * loop_count, ...)].copy()
        )
    try:
        with np.errstate(all="ignore"):
            return [np.asarray(result).dtype for result in function(*samples)]
    except Exception as error:
        raise InvalidInputError(
            f"cannot infer output_dtypes, because the function raised {error!r}; pass them"
        ) from error


def adapt_function(
    function: Callable[..., Any],
    signature: str,
    scalars: dict[int, Any],
    vectorize: bool,
    output_dtypes: Sequence[Any] | None,
) -> Callable[..., Any]:
    """A function from the blocks of the arrays to a sequence of results."""
    input_dims, output_dims = parse_signature(signature)
    dtypes = None if output_dtypes is None else [np.dtype(item) for item in output_dtypes]
    if vectorize:
        if dtypes:
            function = functools.partial(checks.convert_elements, function, dtypes)
        has_core_dims = any(input_dims + output_dims)
        function = np.vectorize(function, dtypes, signature=signature if has_core_dims else None)
    function = functools.partial(guest.call_gufunc, function, scalars, len(output_dims))
    if dtypes:
        function = functools.partial(checks.convert_results, function, dtypes)
    return function


def create_call(
    procedure: Procedure,
    inputs: Sequence[tuple[Any, int]],
    outputs: Sequence[tuple[np.dtype[Any], list[int]]],
) -> Call:
    """An input is an array and its number of core axes, and an output a dtype and a core shape."""
    loop_shape = np.broadcast_shapes(*(item.shape[: item.ndim - count] for item, count in inputs))
    loop_axes = range(len(loop_shape))
    candidates: list[list[blocks.Index]] = [[] for _ in loop_shape]
    operands: list[tuple[Expression | NDArray[Any], int]] = []
    for array, core_count in inputs:
        operand, loop_count = array, array.ndim - core_count
        if isinstance(array, LazyArray):
            operand, boundaries = rechunking.rechunk_lines(array.expression, loop_count)
            for axis in range(-loop_count, 0):
                candidates[axis].append(boundaries[loop_count + axis])
        operands.append((operand, loop_count))
    core_sizes = [math.prod(operand.shape[count:]) for operand, count in operands]
    core_size = max(1, *core_sizes, *(math.prod(shape) for _, shape in outputs))
    grid = tuple(map(blocks.unite_boundaries, loop_shape, candidates))
    grid = blocks.split_blocks(
        grid, loop_axes, loop_axes, max(1, rechunking.LINE_BLOCK_ELEMENTS // core_size)
    )

    def create_layout(dtype: np.dtype[Any], shape: Sequence[int], loop_count: int) -> Layout:
        pairs = zip(loop_axes[len(loop_axes) - loop_count :], shape, strict=False)
        axes = [axis if length == loop_shape[axis] else None for axis, length in pairs]
        axes += [None] * (len(shape) - loop_count)
        boundaries = tuple(
            np.array([0, length]) if axis is None else grid[axis]
            for axis, length in zip(axes, shape, strict=True)
        )
        return Layout(dtype, boundaries, tuple(axes))

    return Call(
        procedure,
        len(grid),
        [(item, create_layout(item.dtype, item.shape, count)) for item, count in operands],
        [create_layout(dtype, [*loop_shape, *shape], len(grid)) for dtype, shape in outputs],
    )


def find_special_function(ufunc: np.ufunc) -> Callable[..., Any] | None:
    """An implementation of a ufunc of `scipy.special`. Most run as Python functions."""
    if getattr(sys.modules.get("scipy.special"), ufunc.__name__, None) is not ufunc:
        return None

    def apply_function(*operands: Any) -> Any:
        samples = (np.ones(0, x.dtype) if isinstance(x, LazyArray) else x for x in operands)
        results = ufunc(*(x.ravel()[:0] if isinstance(x, np.ndarray) else x for x in samples))
        dtypes = [item.dtype for item in (results if ufunc.nout > 1 else [results])]
        if ufunc.__name__ in ("erf", "erfc"):
            result = Elementwise(ufunc.__name__, [operands[0].expression], np.dtype(np.float64))
            return LazyArray(result).astype(dtypes[0])
        signature = "->".join(",".join(["()"] * count) for count in (ufunc.nin, ufunc.nout))
        return apply_gufunc(ufunc, signature, operands, output_dtypes=dtypes)

    return apply_function


def apply_gufunc(
    function: Callable[..., Any],
    signature: str,
    arguments: Sequence[Any],
    *,
    vectorize: bool | None = None,
    output_dtypes: Any = None,
    output_sizes: Mapping[str, int] | None = None,
    meta: Any = None,
    allow_rechunk: bool = True,
) -> Any:
    input_dims, output_dims = parse_signature(signature)
    bound = functools.partial(function)
    if substitute := find_substitute(bound, len(input_dims[0])):
        return substitute(*bound.args, *arguments, **bound.keywords)
    if isinstance(function, np.ufunc) and function in IMPLEMENTATIONS and output_dtypes is None:
        return function(*arguments)

    if (getattr(bound.func, "__module__", None), get_function_name(bound)) in RANKING_FUNCTIONS:
        function = functools.partial(guest.rank_values, *bound.args, **bound.keywords)

    is_module = isinstance(bound.func, WasmFunction)
    scalars = {
        index: value
        for index, value in enumerate(arguments)
        if not (is_module or input_dims[index] or isinstance(value, LazyArray | np.ndarray | list))
    }
    indexes = [index for index in range(len(arguments)) if index not in scalars]
    arrays = [arguments[index] for index in indexes]
    calendars = {}
    for index, item in enumerate(arrays):
        if isinstance(item, np.ndarray) and not is_module and (calendar := find_calendar(item)):
            calendars[index], arrays[index] = calendar, encode_dates(item)
    arrays = [item if isinstance(item, LazyArray) else copy_operand(item) for item in arrays]
    array_dims = [input_dims[index] for index in indexes]
    if output_dtypes is None and meta is not None:
        output_dtypes = [item.dtype for item in (meta if isinstance(meta, tuple) else [meta])]
    if output_dtypes is not None and not isinstance(output_dtypes, list | tuple):
        output_dtypes = [output_dtypes]

    procedure: Procedure
    if is_module:
        if not isinstance(function, WasmFunction) or vectorize or output_dtypes is None:
            raise InvalidInputError(
                "a WasmFunction needs output_dtypes, and no kwargs or vectorize"
            )
        procedure = function
    else:
        name = get_function_name(function)

        def adapt(dtypes: Any) -> Callable[..., Any]:
            adapter = adapt_function(function, signature, scalars, bool(vectorize), dtypes)
            return (
                functools.partial(guest.call_with_dates, adapter, calendars)
                if calendars
                else adapter
            )

        # What cannot be captured is refused before the function runs on this machine.
        procedure = PythonFunction(adapt(output_dtypes), name)
        if output_dtypes is None:
            output_dtypes = infer_dtypes(adapt(None), arrays, array_dims)
            procedure = PythonFunction(adapt(output_dtypes), name)
    if len(output_dtypes) != len(output_dims):
        raise InvalidInputError(
            f"output_dtypes={output_dtypes} is not for {len(output_dims)} outputs"
        )

    sizes = dict(output_sizes or {})
    for array, dims in zip(arrays, array_dims, strict=True):
        sizes = dict(zip(dims, array.shape[array.ndim - len(dims) :], strict=True)) | sizes
    call = create_call(
        procedure,
        [(array, len(dims)) for array, dims in zip(arrays, array_dims, strict=True)],
        [
            (np.dtype(dtype), [sizes[dim] for dim in dims])
            for dtype, dims in zip(output_dtypes, output_dims, strict=True)
        ],
    )
    results = tuple(LazyArray(CallResult(call, index)) for index in range(len(output_dims)))
    return results[0] if len(results) == 1 else results
