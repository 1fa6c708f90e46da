"""The array type that xarray wraps. NumPy's protocols turn every operation into an expression."""

import functools
import math
import sys
from collections.abc import Callable, Sequence
from typing import Any, NoReturn, Self, TypeVar, cast

import numpy as np
from numpy.lib.mixins import NDArrayOperatorsMixin
from numpy.typing import DTypeLike, NDArray
from xarray.core import dtypes

from hashfold.arrays.expressions import views
from hashfold.arrays.expressions.assignment import assign_values
from hashfold.arrays.expressions.exported_values import BufferOwner, ExportedValues
from hashfold.arrays.expressions.nodes import Constant, Elementwise, Expression
from hashfold.arrays.planning.planner import Plan
from hashfold.arrays.planning.results import copy_computation
from hashfold.client import Client, get_default_client
from hashfold.errors import UnsupportedOperationError

# The attributes of xarray objects whose purpose is to return values in memory.
EXPLICIT_CONVERSIONS = (
    "to_dataframe",
    "to_dict",
    "to_masked_array",
    "to_pandas",
    "to_series",
    "values",
)

# `numpy.ma` also masks the results of these that are undefined.
DIVISIONS = (np.divide, np.floor_divide, np.remainder)

Function = TypeVar("Function", bound=Callable[..., Any])

# The implementations of NumPy's functions and ufuncs, which `functions` and `reductions` register.
IMPLEMENTATIONS: dict[object, Callable[..., Any]] = {}
# Those for calls with a complex argument.
COMPLEX_IMPLEMENTATIONS: dict[object, Callable[..., Any]] = {}


def refuse_operation(description: str, advice: str = "") -> NoReturn:
    raise UnsupportedOperationError(
        f"{description} cannot run on the cluster. {advice}docs/python.md lists the lazy "
        "operations; call .compute() first to run others on this machine."
    )


def is_explicit_conversion(function_name: str | None = None) -> bool:
    """Whether user code reached the caller, `function_name`, by one of `EXPLICIT_CONVERSIONS`.

    xarray and other libraries also convert implicitly, which would move the work to the client.
    """
    frame: Any = sys._getframe(2)
    while frame is not None:
        module_name = frame.f_globals.get("__name__", "")
        if module_name.startswith("xarray."):
            function_name = frame.f_code.co_name
        elif module_name != "hashfold.arrays.compat.xarray_hooks":
            break
        frame = frame.f_back
    return function_name in EXPLICIT_CONVERSIONS


def is_complex(value: Any) -> bool:
    if type(value) in (list, tuple):
        return any(map(is_complex, value))
    return isinstance(value, complex) or getattr(getattr(value, "dtype", None), "kind", "") == "c"


def find_implementation(function: Any, arguments: Sequence[Any]) -> Callable[..., Any] | None:
    return (COMPLEX_IMPLEMENTATIONS if is_complex(arguments) else IMPLEMENTATIONS).get(function)


def is_masked_array(value: Any) -> bool:
    return isinstance(value, np.ma.MaskedArray)


def promote_for_nan(dtype: np.dtype[Any]) -> np.dtype[Any]:
    """As xarray does, except that booleans become `float64` instead of objects."""
    return np.dtype(np.float64) if dtype.kind == "b" else dtypes.maybe_promote(dtype)[0]


def replace_masks(value: Any) -> Any:
    """Gives the masked elements of an array, or of a list of arrays, the value NaN."""
    if type(value) in (list, tuple):
        return type(value)(map(replace_masks, value))
    if not (is_masked_array(value) and np.ma.is_masked(value)):
        return value
    if value.dtype.kind not in "iuf":
        refuse_operation(f"A masked {value.dtype} operand", "Pass its .filled(...) instead. ")
    return np.where(value.mask, np.nan, value.data.astype(promote_for_nan(value.dtype)))


def detach_operand(value: Any) -> Any:
    """An operation may return its operand, but its result must be another array."""
    if type(value) in (list, tuple):
        return type(value)(map(detach_operand, value))
    return value.copy() if isinstance(value, LazyArray) else value


def apply_with_masks(ufunc: np.ufunc, operands: Sequence[Any]) -> Any:
    """The result is NaN wherever `numpy.ma` would mask it."""
    masks: list[Any] = [
        item.mask for item in operands if is_masked_array(item) and np.ma.is_masked(item)
    ]
    operands = [np.ma.filled(item, 1) if is_masked_array(item) else item for item in operands]
    result = ufunc(*operands)
    if ufunc in DIVISIONS:
        masks += [np.equal(operands[1], 0), ~np.isfinite(result)]
    for mask in masks:
        result = np.where(mask, np.nan, result.astype(promote_for_nan(result.dtype)))
    return result


def delegate_to(function: Callable[..., Any]) -> Callable[..., Any]:
    return lambda self, *arguments, **options: function(self, *arguments, **options)


def assign_result(ufunc: np.ufunc) -> Callable[..., Any]:
    """An augmented assignment. It changes the array itself, unless its `.values` are in use."""

    def assign_in_place(array: "LazyArray", other: Any) -> Any:
        result = ufunc(array, other).astype(array.dtype, casting="same_kind")
        if type(result) is not type(array) or array.has_exported_values():
            return result
        if result.shape != array.shape:
            raise ValueError(f"a result of shape {result.shape} cannot replace shape {array.shape}")
        # A complex array has more state than its expression.
        vars(array).update(vars(result))
        return array

    return assign_in_place


class MaskedSelection:
    """`array[mask]` for a lazy mask. Of unknown length, it allows only `array[mask] += 1`."""

    def __init__(self, array: "LazyArray", mask: "LazyArray") -> None:
        self.array, self.mask = array, mask

    def _update_values(self, ufunc: np.ufunc, other: Any) -> Self:
        if np.ndim(other) > 0:
            self._refuse_use()
        self.array = assign_result(ufunc)(self.array, other)
        return self

    def _refuse_use(self, *_: Any, **__: Any) -> NoReturn:
        refuse_operation("Indexing by a lazy array", "Use .where() to mask. ")

    __iadd__ = functools.partialmethod(_update_values, np.add)
    __imul__ = functools.partialmethod(_update_values, np.multiply)
    __isub__ = functools.partialmethod(_update_values, np.subtract)
    __itruediv__ = functools.partialmethod(_update_values, np.divide)
    __array__ = __bool__ = __eq__ = __getattr__ = __len__ = __ne__ = _refuse_use


class LazyArray(NDArrayOperatorsMixin):
    """An array whose values the cluster computes on request. See `export_values` for changes."""

    exported_values: ExportedValues | None = None

    def __init__(self, expression: Expression) -> None:
        self._expression = expression
        self.shape = expression.shape
        self.dtype = expression.dtype
        self.ndim = len(self.shape)
        self.size = math.prod(self.shape)

    @property
    def expression(self) -> Expression:
        if self.exported_values is not None:
            self.exported_values.report_changes()
        return self._expression

    def export_values(self, owner: BufferOwner) -> NDArray[Any]:
        """`owner` has this array's values. Returns a view, changes to which change this array."""
        self.exported_values = ExportedValues(owner, self._replace_values)
        view = np.asarray(owner)
        copy_computation(owner.values, view)
        return view

    def has_exported_values(self) -> bool:
        return self.exported_values is not None and self.exported_values.get_owner() is not None

    def _replace_values(self, values: NDArray[Any]) -> None:
        # `requested_blocks` imports this module.
        from hashfold.arrays.expressions.requested_blocks import copy_request

        boundaries = self._expression.boundaries
        expression = views.map_axes(Constant(values), range(self.ndim), self.shape, boundaries)
        copy_request(self._expression, expression)
        self._expression = expression

    @property
    def chunks(self) -> tuple[tuple[int, ...], ...]:
        return tuple(tuple(np.diff(axis).tolist()) for axis in self._expression.boundaries)

    @property
    def chunksize(self) -> tuple[int, ...]:
        return tuple(map(max, self.chunks))

    @property
    def numblocks(self) -> tuple[int, ...]:
        return tuple(len(axis) - 1 for axis in self._expression.boundaries)

    # The modules of the following methods import this one.
    def rechunk(self, chunks: Any = "auto", **_: Any) -> "LazyArray":
        from hashfold.arrays.manager import ChunkManager

        return ChunkManager().rechunk(self, chunks)

    def map_blocks(self, function: Callable[..., Any], *args: Any, **options: Any) -> "LazyArray":
        from hashfold.functions.blockwise import map_blocks

        return map_blocks(function, self, *args, **options)

    def map_overlap(
        self, function: Callable[..., Any], depth: Any, boundary: Any = None, **options: Any
    ) -> "LazyArray":
        from hashfold.functions.blockwise import map_overlap

        return map_overlap(function, self, depth=depth, boundary=boundary, **options)

    def __repr__(self) -> str:
        block_count = math.prod(self.numblocks)
        return f"hashfold.LazyArray<shape={self.shape}, dtype={self.dtype}, blocks={block_count}>"

    def _repr_inline_(self, _max_width: int) -> str:
        return "hashfold.LazyArray"

    def compute(self, client: Client | None = None) -> NDArray[Any]:
        client = client or get_default_client()
        return Plan([self.expression], client).compute_arrays(client)[0]

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> NDArray[Any]:
        # Nothing is left to compute on a single value.
        if self.size > 1 and not is_explicit_conversion():
            refuse_operation("An operation that converts a lazy array to NumPy")
        return np.asarray(self.compute(), dtype)

    def __dask_tokenize__(self) -> NoReturn:
        """Dask calls this when it wraps an array, whose results would then be lazy arrays."""
        refuse_operation("An operation that mixes lazy arrays with Dask arrays")

    def __bool__(self) -> bool:
        return bool(self.item())

    def __float__(self) -> float:
        return float(self.item())

    def __int__(self) -> int:
        return int(self.item())

    def item(self) -> Any:
        if self.size != 1:
            raise ValueError(f"an array of shape {self.shape} is not a single value")
        return self.compute().item()

    def __len__(self) -> int:
        if not self.shape:
            raise TypeError("a zero-dimensional array has no length")
        return self.shape[0]

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *operands: Any, **options: Any) -> Any:
        # xarray objects unwrap themselves, and call the ufunc again.
        if any(hasattr(operand, "dims") for operand in operands):
            return NotImplemented
        implementation = find_implementation(ufunc, operands)
        if implementation is None and not is_complex(operands):
            from hashfold.functions.gufuncs import find_special_function

            implementation = find_special_function(ufunc)
        if method != "__call__" or options or implementation is None:
            details = "" if method == "__call__" else f".{method}"
            refuse_operation(f"numpy.{ufunc.__name__}{details}({', '.join(['...', *options])})")
        if any(map(is_masked_array, operands)):
            return apply_with_masks(ufunc, operands)
        return implementation(*map(detach_operand, operands))

    def __array_function__(
        self, function: Callable[..., Any], _types: Any, arguments: Any, options: Any
    ) -> Any:
        if (implementation := find_implementation(function, arguments)) is None:
            refuse_operation(f"{function.__module__}.{function.__name__}")
        options = {name: replace_masks(value) for name, value in options.items()}
        return implementation(*detach_operand(replace_masks(arguments)), **options)

    def __pow__(self, exponent: Any) -> Any:
        """NumPy's operator squares booleans to another dtype than `numpy.power` does."""
        is_square = type(exponent) is int and exponent == 2
        return np.square(self) if is_square else super().__pow__(exponent)

    __iadd__ = assign_result(np.add)
    __iand__ = assign_result(np.bitwise_and)
    __ifloordiv__ = assign_result(np.floor_divide)
    __imod__ = assign_result(np.remainder)
    __imul__ = assign_result(np.multiply)
    __ior__ = assign_result(np.bitwise_or)
    __ipow__ = assign_result(np.power)
    __isub__ = assign_result(np.subtract)
    __itruediv__ = assign_result(np.divide)
    __ixor__ = assign_result(np.bitwise_xor)

    def _is_lazy_mask(self, key: Any) -> bool:
        return isinstance(key, LazyArray) and (key.dtype.kind, key.shape) == ("b", self.shape)

    def __getitem__(self, key: Any) -> "LazyArray":
        if self._is_lazy_mask(key):
            return cast("LazyArray", MaskedSelection(self.copy(), key))
        return LazyArray(views.index_axes(self.expression, convert_key(key)))

    def __setitem__(self, key: Any, value: Any) -> None:
        """As with Dask, it does not change the arrays that this one was derived from."""
        if self.has_exported_values():
            refuse_operation("Assignment to an array whose .values are in use", "Assign to those. ")
        if isinstance(value, MaskedSelection) and value.mask is key:
            result: Any = np.where(key, value.array.astype(self.dtype), self)
        elif self._is_lazy_mask(key) and np.ndim(value) == 0:
            result = np.where(key, convert_to_lazy(value, self.dtype), self)
        else:
            values = convert_to_lazy(value, self.dtype).expression
            result = LazyArray(assign_values(self.expression, convert_key(key), values))
        self._expression = result.expression

    @property
    def nbytes(self) -> int:
        return self.size * self.itemsize

    @property
    def T(self) -> "LazyArray":
        return self.transpose()

    @property
    def itemsize(self) -> int:
        return self.dtype.itemsize

    def astype(self, dtype: DTypeLike, *, casting: Any = "unsafe", **_layout: Any) -> "LazyArray":
        dtype = np.dtype(dtype)
        # xarray converts booleans to objects so that they can hold NaN.
        if dtype.kind == "O" and self.dtype.kind == "b":
            dtype = np.dtype(np.float64)
        if not np.can_cast(self.dtype, dtype, casting):
            raise TypeError(f"cannot cast {self.dtype} to {dtype} with casting={casting!r}")
        if dtype.kind == "c":
            return COMPLEX_IMPLEMENTATIONS[np.astype](self, dtype)  # type: ignore[no-any-return]
        if dtype == self.dtype:
            return self.copy()
        return LazyArray(Elementwise(None, [self.expression], dtype))

    def reshape(self, *shape: Any, order: str = "C") -> "LazyArray":
        if order != "C":
            refuse_operation(f"reshape with order={order!r}")
        return LazyArray(views.reshape_axes(self.expression, np.ravel(shape).astype(int).tolist()))

    def transpose(self, *axes: Any) -> "LazyArray":
        order = np.ravel(axes).astype(int).tolist() if axes else range(self.ndim)[::-1]
        return LazyArray(views.transpose_axes(self.expression, order))

    def copy(self) -> "LazyArray":
        return LazyArray(self.expression)

    def conj(self) -> "LazyArray":
        return self.copy()

    def __deepcopy__(self, _memo: Any) -> "LazyArray":
        return self.copy()

    def __reduce__(self) -> Any:
        return LazyArray, (self.expression,)

    @property
    def real(self) -> Any:
        return self.copy()

    @property
    def imag(self) -> Any:
        return convert_to_lazy(np.broadcast_to(np.zeros((), self.dtype), self.shape))

    argmax = delegate_to(np.argmax)
    argmin = delegate_to(np.argmin)
    argsort = delegate_to(np.argsort)
    all = delegate_to(np.all)
    any = delegate_to(np.any)
    clip = delegate_to(np.clip)
    cumsum = delegate_to(np.cumsum)
    dot = delegate_to(np.dot)
    flatten = delegate_to(np.ravel)
    max = delegate_to(np.max)
    mean = delegate_to(np.mean)
    min = delegate_to(np.min)
    prod = delegate_to(np.prod)
    ravel = delegate_to(np.ravel)
    repeat = delegate_to(np.repeat)
    round = delegate_to(np.round)
    searchsorted = delegate_to(np.searchsorted)
    squeeze = delegate_to(np.squeeze)
    std = delegate_to(np.std)
    sum = delegate_to(np.sum)
    swapaxes = delegate_to(np.swapaxes)
    var = delegate_to(np.var)


def convert_key(key: Any) -> tuple[Any, ...]:
    key = key if isinstance(key, tuple) else (key,)
    if any(isinstance(item, LazyArray) for item in key):
        refuse_operation("Indexing by a lazy array", "Use .where() to mask. ")
    return key  # type: ignore[no-any-return]


def convert_to_lazy(value: Any, dtype: DTypeLike | None = None) -> LazyArray:
    if isinstance(value, LazyArray):
        return value if dtype is None else value.astype(dtype)
    if is_masked_array(value) and np.ma.is_masked(value):
        # As for any lazy array, a missing value that reaches an integer result fails its step.
        return convert_to_lazy(convert_to_lazy(replace_masks(value)), dtype)
    return LazyArray(Constant(np.asarray(value, dtype)))


def register_function(*functions: object) -> Callable[[Function], Function]:
    def register(implementation: Function) -> Function:
        IMPLEMENTATIONS.update(dict.fromkeys(functions, implementation))
        return implementation

    return register
