"""Keeps the runtime's index type, the 32-bit `intp`, out of a function's arithmetic.

The libraries' compiled code needs that type, so it stays inside them. It becomes `int64` when it
enters the user's code or a product, whatever its values. `numpy_patches.py` converts it back.
These functions run in the sandbox. Any edit changes users' hashes.
"""

import ast
import builtins
import functools
from types import CodeType
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr

from hashfold.functions.wrapping import wrap_attribute

WIDE_TYPES: dict[Any, Any] = {np.intp: np.int64, np.uintp: np.uint64}
# Names of types that have 64 bits on the client.
WIDE_NAMES = dict.fromkeys(["intp", "long", "l", "n", "p"], "int64")
WIDE_NAMES |= dict.fromkeys(["uintp", "ulong", "L", "N", "P"], "uint64")
# The runtime's `np.int32` is its index type, whereas `np.intc` stays narrow and wraps.
NARROW_TYPES: dict[Any, Any] = {np.intp: np.intc, np.uintp: np.uintc}
ARRAY_TYPES = (np.ndarray, np.generic, pd.Series, pd.Index, xr.DataArray, xr.Variable)
PRODUCT_NAMES = "multiply square power left_shift lcm matmul vecdot matvec vecmat"
PRODUCT_UFUNCS = {getattr(np, name) for name in PRODUCT_NAMES.split()}
NUMPY_UFUNCS = {item for item in vars(np).values() if isinstance(item, np.ufunc)}
WIDENING_NAME, NARROWING_NAME = "__widen_indexes__", "__get_narrow_type__"
CONVERTER_NAMES = dict.fromkeys(["intp", "uintp", "long", "ulong"], WIDENING_NAME)
CONVERTER_NAMES |= dict.fromkeys(["int32", "uint32"], NARROWING_NAME)


def get_narrow_type(value: Any) -> Any:
    return NARROW_TYPES.get(value, value) if type(value) is type else value


def widen_indexes(value: Any) -> Any:
    """`value` as on a 64-bit platform."""
    if isinstance(value, ARRAY_TYPES):
        dtype = value.dtype
        is_index = dtype.type in WIDE_TYPES and isinstance(dtype, np.dtype)
        return value.astype(WIDE_TYPES[dtype.type]) if is_index else value
    if isinstance(value, tuple):
        return widen_tuple(value)
    return WIDE_TYPES.get(value, value) if type(value) is type else value


def widen_tuple(value: tuple[Any, ...]) -> Any:
    items = list(map(widen_indexes, value))
    if all(item is original for item, original in zip(items, value, strict=True)):
        return value
    result = tuple.__new__(type(value), items)
    # SciPy's results have further attributes.
    getattr(result, "__dict__", {}).update(getattr(value, "__dict__", {}))
    return result


class IndexWidener(ast.NodeTransformer):
    """Passes the result of each call, and each name of C's `long`, to its converter."""

    def visit(self, node: ast.AST) -> ast.AST:
        self.generic_visit(node)
        if isinstance(node, ast.Call):
            dtypes = [keyword.value for keyword in node.keywords if keyword.arg == "dtype"]
            if getattr(node.func, "attr", None) in ("astype", "dtype", "iinfo", "view"):
                dtypes += node.args[:1]
            for dtype in dtypes:
                if isinstance(dtype, ast.Constant) and isinstance(dtype.value, str):
                    dtype.value = WIDE_NAMES.get(dtype.value, dtype.value)
            is_builtin = getattr(node.func, "id", None) in vars(builtins)
            converter = None if is_builtin else WIDENING_NAME
        elif isinstance(node, ast.Attribute | ast.Name) and isinstance(node.ctx, ast.Load):
            converter = CONVERTER_NAMES.get(node.id if isinstance(node, ast.Name) else node.attr)
        else:
            return node
        if converter is None:
            return node
        function = ast.copy_location(ast.Name(converter, ast.Load()), node)
        return ast.copy_location(ast.Call(function, [node], []), node)


def compile_function(source: str, file_name: str, mode: str) -> CodeType:
    tree: Any = IndexWidener().visit(ast.parse(source, file_name))
    code: CodeType = compile(tree, file_name, mode)
    return code


def widen_factor(value: Any) -> Any:
    """The unsigned type is no index in the libraries, but a `uint32` that must wrap."""
    is_index = isinstance(value, (np.ndarray, np.generic)) and value.dtype.type is np.intp
    return value.astype(np.int64) if is_index else value


@functools.cache
def list_long_operands(ufunc: Any) -> list[int]:
    """The indexes of the operands for which `ufunc` has a loop of C's `long`, but none of int64."""
    columns = zip(*(types[: ufunc.nin] for types in ufunc.types), strict=True)
    return [index for index, codes in enumerate(columns) if "l" in codes and "q" not in codes]


def narrow_operand(value: Any) -> Any:
    """Selects the integer loop of a special function. Larger values select its float loop."""
    if isinstance(value, (int, list, tuple, range, np.ndarray, np.generic)):
        array = np.asanyarray(value)
        if array.dtype == np.int64 and np.all((array >= -(2**31)) & (array < 2**31)):
            return array.astype(np.intp)
    return value


def wrap_call(original: Any) -> Any:
    def call_ufunc(ufunc: Any, /, *arguments: Any, **options: Any) -> Any:
        if ufunc in PRODUCT_UFUNCS:
            # Compiled code negates its indexes in this way.
            if not (ufunc is np.multiply and type(arguments[0]) is int and arguments[0] == -1):
                arguments = (*map(widen_factor, arguments[: ufunc.nin]), *arguments[ufunc.nin :])
        elif ufunc not in NUMPY_UFUNCS and (indexes := list_long_operands(ufunc)):
            arguments = tuple(
                narrow_operand(item) if index in indexes else item
                for index, item in enumerate(arguments)
            )
        return original(ufunc, *arguments, **options)

    return call_ufunc


def wrap_product(original: Any) -> Any:
    return lambda a, b, *arguments, **options: original(
        widen_factor(a), widen_factor(b), *arguments, **options
    )


def wrap_operator(name: str, _: Any) -> Any:
    return lambda scalar, /, *operands: getattr(np.int64(scalar), name)(*operands)


def wrap_take(original: Any) -> Any:
    """Applies `mode` before `indices` are narrowed."""

    def take_elements(
        array: Any, /, indices: Any, axis: Any = None, out: Any = None, mode: Any = "raise"
    ) -> Any:
        if mode in ("wrap", "clip") and np.asarray(indices).dtype == np.int64 and array.size:
            length = np.size(array, axis)
            indices = np.mod(indices, length) if mode == "wrap" else np.clip(indices, 0, length)
        return original(array, indices, axis, out, mode)

    return take_elements


def install_promotions() -> None:
    vars(builtins).update({WIDENING_NAME: widen_indexes, NARROWING_NAME: get_narrow_type})
    for name in ("__call__", "outer"):
        wrap_attribute(np.ufunc, name, wrap_call)
    for owner in (np, np.ndarray):
        wrap_attribute(owner, "dot", wrap_product)
    for name in ("__mul__", "__rmul__", "__pow__", "__rpow__", "__lshift__", "__rlshift__"):
        wrap_attribute(np.intp, name, functools.partial(wrap_operator, name))
    wrap_attribute(np.ndarray, "take", wrap_take)
