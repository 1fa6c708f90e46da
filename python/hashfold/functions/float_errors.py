"""Reports floating-point errors, for which WebAssembly has no status flags, by their results.

These functions run in the sandbox, where they wrap NumPy's. Any edit changes users' hashes. The
checks are slow, so they start when a step first asks for more than NumPy's default warnings.
"""

import functools
import sys
import warnings
from collections.abc import Callable, Sequence
from types import SimpleNamespace
from typing import Any

import numpy as np

from hashfold.functions.wrapping import wrap_attribute

# By the keys of `numpy.errstate`: NumPy's description and status flag.
ERROR_KINDS = {
    "divide": ("divide by zero", 1),
    "over": ("overflow", 2),
    "under": ("underflow", 4),
    "invalid": ("invalid value", 8),
}
# An infinite result of these is a pole, whatever the operand.
POLE_NAMES = ("log", "log2", "log10", "log1p", "arctanh")
DIVISION_NAMES = ("divide", "floor_divide", "remainder", "fmod", "divmod")
UNDERFLOW_NAMES = ("multiply", "divide", "square", "power", "exp", "exp2")
OPERATOR_UFUNC_NAMES = {
    "add": "add",
    "sub": "subtract",
    "mul": "multiply",
    "truediv": "divide",
    "floordiv": "floor_divide",
    "mod": "remainder",
    "pow": "power",
    "divmod": "divmod",
}
# By a ufunc's method, its positional parameters after the array.
REDUCTION_PARAMETERS = {
    "reduce": ("axis", "dtype", "out", "keepdims", "initial", "where"),
    "accumulate": ("axis", "dtype", "out"),
    "reduceat": ("indices", "axis", "dtype", "out"),
}

# Maps a mask of each operand to the mask of the results that any marked element enters.
MaskCombiner = Callable[..., Any]

state = SimpleNamespace(is_installed=False, is_checking=False)


def rebind_reductions() -> None:
    """`ndarray.sum` and its like call methods that were bound at NumPy's import."""
    methods = sys.modules["numpy._core._methods"]
    vars(methods).update(umr_sum=np.add.reduce, umr_prod=np.multiply.reduce)
    vars(methods).update(umr_maximum=np.maximum.reduce, umr_minimum=np.minimum.reduce)


def get_selection(options: Any) -> Any:
    """A ufunc's `where`, for which NumPy's own functions may pass their marker of no value."""
    selection = options.get("where", True)
    return True if selection is vars(np)["_NoValue"] else selection


def combine_elementwise(*masks: Any) -> Any:
    return functools.reduce(np.logical_or, masks)


def combine_factors(options: Any, left: Any, right: Any) -> Any:
    """For `matmul` with `options`."""
    axes = {name: options[name] for name in ("axes",) if name in options}
    ones = [np.ones_like(left), np.ones_like(right)]
    return np.matmul(left, ones[1], **axes) | np.matmul(ones[0], right, **axes)


def combine_reduced(method: str, options: Any, mask: Any, initial_mask: Any = False) -> Any:
    """For a reduction by `method` with `options`."""
    selected = {name: options[name] for name in options.keys() - {"dtype", "initial", "out"}}
    return getattr(np.logical_or, method)(mask, **selected) | initial_mask


def find_cast_errors(operand: Any, result: Any) -> dict[str, Any]:
    if operand.dtype.kind == "f" and result.dtype.kind in "iu":
        # The processor converts to a signed integer of 32 or 64 bits, which is then truncated.
        limit = 2.0**31 if np.can_cast(result.dtype, np.intc) else 2.0**63
        values = np.trunc(operand.astype(np.float64))
        upper_limit = 2 * limit if result.dtype == np.uint64 else limit
        return {"invalid": ~((values >= -limit) & (values < upper_limit))}
    errors = find_errors("cast", [operand], result, combine_elementwise)
    if operand.dtype.kind == result.dtype.kind == "f" and result.itemsize < operand.itemsize:
        errors["under"] = (np.abs(operand) < np.finfo(result.dtype).tiny) & (result != operand)
    return errors


def find_errors(
    name: str, operands: Sequence[Any], result: Any, combine_masks: MaskCombiner
) -> dict[str, Any]:
    """By kind, the elements of `result` that have the error. `name` is that of a ufunc."""
    if result.dtype.kind in "iu":
        return {"divide": operands[-1] == 0} if name in DIVISION_NAMES else {}
    if result.dtype.kind not in "fc" or (name not in UNDERFLOW_NAMES and np.isfinite(result).all()):
        return {}
    has_nan, has_infinity, has_zero = (
        combine_masks(*map(test, operands)) for test in (np.isnan, np.isinf, np.logical_not)
    )
    is_finite = ~(has_nan | has_infinity)
    is_infinite = np.isinf(result) & is_finite
    is_pole = (has_zero & (name not in ("add", "multiply", "matmul"))) | (name in POLE_NAMES)
    is_tiny = (np.abs(result) < np.finfo(result.dtype).tiny) & (name in UNDERFLOW_NAMES)
    return {
        "divide": is_infinite & is_pole,
        "over": is_infinite & ~is_pole,
        "under": is_tiny & is_finite & ~has_zero,
        "invalid": np.isnan(result) & ~has_nan,
    }


def report_error(kind: str, name: str) -> None:
    (description, flag), mode = ERROR_KINDS[kind], dict(np.geterr())[kind]
    message = f"{description} encountered in {name}"
    if mode == "raise":
        raise FloatingPointError(message)
    handler: Any = np.geterrcall()
    if mode == "warn":
        warnings.warn(message, RuntimeWarning, stacklevel=4)
    elif mode == "call":
        handler(description, flag)
    elif mode == "log":
        handler.write(f"Warning: {message}\n")


def call_and_report(
    function: Callable[[], Any],
    name: str,
    operands: Sequence[Any],
    is_selected: Any = True,
    combine_masks: MaskCombiner = combine_elementwise,
    method: str | None = None,
) -> Any:
    """`name` is that of a ufunc, or `cast`. The message names a reduction's `method` instead."""
    plain_types = (np.ndarray, np.generic, int, float, complex, list, tuple)
    if state.is_checking or not all(isinstance(item, plain_types) for item in operands):
        return function()
    # The function may overwrite an operand.
    arrays = [np.array(item) for item in operands]
    result = function()
    first = result[0] if isinstance(result, tuple) else result
    if not isinstance(first, (np.ndarray, np.generic)) or any(
        item.dtype.kind not in "biufc" for item in arrays
    ):
        return result
    state.is_checking = True
    try:
        values = np.asarray(first)
        if name == "cast":
            errors = find_cast_errors(arrays[0], values)
        else:
            errors = find_errors(name, arrays, values, combine_masks)
        kinds = [kind for kind, elements in errors.items() if np.any(elements & is_selected)]
    finally:
        state.is_checking = False
    for kind in kinds:
        report_error(kind, method or name)
    return result


def wrap_call(original: Any) -> Any:
    def call_ufunc(ufunc: Any, /, *arguments: Any, **options: Any) -> Any:
        function = functools.partial(original, ufunc, *arguments, **options)
        name = ufunc.__name__
        if id(vars(np).get(name)) != id(ufunc) or (ufunc.signature and name != "matmul"):
            return function()
        is_selected = np.asarray(get_selection(options))
        combine_masks: MaskCombiner = combine_elementwise
        if name == "matmul":
            combine_masks = functools.partial(combine_factors, options)
        return call_and_report(function, name, arguments[: ufunc.nin], is_selected, combine_masks)

    return call_ufunc


def wrap_outer(original: Any) -> Any:
    def apply_to_pairs(ufunc: Any, /, *arguments: Any, **options: Any) -> Any:
        function, name = functools.partial(original, ufunc, *arguments, **options), ufunc.__name__
        if id(vars(np).get(name)) != id(ufunc):
            return function()
        is_selected = np.asarray(get_selection(options))
        return call_and_report(function, name, arguments[:2], is_selected, np.logical_or.outer)

    return apply_to_pairs


def wrap_reduction(method: str, original: Any) -> Any:
    def reduce_array(ufunc: Any, /, array: Any, *arguments: Any, **options: Any) -> Any:
        function = functools.partial(original, ufunc, array, *arguments, **options)
        if ufunc not in (np.add, np.multiply):
            return function()
        given = dict(zip(REDUCTION_PARAMETERS[method], arguments, strict=False)) | options
        given = {name: item for name, item in given.items() if item is not vars(np)["_NoValue"]}
        operands = [array] if given.get("initial") is None else [array, given["initial"]]
        combine_masks = functools.partial(combine_reduced, method, given)
        return call_and_report(function, ufunc.__name__, operands, True, combine_masks, method)

    return reduce_array


def wrap_conversion(original: Any) -> Any:
    def convert_array(array: Any, /, *arguments: Any, **options: Any) -> Any:
        function = functools.partial(original, array, *arguments, **options)
        return call_and_report(function, "cast", [array])

    return convert_array


def wrap_operator(name: str, is_reflected: bool, original: Any) -> Any:
    def apply_operator(scalar: Any, other: Any, /, *modulus: Any) -> Any:
        function = functools.partial(original, scalar, other, *modulus)
        # With an array, the operator calls a ufunc.
        if not np.isscalar(other):
            return function()
        return call_and_report(function, name, [other, scalar] if is_reflected else [scalar, other])

    return apply_operator


def install_error_checks() -> None:
    state.is_installed = True
    wrap_attribute(np.ufunc, "__call__", wrap_call)
    wrap_attribute(np.ndarray, "astype", wrap_conversion)
    wrap_attribute(np.ufunc, "outer", wrap_outer)
    for name in REDUCTION_PARAMETERS:
        wrap_attribute(np.ufunc, name, functools.partial(wrap_reduction, name))
    rebind_reductions()
    for owner in (np.float32, np.float64, np.int16, np.int32, np.int64):
        for operator, name in OPERATOR_UFUNC_NAMES.items():
            for prefix in ("", "r"):
                wrapper = functools.partial(wrap_operator, name, bool(prefix))
                wrap_attribute(owner, f"__{prefix}{operator}__", wrapper)


def wrap_setting(original: Any) -> Any:
    def change_setting(*arguments: Any, **options: Any) -> Any:
        words = {item for item in (*arguments, *options.values()) if isinstance(item, str)}
        if words & {"raise", "call", "log", "error", "always"} and not state.is_installed:
            install_error_checks()
        return original(*arguments, **options)

    return change_setting


def install_checks() -> None:
    wrap_attribute(np.errstate, "__init__", wrap_setting)
    wrap_attribute(np, "seterr", wrap_setting)
    wrap_attribute(warnings, "simplefilter", wrap_setting)
    wrap_attribute(warnings, "filterwarnings", wrap_setting)
