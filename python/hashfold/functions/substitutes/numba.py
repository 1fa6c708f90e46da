"""Numba's decorators, which here leave a function to the interpreter."""

import functools
import re
import warnings
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

__version__ = "0.61.2"

Function = Callable[..., Any]
prange = range
# The function that `detect_overflow` is running, if any. The sandbox has one thread.
active_functions: list[Any] = []


class Type:
    """A scalar or array type. Calling it gives a signature, or converts a number."""

    def __init__(self, name: str) -> None:
        self.name = name

    def __getitem__(self, _key: Any) -> "Type":
        return self

    def __call__(self, *arguments: Any) -> Any:
        if all(isinstance(item, Type) for item in arguments):
            return ", ".join(item.name for item in (self, *arguments))
        return np.dtype(self.name).type(*arguments)

    @property
    def dtype(self) -> np.dtype[Any]:
        return np.dtype(self.name)


boolean, void = Type("bool"), Type("void")
bool_, intp = boolean, Type("int64")
float32, float64 = Type("float32"), Type("float64")
int8, int16, int32, int64 = (Type(f"int{bits}") for bits in (8, 16, 32, 64))
uint8, uint16, uint32, uint64 = (Type(f"uint{bits}") for bits in (8, 16, 32, 64))


def parse_types(signature: Any) -> list[np.dtype[Any]]:
    """Those of the result, if the signature has one, and of the parameters."""
    if not isinstance(signature, str):
        signature = ", ".join(item.name for item in signature)
    names = re.findall(r"[a-z]\w*", re.sub(r"\[.*?\]", "", signature))
    return [np.dtype(name.replace("boolean", "bool")) for name in names if name != "void"]


def select_types(loops: list[list[np.dtype[Any]]], arguments: Sequence[Any]) -> Any:
    """The first loop whose leading types hold the arguments."""
    for types in loops:
        pairs = zip(arguments, types, strict=False)
        if all(np.result_type(item, dtype) == dtype for item, dtype in pairs):
            return types
    raise TypeError(f"no signature of {loops} fits {list(map(np.result_type, arguments))}")


def detect_overflow(function: Any) -> Any:
    """Numba widens narrow scalars to 64 bits, where NumPy's arithmetic would wrap around."""
    message = "overflow encountered in scalar"

    @functools.wraps(function)
    def call_function(*arguments, **options):  # type: ignore[no-untyped-def]
        # Nested calls are frequent, and the outermost one has installed the filter.
        if active_functions:
            return function(*arguments, **options)
        with warnings.catch_warnings(), np.errstate(over="warn"):
            warnings.filterwarnings("error", message, RuntimeWarning)
            active_functions.append(function)
            try:
                return function(*arguments, **options)
            except RuntimeWarning as warning:
                if not str(warning).startswith(message):
                    raise
                raise OverflowError(
                    f"{warning} in a Numba function, which is interpreted with NumPy's rules "
                    "for types; convert its arguments to int64 or float64"
                ) from warning
            finally:
                active_functions.clear()

    return call_function


def jit(function: Any = None, **_options: Any) -> Any:
    if not callable(function):
        return jit
    wrapper = detect_overflow(function)
    wrapper.py_func = function
    return wrapper


njit = jit


def vectorize(signatures: Any = None, **_options: Any) -> Any:
    if callable(signatures):
        return vectorize()(signatures)
    texts = [signatures] if isinstance(signatures, str) else signatures or []
    loops = [[*types[1:], types[0]] for types in map(parse_types, texts)]

    def decorate(function: Function) -> Any:
        @functools.wraps(function)
        def call_function(*arguments: Any) -> Any:
            if loops:
                *types, result_type = select_types(loops, arguments)
                arrays = map(np.asarray, arguments, types)
                return np.vectorize(function, [result_type])(*arrays)[()]
            # Unlike `numpy.vectorize`, this gives the result a type that holds all of its values.
            elements = np.broadcast(*arguments, 0)
            results = np.array([function(*items[:-1]) for items in elements])
            return results.reshape(elements.shape)[()]

        return detect_overflow(call_function)

    return decorate


def guvectorize(signatures: Any, layout: str, **_options: Any) -> Any:
    loops = list(map(parse_types, [signatures] if isinstance(signatures, str) else signatures))
    input_dims, output_dims = (
        [re.findall(r"\w+", term) for term in re.findall(r"\(.*?\)", side)]
        for side in layout.split("->")
    )

    def decorate(function: Function) -> Any:
        @functools.wraps(function)
        def call_function(*arguments: Any) -> Any:
            types = select_types(loops, arguments)
            sizes: dict[str, int] = {}
            loop_shapes = []
            arrays = list(map(np.asarray, arguments, types))
            for array, dims in zip(arrays, input_dims, strict=True):
                loop_shapes.append(array.shape[: array.ndim - len(dims)])
                sizes.update(zip(dims, array.shape[array.ndim - len(dims) :], strict=True))
            shape = np.broadcast_shapes(*loop_shapes)
            core_shapes = [tuple(map(sizes.__getitem__, dims)) for dims in input_dims + output_dims]
            inputs = [np.broadcast_to(x, shape + core_shapes[i]) for i, x in enumerate(arrays)]
            pairs = list(zip(core_shapes, types, strict=True))[len(inputs) :]
            outputs = [np.zeros(shape + core_shape, dtype) for core_shape, dtype in pairs]
            # A function assigns a scalar result to index 0.
            views = [item[..., None] if item.ndim == len(shape) else item for item in outputs]
            for index in np.ndindex(shape):
                function(*(item[index].copy() for item in inputs), *(x[index] for x in views))
            return outputs[0][()] if len(outputs) == 1 else tuple(outputs)

        return detect_overflow(call_function)

    return decorate
