"""Keeps the runtime's index type, the 32-bit `intp`, out of a function's arithmetic.

The libraries' compiled code needs that type, so it stays inside them. It becomes `int64` when it
enters the user's code or a product, whatever its values. `numpy_patches.py` converts it back.
These functions run in the sandbox. Any edit changes users' hashes.
"""

import ast
import builtins
import functools
import sys
from types import BuiltinMethodType, CodeType, SimpleNamespace
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr

from hashfold.functions.wrapping import wrap_attribute

# Names of types that have 64 bits on the client.
WIDE_NAMES = dict.fromkeys(["intp", "long", "l", "n", "p"], "int64")
WIDE_NAMES |= dict.fromkeys(["uintp", "ulong", "L", "N", "P"], "uint64")
# By name, the values in the runtime and on the client. The runtime's `np.int32` is its index type,
# whereas `np.intc` stays narrow and wraps.
PLATFORM_MEMBERS: dict[str, tuple[Any, Any]] = {
    **dict.fromkeys(["intp", "long"], (np.intp, np.int64)),
    **dict.fromkeys(["uintp", "ulong"], (np.uintp, np.uint64)),
    "int32": (np.intp, np.intc),
    "uint32": (np.uintp, np.uintc),
    "maxsize": (sys.maxsize, 2**63 - 1),
}
NUMPY_TYPES = (np.ndarray, np.generic)
ARRAY_TYPES = (*NUMPY_TYPES, pd.Series, pd.Index, xr.DataArray, xr.Variable)
PRODUCT_NAMES = "multiply square power left_shift lcm matmul vecdot matvec vecmat"
PRODUCT_UFUNCS = {getattr(np, name) for name in PRODUCT_NAMES.split()}
SUM_UFUNCS = {np.add, np.subtract}
# For an index and a narrower integer, NumPy selects the loops of these that return `intc`.
DEMOTING_NAMES = "bitwise_and bitwise_or bitwise_xor divmod floor_divide fmod remainder right_shift"
DEMOTING_UFUNCS = {getattr(np, name) for name in DEMOTING_NAMES.split()}
OPERATOR_NAMES = "add and divmod floordiv lshift mod mul or pow rshift sub xor"
NUMPY_UFUNCS = {item for item in vars(np).values() if isinstance(item, np.ufunc)}
# No library adds so large an offset to an index, since no array of indexes has that length.
MIN_WIDE_ADDEND = 2**30
WIDENING_NAME, RESOLVER_NAME, GETATTR_NAME = "__widen_indexes__", "__resolve__", "__get_member__"
ADAPTER_NAME, OWNER_NAME, ARGUMENT_NAME = "__adapt_function__", "__adapt_owner__", "__widen_copy__"
# These attributes of an array, and these functions of one, show the size of its elements.
WIDTH_ATTRIBUTES = {"byteswap", "data", "dtype", "dump", "dumps", "itemsize", "nbytes", "strides"}
WIDTH_ATTRIBUTES |= {"tobytes", "tofile", "view"}
WIDTH_BUILTINS = {"bytearray", "bytes", "isinstance", "memoryview", "type"}
WIDTH_FUNCTIONS = {"adler32", "blake2b", "blake2s", "can_cast", "compress", "crc32", "dumps"}
WIDTH_FUNCTIONS |= {"frombuffer", "iinfo", "md5", "result_type", "sha1", "sha256", "sha512"}
WIDTH_FUNCTIONS |= {"update", "write"}
# These functions of the libraries accumulate in the type of their arguments, and write to none.
ARITHMETIC_NAMES = """accumulate convolve convolve2d correlate correlate2d cross dot einsum inner
matrix_power multi_dot polymul reduce reduceat tensordot vdot"""
ARITHMETIC_FUNCTIONS = {*ARITHMETIC_NAMES.split()}
ARITHMETIC_FUNCTIONS |= {f"{x}_{y}" for x in ("coo", "csc", "csr") for y in ("array", "matrix")}
# The index arrays of a sparse matrix, which are `int32` on the client too.
SPARSE_ATTRIBUTES = {"col", "coords", "indices", "indptr", "offsets", "row"}
DTYPE_LIBRARIES = ("numpy", "pandas", "scipy", "sklearn", "statsmodels", "xarray")
# The keywords of these methods are the user's own labels, or parameters of the user's function.
LABEL_METHODS = ("apply", "assign", "assign_attrs", "assign_coords", "map", "pipe", "sel")
# By name, the modules of functions that take `sys.maxsize` for "no limit", and nothing larger.
LIMIT_MODULES = {
    "deque": "collections",
    "field_size_limit": "_csv",
    "islice": "itertools",
    "lru_cache": "functools",
}
# By function or method, the index of its positional parameter `dtype`.
DTYPE_INDEXES = dict.fromkeys(["astype", "dtype", "iinfo", "to_numpy", "view"], 0)
DTYPE_INDEXES |= dict.fromkeys(["array", "asarray", "asanyarray", "frombuffer", "fromiter"], 1)
DTYPE_INDEXES |= dict.fromkeys(["empty", "ones", "zeros"], 1) | {"full": 2, "arange": 3}


def resolve_member(name: str, value: Any) -> Any:
    """The client's value of a module's member `name`, which is `value` in the runtime."""
    runtime_value, client_value = PLATFORM_MEMBERS.get(name, (value, value))
    return client_value if value is runtime_value else value


def resolve_dtype(dtype: Any) -> Any:
    return WIDE_NAMES.get(dtype, dtype) if isinstance(dtype, str) else dtype


def is_library_function(function: Any) -> bool:
    """Whether `function` takes a string such as "long" for the name of a NumPy type."""
    while isinstance(function, functools.partial):
        function = function.func
    owners = [function]
    if isinstance(function, BuiltinMethodType):
        owners += type(function.__self__).__mro__
    modules = (getattr(item, "__module__", None) or type(item).__module__ for item in owners)
    return any(str(name).partition(".")[0] in DTYPE_LIBRARIES for name in modules)


def narrow_limit(value: Any) -> Any:
    return min(value, sys.maxsize) if type(value) is int else value


def call_with_limits(function: Any, /, *arguments: Any, **options: Any) -> Any:
    options = {name: narrow_limit(item) for name, item in options.items()}
    return function(*map(narrow_limit, arguments), **options)


def call_with_dtypes(name: str, function: Any, /, *arguments: Any, **options: Any) -> Any:
    values = list(arguments)
    if "dtype" in options and (function is not functools.partial or is_library_function(values[0])):
        options["dtype"] = resolve_dtype(options["dtype"])
    if (index := DTYPE_INDEXES.get(name.removesuffix("_like"), len(values))) < len(values):
        values[index] = resolve_dtype(values[index])
    if name == "full_like" and values:
        values[0] = widen_indexes(values[0])
    return function(*values, **options)


def call_with_copies(function: Any, /, *arguments: Any, **options: Any) -> Any:
    return function(*map(widen_copy, arguments), **options)


def widen_operand(value: Any) -> Any:
    """Also converts the arrays in a sequence, such as the factors of `multi_dot`."""
    if type(value) in (list, tuple) and value and isinstance(value[0], np.ndarray):
        return type(value)(map(widen_operand, value))
    return widen_indexes(value) if isinstance(value, ARRAY_TYPES) else value


def call_with_operands(name: str, function: Any, /, *arguments: Any, **options: Any) -> Any:
    """A later positional argument may be an output, which must not be copied."""
    count = len(arguments) if name == "einsum" else 2
    operands = map(widen_operand, arguments[:count])
    return call_with_dtypes(name, function, *operands, *arguments[count:], **options)


def adapt_function(name: str, function: Any) -> Any:
    """Converts the arguments that depend on the platform, unless `function` is the user's.

    `name` is the one that the call has for `function`.
    """
    if name in LIMIT_MODULES and getattr(function, "__module__", None) == LIMIT_MODULES[name]:
        return functools.partial(call_with_limits, function)
    if name in WIDTH_FUNCTIONS:
        if is_library_function(function):
            function = functools.partial(call_with_dtypes, name, function)
        elif not isinstance(function, BuiltinMethodType):
            return function
        return functools.partial(call_with_copies, function)
    if function is functools.partial or is_library_function(function):
        call = call_with_operands if name in ARITHMETIC_FUNCTIONS else call_with_dtypes
        return functools.partial(call, name, function)
    return function


def get_member(owner: Any, name: str, /, *default: Any) -> Any:
    return resolve_member(name, getattr(adapt_owner(name, owner), name, *default))


def is_index_dtype(dtype: Any) -> bool:
    return dtype.type is np.intp and isinstance(dtype, np.dtype)


def view_as_int32(value: Any) -> Any:
    if type(value) is tuple:
        return tuple(map(view_as_int32, value))
    return value.view(np.intc) if has_index_type(value) else value


def adapt_owner(name: str, owner: Any) -> Any:
    """An object whose attribute `name` is what that of `owner` is on the client.

    An array keeps the index type while a library holds it, so its size must not show.
    """
    if name in SPARSE_ATTRIBUTES:
        is_sparse = sys.modules["scipy.sparse"].issparse(owner) and hasattr(owner, name)
        return (
            SimpleNamespace(**{name: view_as_int32(getattr(owner, name))}) if is_sparse else owner
        )
    if name == "dtype" and isinstance(owner, ARRAY_TYPES):
        return np.int64(0) if is_index_dtype(owner.dtype) else owner
    return widen_copy(owner) if name in WIDTH_ATTRIBUTES else owner


def widen_copy(value: Any) -> Any:
    """For a use that only reads `value`. A write to the copy fails, since it would be lost."""
    if not has_index_type(value):
        return value
    if isinstance(widened := value.astype(np.int64), np.ndarray):
        widened.flags.writeable = False
    return widened


def widen_indexes(value: Any) -> Any:
    """`value` as on a 64-bit platform. The unsigned type is a library's deliberate `uint32`."""
    if isinstance(value, ARRAY_TYPES):
        return value.astype(np.int64) if is_index_dtype(value.dtype) else value
    return widen_tuple(value) if isinstance(value, tuple) else value


def is_base_shared(array: Any, view_count: int) -> bool:
    """Whether more than `view_count` views, of which `array` is one, refer to its memory."""
    base, unshared = array.base, object()
    return base is not None and sys.getrefcount(base) > sys.getrefcount(unshared) + view_count


def widen_result(value: Any) -> Any:
    """An array with another reference keeps its type, since a write to a copy would be lost."""
    if type(value) is np.ndarray and value.dtype.type is np.intp:
        unshared = object()
        if sys.getrefcount(value) > sys.getrefcount(unshared) or is_base_shared(value, 1):
            return value
    return widen_indexes(value)


def is_item_shared(items: tuple[Any, ...], index: int) -> bool:
    """As in `widen_result`. The arrays of `numpy.nonzero` are views of one new array."""
    item, unshared = items[index], object()
    if not (type(item) is np.ndarray and item.dtype.type is np.intp):
        return False
    base_ids = [id(getattr(other, "base", None)) for other in items]
    is_held = sys.getrefcount(item) > sys.getrefcount(unshared) + 1
    return is_held or is_base_shared(item, base_ids.count(id(item.base)))


def widen_tuple(value: tuple[Any, ...]) -> Any:
    if not any(isinstance(item, (tuple, *ARRAY_TYPES)) for item in value):
        return value
    are_shared = [is_item_shared(value, index) for index in range(len(value))]
    pairs = zip(value, are_shared, strict=True)
    items = [item if is_shared else widen_indexes(item) for item, is_shared in pairs]
    if all(item is original for item, original in zip(items, value, strict=True)):
        return value
    result = tuple.__new__(type(value), items)
    # SciPy's results have further attributes.
    getattr(result, "__dict__", {}).update(getattr(value, "__dict__", {}))
    return result


def create_call(function_name: str, *arguments: ast.expr) -> ast.Call:
    call = ast.Call(ast.Name(function_name, ast.Load()), list(arguments), [])
    return ast.copy_location(call, arguments[-1])


def may_need_conversion(node: ast.Call, name: str) -> bool:
    """Whether `adapt_function` could change an argument of this call of the function `name`."""
    keywords = [item.arg for item in node.keywords]
    groups = (LIMIT_MODULES, WIDTH_FUNCTIONS, ARITHMETIC_FUNCTIONS, ["full_like"])
    if any(name in group for group in groups):
        return True
    if (index := DTYPE_INDEXES.get(name.removesuffix("_like"))) is not None:
        # `None` stands for `**options`.
        return len(node.args) > index or "dtype" in keywords or None in keywords
    return "dtype" in keywords and name not in LABEL_METHODS


class IndexWidener(ast.NodeTransformer):
    """Passes the result of each call, and each of `PLATFORM_MEMBERS`, to its converter."""

    def __init__(self) -> None:
        # The annotations that `from __future__ import annotations` turns into strings.
        self._string_annotations: set[ast.AST | None] = set()

    def visit_tree(self, tree: ast.AST) -> Any:
        imports = (item for item in ast.iter_child_nodes(tree) if isinstance(item, ast.ImportFrom))
        aliases = (alias for item in imports if item.module == "__future__" for alias in item.names)
        if any(alias.name == "annotations" for alias in aliases):
            fields = ("annotation", "returns")
            self._string_annotations = {getattr(x, y, None) for x in ast.walk(tree) for y in fields}
        return self.visit(tree)

    def _convert_call(self, node: ast.Call) -> ast.expr:
        if not (isinstance(node.func, ast.Name) and node.func.id in vars(builtins)):
            name = getattr(node.func, "attr", getattr(node.func, "id", ""))
            if may_need_conversion(node, name):
                node.func = create_call(ADAPTER_NAME, ast.Constant(name), node.func)
            return create_call(WIDENING_NAME, node)
        if node.func.id == "getattr":
            node.func.id = GETATTR_NAME
        elif (
            node.func.id in WIDTH_BUILTINS
            and node.args
            and not isinstance(node.args[0], ast.Starred)
        ):
            node.args[0] = create_call(ARGUMENT_NAME, node.args[0])
        return node

    def _convert_import(self, node: ast.ImportFrom) -> list[ast.stmt]:
        statements: list[ast.stmt] = [node]
        for alias in node.names:
            if alias.asname and alias.name in PLATFORM_MEMBERS:
                variable = ast.copy_location(ast.Name(alias.asname, ast.Load()), node)
                value = create_call(RESOLVER_NAME, ast.Constant(alias.name), variable)
                assignment = ast.Assign([ast.Name(alias.asname, ast.Store())], value)
                statements.append(ast.copy_location(assignment, node))
        return statements

    def _convert_pattern(self, node: ast.pattern) -> ast.pattern:
        """The pattern of a `case` cannot contain a call."""
        names = {"int32": "intc", "uint32": "uintc", "intp": "int64", "uintp": "uint64"}
        for item in ast.walk(node):
            if isinstance(item, ast.Attribute) and getattr(item.value, "id", "") in ("np", "numpy"):
                item.attr = names.get(item.attr, item.attr)
        return node

    def visit(self, node: ast.AST) -> Any:
        if node in self._string_annotations:
            return node
        if isinstance(node, ast.pattern):
            return self._convert_pattern(node)
        self.generic_visit(node)
        if isinstance(node, ast.Call):
            return self._convert_call(node)
        if isinstance(node, ast.ImportFrom):
            return self._convert_import(node)
        if isinstance(node, ast.Attribute | ast.Name) and isinstance(node.ctx, ast.Load):
            name = node.id if isinstance(node, ast.Name) else node.attr
            if name in PLATFORM_MEMBERS:
                return create_call(RESOLVER_NAME, ast.Constant(name), node)
            if isinstance(node, ast.Attribute) and name in WIDTH_ATTRIBUTES | SPARSE_ATTRIBUTES:
                node.value = create_call(OWNER_NAME, ast.Constant(name), node.value)
        return node


def compile_function(source: str, file_name: str, mode: str) -> CodeType:
    tree: Any = IndexWidener().visit_tree(ast.parse(source, file_name))
    code: CodeType = compile(ast.fix_missing_locations(tree), file_name, mode)
    return code


def has_index_type(value: Any) -> bool:
    """The unsigned type is no index in the libraries, but a `uint32` that must wrap."""
    return isinstance(value, NUMPY_TYPES) and value.dtype.type is np.intp


def widen_factor(value: Any) -> Any:
    return value.astype(np.int64) if has_index_type(value) else value


def is_wide_addend(value: Any) -> bool:
    """The sum of two addends that are not wide fits in 32 bits."""
    if isinstance(value, np.ndarray) and value.dtype == np.intp and value.size:
        array = np.asarray(value)
        return is_wide_addend(array.min()) or is_wide_addend(array.max())
    return isinstance(value, (int, np.intp, np.intc)) and abs(int(value)) >= MIN_WIDE_ADDEND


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


def promote_to_index(value: Any) -> Any:
    """For an operand beside one of the index type."""
    if isinstance(value, int):
        return np.intp(value) if abs(value) <= sys.maxsize else np.int64(value)
    is_narrow = isinstance(value, NUMPY_TYPES) and np.can_cast(value.dtype, np.intc)
    return value.astype(np.intp) if is_narrow and not has_index_type(value) else value


def wrap_call(original: Any) -> Any:
    def call_ufunc(ufunc: Any, /, *arguments: Any, **options: Any) -> Any:
        if ufunc in PRODUCT_UFUNCS:
            # Compiled code negates its indexes in this way.
            if not (ufunc is np.multiply and type(arguments[0]) is int and arguments[0] == -1):
                arguments = (*map(widen_factor, arguments[: ufunc.nin]), *arguments[ufunc.nin :])
        elif ufunc in SUM_UFUNCS:
            if any(map(has_index_type, arguments)) and any(map(is_wide_addend, arguments[:2])):
                arguments = (*map(widen_factor, arguments[:2]), *arguments[2:])
        elif ufunc in DEMOTING_UFUNCS:
            if any(map(has_index_type, arguments[:2])):
                arguments = (*map(promote_to_index, arguments[:2]), *arguments[2:])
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


def wrap_dispatched_product(original: Any) -> Any:
    """`__array_function__` must receive the replacement, with which an array class compares it."""
    decorate = sys.modules["numpy._core.overrides"].array_function_dispatch
    function = functools.wraps(original)(wrap_product(original._implementation))
    return decorate(lambda a, b, out=None: (a, b, out), verify=False)(function)


def wrap_operator(name: str, _: Any) -> Any:
    return lambda scalar, /, *operands: getattr(np.int64(scalar), name)(*operands)


def wrap_sum_operator(name: str, original: Any) -> Any:
    wide = wrap_operator(name, original)
    return lambda *addends: (wide if any(map(is_wide_addend, addends)) else original)(*addends)


def wrap_int32_operator(name: str, original: Any) -> Any:
    """NumPy gives the result the type of the left scalar, since both have 32 bits."""
    wide = wrap_operator(name, original)
    return lambda scalar, other, /, *modulus: (wide if type(other) is np.intp else original)(
        scalar, other, *modulus
    )


def wrap_output_allocation(original: Any) -> Any:
    """`scipy.ndimage` allocates by the name of the input's type, which is "int32" for indexes."""

    def allocate_output(output: Any, source: Any, *arguments: Any, **options: Any) -> Any:
        is_wide = output is None and has_index_type(source) and not options.get("complex_output")
        return original(np.int64 if is_wide else output, source, *arguments, **options)

    return allocate_output


def wrap_sampler(original: Any) -> Any:
    """`RandomState` casts an unbounded sample to C's `long`, which saturates."""

    def draw_samples(*arguments: Any, **options: Any) -> Any:
        samples = original(*arguments, **options)
        if np.any(samples == sys.maxsize):
            raise OverflowError("a sample exceeds the runtime's 32-bit intp; use default_rng")
        return samples

    return draw_samples


def wrap_inference(original: Any) -> Any:
    """pandas infers `intc` for the indexes that it collects, as in `apply(np.argmax)`."""

    def infer_array(objects: Any, *arguments: Any, **options: Any) -> Any:
        result = original(objects, *arguments, **options)
        has_indexes = result.dtype.type is np.intc and np.intp in map(type, objects)
        return result.astype(np.int64) if has_indexes and type(result) is np.ndarray else result

    return infer_array


def wrap_integer_sampler(original: Any) -> Any:
    """NumPy's samplers return the index type for `dtype=np.int32`."""

    def draw_integers(*arguments: Any, **options: Any) -> Any:
        samples = original(*arguments, **options)
        dtypes = (item for item in arguments if isinstance(item, (type, str, np.dtype)))
        is_narrow = np.dtype(options.get("dtype", next(dtypes, int))).char == "i"
        return samples.view(np.intc) if is_narrow else samples

    return draw_integers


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


def wrap_index_search(original: Any) -> Any:
    """NumPy requires that `out` has the index type, which is `int64` in the user's code."""

    def find_index(array: Any, /, axis: Any = None, out: Any = None, **options: Any) -> Any:
        if not (isinstance(out, np.ndarray) and out.dtype == np.int64):
            return original(array, axis, out, **options)
        out[...] = original(array, axis, np.empty(out.shape, np.intp), **options)
        return out

    return find_index


def wrap_pair_count(original: Any) -> Any:
    """SciPy counts in `intp`, but sums weights in `float64`, which is exact for any two trees."""

    def count_neighbors(
        tree: Any, /, other: Any, r: Any, p: Any = 2.0, weights: Any = None, cumulative: Any = True
    ) -> Any:
        if weights is not None or int(tree.n) * int(other.n) <= sys.maxsize:
            return original(tree, other, r, p, weights, cumulative)
        counts = original(tree, other, r, p, (np.ones(tree.n), np.ones(other.n)), cumulative)
        return counts.astype(np.int64) if np.ndim(counts) else int(counts)

    return count_neighbors


def install_promotions() -> None:
    vars(builtins).update(
        {
            WIDENING_NAME: widen_result,
            RESOLVER_NAME: resolve_member,
            ADAPTER_NAME: adapt_function,
            GETATTR_NAME: get_member,
            OWNER_NAME: adapt_owner,
            ARGUMENT_NAME: widen_copy,
        }
    )
    for name in ("__call__", "outer"):
        wrap_attribute(np.ufunc, name, wrap_call)
    wrap_attribute(np, "dot", wrap_dispatched_product)
    wrap_attribute(np.ndarray, "dot", wrap_product)
    for name in ("__mul__", "__rmul__", "__pow__", "__rpow__", "__lshift__", "__rlshift__"):
        wrap_attribute(np.intp, name, functools.partial(wrap_operator, name))
    for name in ("__add__", "__radd__", "__sub__", "__rsub__"):
        wrap_attribute(np.intp, name, functools.partial(wrap_sum_operator, name))
    for name in (f"__{item}__" for item in OPERATOR_NAMES.split()):
        wrap_attribute(np.intc, name, functools.partial(wrap_int32_operator, name))
    wrap_attribute(sys.modules["scipy.ndimage._ni_support"], "_get_output", wrap_output_allocation)
    for sampler in (np.random, np.random.RandomState):
        for name in ("geometric", "negative_binomial"):
            wrap_attribute(sampler, name, wrap_sampler)
        wrap_attribute(sampler, "randint", wrap_integer_sampler)
    wrap_attribute(np.random.Generator, "integers", wrap_integer_sampler)
    wrap_attribute(sys.modules["pandas._libs.lib"], "maybe_convert_objects", wrap_inference)
    wrap_attribute(np.ndarray, "take", wrap_take)
    for name in ("argmax", "argmin"):
        wrap_attribute(np.ndarray, name, wrap_index_search)
    wrap_attribute(sys.modules["scipy.spatial"].cKDTree, "count_neighbors", wrap_pair_count)
