"""Numba's decorators, which here leave a function to the interpreter."""

import ast
import functools
import inspect
import re
import sys
import warnings
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

__version__ = "0.61.2"

Function = Callable[..., Any]
prange = range
# The function that `detect_overflow` is running, if any. The sandbox has one thread.
active_functions: list[Any] = []
# A value of these types in a signature needs no conversion.
UNCONVERTED_NAMES = ("none", "Omitted", "string", "unicode_type", "void")
# These types need none either, and match any value but a number or an array of numbers.
OBJECT_PATTERN = re.compile(r"(Dict|Function|List)Type|List|NPDatetime|NPTimedelta|pyobject|Set")
SCALAR_PATTERN = re.compile(r"bool|(complex|float|u?int)\d+|u?intc|[cfiu]\d+|b1|double")
SCALAR_ALIASES = {"boolean": "bool", "bool_": "bool", "int_": "int64", "intp": "int64"}
# The ufuncs of the operators whose results are integers.
INTEGER_UFUNCS: set[np.ufunc] = {np.add, np.subtract, np.multiply, np.floor_divide, np.remainder}
INTEGER_UFUNCS |= {np.power, np.left_shift, np.right_shift}
INTEGER_UFUNCS |= {np.bitwise_and, np.bitwise_or, np.bitwise_xor}


class Type:
    """A scalar or array type. Calling it gives a signature, or converts a number."""

    def __init__(self, name: str) -> None:
        self.name = name

    def __getitem__(self, _key: Any) -> "Type":
        return Type(f"{self.name}[:]")

    def __call__(self, *arguments: Any) -> Any:
        if all(isinstance(item, Type) for item in arguments):
            return f"{self.name}({', '.join(item.name for item in arguments)})"
        return np.dtype(self.name).type(*arguments)

    @property
    def dtype(self) -> np.dtype[Any]:
        return np.dtype(self.name.removesuffix("[:]"))


boolean, void = Type("bool"), Type("void")
bool_, intp = boolean, Type("int64")
float32, float64 = Type("float32"), Type("float64")
int8, int16, int32, int64 = (Type(f"int{bits}") for bits in (8, 16, 32, 64))
uint8, uint16, uint32, uint64 = (Type(f"uint{bits}") for bits in (8, 16, 32, 64))


def split_signature(signature: Any) -> list[tuple[str, str]]:
    """The name and the brackets of the result's type, if there is one, and of each parameter's."""
    if not isinstance(signature, str):
        signature = ", ".join(item.name for item in signature)
    return [item for item in re.findall(r"([a-z]\w*)(\[.*?\])?", signature) if item[0] != "void"]


def parse_types(signature: Any) -> list[np.dtype[Any]]:
    return [np.dtype(name.replace("boolean", "bool")) for name, _ in split_signature(signature)]


def select_types(loops: list[list[np.dtype[Any]]], arguments: Sequence[Any]) -> Any:
    """The first loop whose leading types hold the arguments."""
    for types in loops:
        pairs = zip(arguments, types, strict=False)
        if all(np.result_type(item, dtype) == dtype for item, dtype in pairs):
            return types
    raise TypeError(f"no signature of {loops} fits {list(map(np.result_type, arguments))}")


def wrap_narrow_operator(name: str, original: Function) -> Function:
    def apply_operator(scalar: Any, other: Any) -> Any:
        if active_functions and isinstance(other, (int, np.bool, np.integer)):
            is_unsigned = all(isinstance(item, np.unsignedinteger) for item in (scalar, other))
            return getattr(np.uint64(scalar) if is_unsigned else np.int64(scalar), name)(other)
        return original(scalar, other)

    return apply_operator


def is_narrow_integer(value: Any) -> bool:
    """Libraries need their arrays of indexes to keep the type `intp`."""
    dtype = value.dtype if isinstance(value, (np.generic, np.ndarray)) else np.dtype(object)
    return dtype.kind in "iu" and dtype.itemsize < 8 and dtype.type is not np.intp


def widen_operands(operands: Sequence[Any]) -> Sequence[Any]:
    """A Python integer is an `int64` in Numba, whereas NumPy gives it the other operand's type."""
    if int in map(type, operands) and any(map(is_narrow_integer, operands)):
        return [np.int64(item) if type(item) is int else item for item in operands]
    return operands


def wrap_array_power(original: Function) -> Function:
    """Unlike the other operators, it may not pass its operands to a ufunc."""
    return lambda *operands: original(*(widen_operands(operands) if active_functions else operands))


def wrap_ufunc_call(original: Function) -> Function:
    def call_ufunc(ufunc: Any, /, *arguments: Any, **options: Any) -> Any:
        if not (active_functions and ufunc in INTEGER_UFUNCS):
            return original(ufunc, *arguments, **options)
        operands, outputs = widen_operands(arguments[:2]), (*arguments[2:], options.get("out"))
        # A widened operand must not fail `codes |= codes << 1` for unsigned `codes`.
        if any(map(is_narrow_integer, outputs)) and np.result_type(*operands).kind == "i":
            options.setdefault("casting", "unsafe")
        return original(ufunc, *operands, *arguments[2:], **options)

    return call_ufunc


@functools.cache
def widen_silent_operators() -> None:
    """NumPy reports no overflow of these, so they get Numba's 64 bits in its functions."""
    # Only the sandbox may change NumPy's types.
    if sys.platform != "wasi":
        return
    wrap_attribute = sys.modules["hashfold.functions.wrapping"].wrap_attribute
    operators = [(np.bool, "__add__"), (np.bool, "__radd__")]
    owners = (np.bool, np.int8, np.int16, np.intc, np.uint8, np.uint16, np.uintc)
    names = ("__lshift__", "__rlshift__", "__pow__", "__rpow__")
    operators += [(owner, name) for owner in owners for name in names]
    for owner, name in operators:
        wrap_attribute(owner, name, functools.partial(wrap_narrow_operator, name))
    wrap_attribute(np.ndarray, "__pow__", wrap_array_power)
    wrap_attribute(np.ufunc, "__call__", wrap_ufunc_call)


def check_integers(function: Function) -> Function:
    """Python's integers are unbounded, and Numba's have 64 bits. The first call adds the checks."""
    if sys.platform != "wasi" or not inspect.isfunction(function):
        return function
    checks = sys.modules["hashfold.functions.integer_checks"]
    compile_function = functools.cache(lambda: checks.add_integer_checks(function))

    @functools.wraps(function)
    def call_function(*arguments: Any, **options: Any) -> Any:
        # Numba would take a larger argument for a `uint64`.
        return compile_function()(*map(checks.check_integer, arguments), **options)

    return call_function


def detect_overflow(function: Any) -> Any:
    """Numba widens narrow scalars to 64 bits, where NumPy's arithmetic would wrap around."""
    message = "overflow encountered in scalar"
    widen_silent_operators()

    @functools.wraps(function)
    def call_function(*arguments, **options):  # type: ignore[no-untyped-def]
        # Nested calls are frequent, and the outermost one has installed the filter.
        if active_functions:
            return function(*arguments, **options)
        with warnings.catch_warnings(), np.errstate(over="warn"):
            warnings.filterwarnings("error", message, RuntimeWarning)
            # Python inverts a `bool` as an integer, and Numba as a truth value.
            warnings.filterwarnings("error", "Bitwise inversion '~' on bool", DeprecationWarning)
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


def parse_type(node: ast.expr) -> Any:
    """A scalar's dtype, a list of an array's dtype, a tuple of types, or `None` for any value."""
    match node:
        case ast.Name(name) if name in UNCONVERTED_NAMES:
            return None
        case ast.Name(name) if SCALAR_PATTERN.fullmatch(name := SCALAR_ALIASES.get(name, name)):
            return np.dtype(name)
        case ast.Name(name) | ast.Call(ast.Name(name)) if OBJECT_PATTERN.fullmatch(name):
            return np.dtype(object)
        case ast.Call(ast.Name("optional" | "Optional"), [item]):
            return parse_type(item)
        case ast.Subscript(element) | ast.Call(ast.Name("Array"), [element, *_]):
            return [parse_type(element)]
        case ast.Call(ast.Name("Tuple"), [ast.List(items) | ast.Tuple(items)]):
            return tuple(map(parse_type, items))
        case ast.Call(ast.Name("UniTuple"), [item, ast.Constant(int(count))]):
            return (parse_type(item),) * count
    raise TypeError(f"the Numba type {ast.unparse(node)} is not supported; omit the signature")


@functools.cache
def parse_signature(text: str) -> tuple[Any, tuple[Any, ...]]:
    """The types of the result and of the parameters."""
    node = ast.parse(text.strip(), mode="eval").body
    if isinstance(node, ast.Call):
        return parse_type(node.func), tuple(map(parse_type, node.args))
    return None, tuple(map(parse_type, node.elts if isinstance(node, ast.Tuple) else [node]))


def rate_conversion(value: Any, expected: Any) -> int:
    """In Numba's order: 0 if exact, then a promotion, a safe and an unsafe cast, and no match."""
    if expected is None:
        return 0
    if isinstance(expected, tuple):
        is_tuple = isinstance(value, tuple)
        return max(map(rate_conversion, value, expected), default=0) if is_tuple else 4
    has_dtype = isinstance(value, complex | float | int | np.generic | np.ndarray)
    actual = np.asarray(value).dtype if has_dtype else np.dtype(object)
    is_numeric = actual.kind in "biufc"
    if isinstance(expected, np.dtype) and expected.kind == "O":
        return 4 if is_numeric else 0
    if not is_numeric:
        return 4
    if isinstance(expected, list) or np.ndim(value) > 0:
        return (
            0 if np.ndim(value) > 0 and isinstance(expected, list) and [actual] == expected else 4
        )
    if not np.can_cast(actual, expected):
        return 3
    return 0 if actual == expected else 1 if actual.kind == expected.kind else 2


def convert_value(value: Any, expected: Any) -> Any:
    """Numba converts no array or object, nor the `None` of an optional type."""
    if value is None:
        return None
    if isinstance(expected, tuple):
        return getattr(value, "_make", tuple)(map(convert_value, value, expected))
    is_scalar = isinstance(expected, np.dtype) and expected.kind != "O"
    return np.asarray(value).astype(expected)[()] if is_scalar else value


def apply_signatures(function: Function, texts: Sequence[str]) -> Function:
    parameters = inspect.signature(function)

    @functools.wraps(function)
    def call_function(*arguments: Any, **options: Any) -> Any:
        bound = parameters.bind(*arguments, **options)
        bound.apply_defaults()
        signatures = [
            item for item in map(parse_signature, texts) if len(item[1]) == len(bound.args)
        ]
        if not signatures:
            raise TypeError(f"no signature of {texts} has {len(bound.args)} parameters")
        result_type, types = min(
            signatures, key=lambda item: sorted(map(rate_conversion, bound.args, item[1]))[::-1]
        )
        return convert_value(function(*convert_value(bound.args, types)), result_type)

    return call_function


def jit(signatures: Any = None, locals: Any = None, **_options: Any) -> Any:
    if callable(signatures):
        return jit(None, locals)(signatures)
    texts = [
        item if isinstance(item, str) else f"({''.join(f'{part.name}, ' for part in item)})"
        for item in (signatures if isinstance(signatures, list) else filter(None, [signatures]))
    ]

    def decorate(function: Function) -> Any:
        def refuse_call(*_arguments: Any, **_options: Any) -> Any:
            raise TypeError(f"the Numba option locals of {function.__name__} is not supported")

        checked = check_integers(function)
        typed = apply_signatures(checked, texts) if texts else checked
        wrapper = detect_overflow(refuse_call if locals else typed)
        wrapper.py_func = function
        return wrapper

    return decorate


njit = jit


def vectorize(signatures: Any = None, **_options: Any) -> Any:
    if callable(signatures):
        return vectorize()(signatures)
    texts = [signatures] if isinstance(signatures, str) else signatures or []
    loops = [[*types[1:], types[0]] for types in map(parse_types, texts)]

    def decorate(function: Function) -> Any:
        function = check_integers(function)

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
    signatures = [signatures] if isinstance(signatures, str) else signatures
    loops = list(map(parse_types, signatures))
    are_arrays = [bool(brackets) for _, brackets in split_signature(signatures[0])]
    input_dims, output_dims = (
        [re.findall(r"\w+", term) for term in re.findall(r"\(.*?\)", side)]
        for side in layout.split("->")
    )

    def decorate(function: Function) -> Any:
        function = check_integers(function)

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
            # A scalar argument that the signature declares as an array has one element.
            inputs = [
                item[..., None] if is_array and not dims else item
                for item, dims, is_array in zip(inputs, input_dims, are_arrays, strict=False)
            ]
            # A function assigns a scalar result to index 0.
            views = [item[..., None] if item.ndim == len(shape) else item for item in outputs]
            for index in np.ndindex(shape):
                function(*(item[index].copy() for item in inputs), *(x[index] for x in views))
            return outputs[0][()] if len(outputs) == 1 else tuple(outputs)

        return detect_overflow(call_function)

    return decorate
