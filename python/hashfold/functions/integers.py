"""Gives the runtime's 32-bit default integer the values of a 64-bit one, or fails the step.

These functions run in the sandbox, where they wrap NumPy's. Any edit changes users' hashes. A
result stays `int32` while it fits, because NumPy refuses `int64` for many counts and indexes there.
"""

import functools
import json
import sys
from collections.abc import Callable, Sequence
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np

# Of `tp_flags` in the runtime's `PyTypeObject`, in 32-bit words.
TYPE_FLAGS_INDEX = 21
IMMUTABLE_TYPE_FLAG = 1 << 8
UFUNC_NAMES = (
    "add subtract multiply square power left_shift lcm matmul vecdot matvec vecmat "
    "negative absolute floor_divide"
)
UFUNCS = {getattr(np, name) for name in UFUNC_NAMES.split()}
OPERATOR_NAMES = "add radd sub rsub mul rmul pow rpow lshift rlshift neg abs floordiv rfloordiv"
REMEDY = "the runtime's default integer has 32 bits, so convert with astype('int64') first"

# `is_wrapping` is set for the second run of `run_function`.
state = SimpleNamespace(has_ambiguous_overflow=False, is_wrapping=False, errors=[])


def wrap_attribute(owner: Any, name: str, wrapper: Callable[..., Any]) -> None:
    """`wrapper` maps the original to its replacement. Operators need a mutable type."""
    if isinstance(owner, type) and owner.__flags__ & IMMUTABLE_TYPE_FLAG:
        interface = {"data": (id(owner), False), "shape": (TYPE_FLAGS_INDEX + 1,), "typestr": "<u4"}
        words = np.asarray(SimpleNamespace(__array_interface__=interface)).data
        if words[TYPE_FLAGS_INDEX] != owner.__flags__:
            raise RuntimeError(f"{owner} has an unexpected layout")
        words[TYPE_FLAGS_INDEX] &= ~IMMUTABLE_TYPE_FLAG
    original = getattr(owner, name)
    setattr(owner, name, functools.update_wrapper(wrapper(original), original))


def rebind_reductions() -> None:
    """`ndarray.sum` and its like call methods that were bound at NumPy's import."""
    methods = sys.modules["numpy._core._methods"]
    vars(methods).update(umr_sum=np.add.reduce, umr_prod=np.multiply.reduce)
    vars(methods).update(umr_maximum=np.maximum.reduce, umr_minimum=np.minimum.reduce)


def is_int32(value: Any) -> bool:
    return isinstance(value, (np.ndarray, np.int32)) and value.dtype.char in "il"


def choose_result(narrow: Any, wide: Any, is_ambiguous: bool) -> Any:
    """With `is_ambiguous`, `narrow` may be a deliberate `int32`, which wraps everywhere."""
    if (is_ambiguous and state.is_wrapping) or np.array_equal(narrow, wide):
        return narrow
    state.has_ambiguous_overflow |= is_ambiguous
    return wide


def raise_overflow(operation: str) -> None:
    """The step fails even if the function catches the error."""
    state.errors.append(OverflowError(f"{operation} overflows int32; {REMEDY}"))
    raise state.errors[-1]


def get_selection(options: Any) -> Any:
    """A ufunc's `where`, for which NumPy's own functions may pass their marker of no value."""
    selection = options.get("where", True)
    return True if selection is vars(np)["_NoValue"] else selection


def is_subscript(value: Any) -> bool:
    """Whether `value` can only be a description of axes for `numpy.einsum`."""
    is_list = isinstance(value, (list, tuple))
    return isinstance(value, str) or (is_list and any(item is ... for item in value))


def call_widened(function: Callable[..., Any], operands: Sequence[Any], options: Any) -> Any:
    operands = [
        item if is_subscript(item) else np.asanyarray(item).astype(np.int64) for item in operands
    ]
    return function(*operands, **options | ({"dtype": np.int64} if "dtype" in options else {}))


def call_arithmetic(
    function: Callable[..., Any],
    operands: Sequence[Any],
    options: Any,
    is_ambiguous: bool = True,
    is_reduction: bool = False,
) -> Any:
    if options.get("out") is None or options["out"] is ...:
        try:
            result = function(*operands, **options)
        except OverflowError:
            # An operand is a Python integer of over 32 bits.
            if state.is_wrapping or not any(map(is_int32, operands)):
                raise
            state.has_ambiguous_overflow = True
            return call_widened(function, operands, options)
        if not is_int32(result):
            return result
        return choose_result(result, call_widened(function, operands, options), is_ambiguous)
    if all(np.asarray(item).dtype.kind in "biu" for item in operands if not isinstance(item, str)):
        operands_options = options | {"out": None}
        plain = [item if np.isscalar(item) else np.asarray(item) for item in operands]
        narrow = function(*plain, **operands_options)
        if is_int32(narrow):
            is_changed = narrow != call_widened(function, plain, operands_options)
            if np.any(is_changed if is_reduction else is_changed & get_selection(options)):
                raise_overflow("an operation in place or with `out`")
    return call_with_output(function, operands, options)


def call_with_output(function: Callable[..., Any], operands: Sequence[Any], options: Any) -> Any:
    """Fails if an `out` of 32 bits would truncate the result of wider operands."""
    output = options.get("out")
    outputs = output if isinstance(output, tuple) else (output,)
    if any(map(is_int32, outputs)) and any(map(is_wide, operands)):
        wide_outputs = tuple(map(create_wide_output, outputs))
        wide_options = options | {"out": wide_outputs if output is outputs else wide_outputs[0]}
        with np.errstate(all="ignore"):
            function(*operands, **wide_options)
        pairs = zip(outputs, wide_outputs, strict=True)
        if any(is_int32(narrow) and is_truncated(wide) for narrow, wide in pairs):
            raise_overflow("an operation in place or with `out`")
    return function(*operands, **options)


def create_wide_output(output: Any) -> Any:
    if not isinstance(output, np.ndarray):
        return None
    return np.zeros(output.shape, np.int64 if is_int32(output) else output.dtype)


def is_wide(value: Any) -> bool:
    is_array = isinstance(value, (np.ndarray, np.generic, list, tuple, range, float))
    return is_array and not np.can_cast(np.asarray(value).dtype, np.int32)


def is_narrow_dtype(dtype: Any) -> bool:
    return dtype is not None and np.dtype(dtype).char in "il"


def check_signature(ufunc: Any, operands: Sequence[Any], signature: Any) -> None:
    """An operand whose type in `signature` is `None` gets that of the output."""
    if isinstance(signature, (str, tuple)):
        for operand, dtype in zip(operands, signature, strict=False):
            if is_truncated(operand) and is_narrow_dtype(dtype or signature[ufunc.nin]):
                raise_overflow(f"{ufunc.__name__} with `signature`")


def wrap_call(original: Any) -> Any:

    def call_ufunc(ufunc: Any, /, *arguments: Any, **options: Any) -> Any:
        if len(arguments) == ufunc.nin + 1 and ufunc.nout == 1:
            arguments, options = arguments[:-1], options | {"out": arguments[-1]}
        elif ufunc.nin < len(arguments) <= ufunc.nargs:
            outputs = arguments[ufunc.nin :] + (None,) * (ufunc.nargs - len(arguments))
            arguments, options = arguments[: ufunc.nin], options | {"out": outputs}
        if "signature" in options:
            check_signature(ufunc, arguments, options["signature"])
        is_narrowing = "dtype" in options and is_narrow_dtype(options["dtype"])
        if is_narrowing and ufunc.nout > 1:
            if any(map(is_truncated, arguments)):
                raise_overflow(f"{ufunc.__name__} with `dtype`")
            is_narrowing = False
        if not is_narrowing and (ufunc not in UFUNCS or (arguments and is_float(arguments[0]))):
            if "out" in options:
                return call_with_output(functools.partial(original, ufunc), arguments, options)
            return original(ufunc, *arguments, **options)
        return call_arithmetic(functools.partial(original, ufunc), arguments, options)

    return call_ufunc


def is_float(value: Any) -> bool:
    return isinstance(value, float) or (type(value) is np.ndarray and value.dtype.kind == "f")


def wrap_reduction(names: Sequence[str], original: Any) -> Any:
    """`names` are those of the parameters after the array."""

    def reduce_array(ufunc: Any, /, array: Any, *arguments: Any, **options: Any) -> Any:
        if not isinstance(array, (np.ndarray, list, tuple, range)):
            return original(ufunc, array, *arguments, **options)
        options.update(zip(names, arguments, strict=False))
        function = functools.partial(original, ufunc)
        dtype, output = options.get("dtype"), options.get("out")
        # Without `dtype`, the type of `out` is that of the intermediate results.
        may_overflow = ufunc in UFUNCS and (output is None or not is_wide(output))
        if not (may_overflow or is_narrow_dtype(dtype)):
            return call_with_output(function, [array], options)
        kind = np.asarray(array).dtype.kind
        if dtype is None and kind == "u" and output is None and ufunc in (np.add, np.multiply):
            options["dtype"] = np.uint64
        if kind == "b" or (dtype is None and kind != "i"):
            return call_with_output(function, [array], options)
        is_ambiguous = dtype is not None and dtype is not int
        return call_arithmetic(function, [array], options, is_ambiguous, is_reduction=True)

    return reduce_array


def wrap_product(operand_count: int | None, original: Any) -> Any:
    def multiply_arrays(*arguments: Any, **options: Any) -> Any:
        if original.__name__ == "dot" and len(arguments) == 3:
            arguments, options = arguments[:-1], options | {"out": arguments[-1]}
        operands = arguments[:operand_count]
        rest = arguments[len(operands) :]
        return call_arithmetic(
            lambda *items, **keywords: original(*items, *rest, **keywords), operands, options
        )

    return multiply_arrays


def wrap_outer(original: Any) -> Any:
    def combine_pairs(ufunc: Any, /, *operands: Any, **options: Any) -> Any:
        if ufunc.__name__ not in UFUNC_NAMES.split():
            return original(ufunc, *operands, **options)
        return call_arithmetic(functools.partial(original, ufunc), operands, options)

    return combine_pairs


def wrap_update(original: Any) -> Any:
    def update_elements(ufunc: Any, array: Any, /, *arguments: Any) -> None:
        is_checked = is_int32(array) and (
            ufunc.__name__ in UFUNC_NAMES.split() or any(map(is_wide, arguments[1:]))
        )
        if is_checked:
            original(ufunc, wide := array.astype(np.int64), *arguments)
        original(ufunc, array, *arguments)
        if is_checked and not np.array_equal(array, wide):
            raise_overflow(f"{ufunc.__name__}.at")

    return update_elements


def wrap_operator(name: str, original: Any) -> Any:
    wide_operator = getattr(np.int64, name)
    narrow_types = (bool, int, np.int8, np.uint8, np.int16, np.uint16, np.intc, np.int32)

    def apply_operator(scalar: Any, /, *operands: Any) -> Any:
        if (not operands or type(operands[0]) in narrow_types) and not state.is_wrapping:
            wide = wide_operator(np.int64(scalar), *operands)
            if wide is not NotImplemented and not -(2**31) <= wide < 2**31:
                state.has_ambiguous_overflow = True
                return wide
        return original(scalar, *operands)

    return apply_operator


def is_truncated(value: Any) -> bool:
    """Whether `value` has an element that fits in 64 bits, but not in 32."""
    values = np.asarray(value)
    if values.dtype.kind not in "iufmM" or np.can_cast(values.dtype, np.int32):
        return False
    numbers = values.astype(np.int64) if values.dtype.kind in "mM" else values
    with np.errstate(all="ignore"):
        is_outside = (numbers >= 2**31) | (numbers < -(2**31))
        return bool(np.any(is_outside & (np.abs(numbers.astype(float)) <= 2.0**63)))


def check_fields(result: Any, source: Any) -> None:
    """A cast copies a structured `source` by field index, and any other array to every field."""
    if isinstance(source, np.ndarray) and source.dtype != result.dtype:
        result, source, names = np.asarray(result), np.asarray(source), source.dtype.names
        for index, name in enumerate(result.dtype.names):
            check_assignment(result[name], source[names[index]] if names else source)


def wrap_conversion(original: Any) -> Any:
    def convert_array(*arguments: Any, **options: Any) -> Any:
        for name in () if arguments else options.keys() & {"a", "object"}:
            arguments = (options.pop(name),)
        result = original(*arguments, **options)
        dtype = arguments[1] if len(arguments) > 1 else options.get("dtype")
        if dtype is None or not arguments:
            return result
        if not is_int32(result):
            if isinstance(result, np.ndarray) and result.dtype.names:
                check_fields(result, arguments[0])
            return result
        if not (isinstance(arguments[0], (str, bytes)) or is_truncated(arguments[0])):
            return result
        if len(arguments) > 1:
            wide = original(arguments[0], np.int64, *arguments[2:], **options)
        else:
            wide = original(arguments[0], **options | {"dtype": np.int64})
        is_default = dtype is int or (isinstance(dtype, str) and dtype == "int")
        return choose_result(result, wide, not is_default)

    return convert_array


def wrap_range(original: Any) -> Any:
    def create_range(*arguments: Any, **options: Any) -> Any:
        result = original(*arguments, **options)
        if is_int32(result) and len(result) > 2:
            first, second = result[:2].tolist()
            if not -(2**31) <= first + (second - first) * (len(result) - 1) < 2**31:
                wide = original(*arguments[:3], **options | {"dtype": np.int64})
                return choose_result(result, wide, is_ambiguous=True)
        return result

    return create_range


def wrap_concatenation(original: Any) -> Any:
    def concatenate_arrays(arrays: Any, /, *arguments: Any, **options: Any) -> Any:
        result = original(arrays, *arguments, **options)
        if options.get("dtype") is None or not is_int32(result):
            return result
        wide = original(arrays, *arguments, **options | {"dtype": np.int64})
        return choose_result(result, wide, is_ambiguous=options["dtype"] is not int)

    return concatenate_arrays


def wrap_choice(original: Any) -> Any:
    """The original casts a Python integer to the default integer without a check."""

    def choose_elements(indexes: Any, /, *choices: Any, **options: Any) -> Any:
        result = original(indexes, *choices, **options)
        if not is_int32(result) or options.get("out") is not None:
            return result
        items = choices[0] if len(choices) == 1 else choices
        wide = original(indexes, [np.asarray(item, np.int64) for item in items], **options)
        return choose_result(result, wide, is_ambiguous=True)

    return choose_elements


def wrap_selection(output_index: int, original: Any) -> Any:
    """For a function that casts the elements that it selects to the type of `out`."""

    def select_elements(*arguments: Any, **options: Any) -> Any:
        is_positional = len(arguments) > output_index
        if is_int32(arguments[output_index] if is_positional else options.get("out")):
            if is_positional:
                rest = arguments[output_index + 1 :]
                selected = original(*arguments[:output_index], None, *rest, **options)
            else:
                selected = original(*arguments, **options | {"out": None})
            if is_truncated(selected):
                raise_overflow("an operation in place or with `out`")
        return original(*arguments, **options)

    return select_elements


def wrap_take(original: Any) -> Any:
    """The original truncates `indices` before it applies `mode`."""

    def take_elements(
        array: Any, /, indices: Any, axis: Any = None, out: Any = None, mode: Any = "raise"
    ) -> Any:
        if mode in ("wrap", "clip") and is_truncated(indices):
            length = np.size(array, axis)
            indices = np.mod(indices, length) if mode == "wrap" else np.clip(indices, 0, length)
        return original(array, indices, axis, out, mode)

    return take_elements


def check_assignment(array: Any, value: Any, count: int | None = None) -> None:
    """Only the first `count` elements of `value` are assigned."""
    is_suspect = array.dtype.char == "l" and type(value) is not int and is_truncated(value)
    if is_suspect and is_truncated(np.ravel(value)[:count]):
        raise_overflow("an assignment")


def wrap_assignment(original: Any) -> Any:
    def assign_elements(array: Any, key: Any, value: Any, /) -> None:
        if array.dtype.char == "l":
            check_assignment(array, value)
        original(array, key, value)

    return assign_elements


def wrap_flat_assignment(original: Any) -> Any:
    def assign_elements(iterator: Any, key: Any, value: Any, /) -> None:
        if iterator.base.dtype.char == "l":
            check_assignment(iterator.base, value, np.size(iterator[key]))
        original(iterator, key, value)

    return assign_elements


def wrap_fill(original: Any) -> Any:
    def fill_array(array: Any, /, value: Any) -> None:
        check_assignment(array, value, array.size)
        original(array, value)

    return fill_array


def wrap_put(original: Any) -> Any:
    def put_elements(array: Any, /, indices: Any, values: Any, mode: Any = "raise") -> None:
        check_assignment(array, values, np.size(indices))
        original(array, indices, values, mode)

    return put_elements


def wrap_masked_put(original: Any) -> Any:
    """NumPy refuses wide arrays and lists here, but not its own scalars."""

    def put_elements(array: Any, /, mask: Any, values: Any) -> None:
        if is_int32(array) and isinstance(values, np.generic):
            check_assignment(array, values, int(np.count_nonzero(mask)))
        original(array, mask, values)

    return put_elements


def wrap_copy(original: Any) -> Any:
    def copy_elements(dst: Any, src: Any, *arguments: Any, **options: Any) -> None:
        selection = arguments[1] if len(arguments) > 1 else get_selection(options)
        if is_int32(dst) and is_truncated(src) and is_truncated(np.where(selection, src, 0)):
            raise_overflow("a fill value or a copy")
        original(dst, src, *arguments, **options)

    return copy_elements


def wrap_constructor(_: Any) -> Any:
    """The original would call this again."""
    return lambda _type, value=0, /: np.array(value, np.int32, subok=True)[()]


def install_checks() -> None:
    wrap_attribute(np.ufunc, "__call__", wrap_call)
    wrap_attribute(np.ufunc, "outer", wrap_outer)
    wrap_attribute(np.ufunc, "at", wrap_update)
    names = ["indices", "axis", "dtype", "out", "keepdims", "initial", "where"]
    for name, start in (("reduce", 1), ("accumulate", 1), ("reduceat", 0)):
        wrap_attribute(np.ufunc, name, functools.partial(wrap_reduction, names[start:]))
    rebind_reductions()
    for name in (f"__{item}__" for item in OPERATOR_NAMES.split()):
        wrap_attribute(np.int32, name, functools.partial(wrap_operator, name))
    for name in ("dot", "vdot", "inner", "convolve", "correlate"):
        wrap_attribute(np, name, functools.partial(wrap_product, 2))
    wrap_attribute(np, "einsum", functools.partial(wrap_product, None))
    wrap_attribute(np.ndarray, "dot", functools.partial(wrap_product, 2))
    wrap_attribute(np.ndarray, "__setitem__", wrap_assignment)
    wrap_attribute(np.flatiter, "__setitem__", wrap_flat_assignment)
    wrap_attribute(np.ndarray, "fill", wrap_fill)
    wrap_attribute(np.ndarray, "put", wrap_put)
    wrap_attribute(np, "putmask", wrap_masked_put)
    wrap_attribute(sys.modules["numpy.lib._function_base_impl"], "_place", wrap_masked_put)
    flat = vars(np.ndarray)["flat"]
    type.__setattr__(np.ndarray, "flat", property(flat.__get__, wrap_fill(flat.__set__)))
    # Unlike the default integer, these are never the type of an index.
    for aliases in (vars(np), np.sctypeDict):
        aliases.update(uint=np.uint64, ulong=np.uint64)
    wrap_attribute(np.int32, "__new__", wrap_constructor)
    # `numpy.full` and `numpy.full_like` call the second.
    for module in (np, sys.modules["numpy._core.multiarray"]):
        wrap_attribute(module, "copyto", wrap_copy)
    for owner in (np.ndarray, np.generic):
        wrap_attribute(owner, "astype", wrap_conversion)
    for name in ("array", "asarray", "asanyarray", "ascontiguousarray", "asfortranarray"):
        wrap_attribute(np, name, wrap_conversion)
    wrap_attribute(np, "fromstring", wrap_conversion)
    wrap_attribute(np, "arange", wrap_range)
    wrap_attribute(np, "concatenate", wrap_concatenation)
    wrap_attribute(np, "concatenate", functools.partial(wrap_selection, 2))
    wrap_attribute(np.ndarray, "choose", wrap_choice)
    wrap_attribute(np.ndarray, "take", wrap_take)
    # `choose` takes `out` only by keyword.
    for name, output_index in (("take", 3), ("compress", 3), ("choose", sys.maxsize)):
        wrap_attribute(np.ndarray, name, functools.partial(wrap_selection, output_index))
    # NumPy's modules bound the originals at their import. These multiply or convert users' values.
    vars(sys.modules["numpy._core._asarray"]).update(array=np.array, asanyarray=np.asanyarray)
    vars(sys.modules["numpy._core.numeric"]).update(
        array=np.array, concatenate=np.concatenate, convolve=np.convolve, dot=np.dot
    )
    vars(sys.modules["numpy.lib._function_base_impl"]).update(array=np.array, asarray=np.asarray)
    vars(sys.modules["numpy.linalg._linalg"]).update(dot=np.dot)
    vars(np).update(concat=np.concatenate)
    # For the types in this set, pandas subtracts in compiled code instead of with NumPy.
    sys.modules["pandas.core.algorithms"]._diff_special.discard("int32")


def run_function(function: Callable[[], None], names_int32: bool) -> None:
    """`function` writes the step's output, and `names_int32` tells whether its source names that.

    The runtime has one type for the default integer and for `int32`. If either may be meant, an
    overflow is accepted only if wrapping gives the same output.
    """
    function()
    input_types, _ = json.loads(Path("/in/types").read_text())
    has_int32_input = any(dtype == "<i4" for dtype, _ in input_types)
    if state.has_ambiguous_overflow and (names_int32 or has_int32_input):
        output = Path("/out/values").read_bytes()
        state.is_wrapping = True
        function()
        if Path("/out/values").read_bytes() != output:
            raise_overflow("an operation")
    if state.errors:
        raise state.errors[0]
