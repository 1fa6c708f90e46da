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
}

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


def find_errors(name: str, operands: Sequence[Any], result: Any) -> dict[str, Any]:
    """By kind, the elements of `result` that have the error."""
    if result.dtype.kind in "iu":
        return {"divide": operands[-1] == 0} if name in DIVISION_NAMES else {}
    if result.dtype.kind not in "fc" or (name not in UNDERFLOW_NAMES and np.isfinite(result).all()):
        return {}
    has_nan, is_finite, has_zero = (
        functools.reduce(combine, map(test, operands))
        for combine, test in (
            (np.logical_or, np.isnan),
            (np.logical_and, np.isfinite),
            (np.logical_or, np.logical_not),
        )
    )
    is_infinite, is_pole = np.isinf(result) & is_finite, has_zero | (name in POLE_NAMES)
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
    function: Callable[[], Any], name: str, operands: Sequence[Any], is_selected: Any = True
) -> Any:
    """Unless `name` is that of an elementwise ufunc, any element may enter any result."""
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
        if name == "cast" and values.dtype.kind in "iu" and arrays[0].dtype.kind == "f":
            errors = {"invalid": ~np.isfinite(arrays[0])}
        else:
            if name in ("reduce", "accumulate", "matmul"):
                arrays = [np.max(np.abs(item), initial=1) for item in arrays]
            errors = find_errors(name, arrays, values)
        kinds = [kind for kind, elements in errors.items() if np.any(elements & is_selected)]
    finally:
        state.is_checking = False
    for kind in kinds:
        report_error(kind, name)
    return result


def wrap_call(original: Any) -> Any:
    def call_ufunc(ufunc: Any, /, *arguments: Any, **options: Any) -> Any:
        function = functools.partial(original, ufunc, *arguments, **options)
        name = ufunc.__name__
        if id(vars(np).get(name)) != id(ufunc) or (ufunc.signature and name != "matmul"):
            return function()
        is_selected = np.asarray(get_selection(options))
        return call_and_report(function, name, arguments[: ufunc.nin], is_selected)

    return call_ufunc


def wrap_reduction(name: str, original: Any) -> Any:
    def reduce_array(ufunc: Any, /, array: Any, *arguments: Any, **options: Any) -> Any:
        function = functools.partial(original, ufunc, array, *arguments, **options)
        is_checked = ufunc in (np.add, np.multiply)
        return call_and_report(function, name, [array]) if is_checked else function()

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
    for name in ("reduce", "accumulate"):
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
