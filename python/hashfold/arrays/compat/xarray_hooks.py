"""Gives lazy arrays the operations that xarray implements only for NumPy and Dask arrays.

xarray also chooses Dask, flox, numbagg, bottleneck and opt_einsum by options of the whole process,
not by the type of an array. Each hook here changes a call only if that call involves a lazy array.
"""

import functools
import importlib
import inspect
import sys
from collections.abc import Callable
from types import FunctionType
from typing import Any

import numpy as np
import xarray as xr
from xarray.computation import computation, fit
from xarray.computation.rolling import DataArrayRolling
from xarray.core import _aggregations, dtypes, duck_array_ops, groupby, indexing, missing, parallel
from xarray.namedarray.pycompat import is_chunked_array

from hashfold.arrays.array import (
    LazyArray,
    convert_to_lazy,
    is_explicit_conversion,
    refuse_operation,
)
from hashfold.arrays.expressions.exported_values import EXPORT_LOCK, BufferOwner
from hashfold.arrays.expressions.nodes import Constant, is_supported_dtype
from hashfold.arrays.expressions.requested_blocks import inherit_blocks, restore_requested_blocks
from hashfold.arrays.manager import ChunkManager, describe_object
from hashfold.arrays.operations import scans
from hashfold.arrays.operations.polynomials import check_rank, fit_coefficients
from hashfold.arrays.operations.tables import take_entries
from hashfold.arrays.planning.results import copy_computation
from hashfold.functions.mapping import map_blocks

Original = Callable[..., Any]


class Rechunker(ChunkManager):
    """Leaves the variables that are not lazy, such as coordinates and times, as they are."""

    def from_array(self, data: Any, chunks: Any, **_: Any) -> Any:
        return data if hasattr(data, "__array_function__") else np.asarray(data)


def list_variables(item: Any) -> list[xr.Variable]:
    if isinstance(item, xr.DataArray):
        return [item.variable, *item.coords.variables.values()]
    return list(item.variables.values()) if isinstance(item, xr.Dataset) else [item]


def is_lazy(item: Any) -> bool:
    return any(isinstance(variable._data, LazyArray) for variable in list_variables(item))


def install_hook(name: str, *owners: Any) -> Callable[[Original], Original]:
    """Replaces the function `name` of each owner by the hook, which also gets the original."""

    def bind_hook(hook: Original, original: Original) -> Original:
        return functools.wraps(original)(lambda *args, **kwargs: hook(original, *args, **kwargs))

    def install(hook: Original) -> Original:
        for owner in owners:
            setattr(owner, name, bind_hook(hook, getattr(owner, name)))
        return hook

    return install


@install_hook("array_type", importlib.import_module("xarray.core.variable"))
def find_array_types(original: Original, library: str) -> Any:
    """xarray would spend half a second importing Dask, only to check for an instance of it."""
    return () if library == "dask" and "dask.array" not in sys.modules else original(library)


@install_hook("is_dask_collection", importlib.import_module("xarray.namedarray.utils"))
def is_dask_collection(original: Original, item: Any) -> bool:
    return hasattr(item, "__dask_graph__") and original(item)


def list_importers(name: str) -> list[Any]:
    """xarray's modules that have their own reference to the function `name`."""
    modules = [module for path, module in [*sys.modules.items()] if path.startswith("xarray.")]
    return [module for module in modules if name in vars(module)]


@install_hook("get_chunked_array_type", *list_importers("get_chunked_array_type"))
def find_chunk_manager(original: Original, /, *arrays: Any) -> Any:
    """xarray would create every installed manager, and Dask's imports it too."""
    chunked_types = {type(array) for array in arrays if is_chunked_array(array)}
    is_own = chunked_types and all(issubclass(item, LazyArray) for item in chunked_types)
    return ChunkManager() if is_own else original(*arrays)


@install_hook("chunk", xr.Dataset, xr.Variable)
def rechunk_object(original: Original, item: Any, /, *args: Any, **options: Any) -> Any:
    if is_lazy(item):
        manager = options.get("chunked_array_type")
        if manager not in (None, "hashfold") and not isinstance(manager, ChunkManager):
            refuse_operation(f"Conversion to chunked_array_type={manager!r}")
        options["chunked_array_type"] = Rechunker()
    return original(item, *args, **options)


@install_hook("contains_only_chunked_or_numpy", _aggregations, groupby)
def is_suitable_for_flox(original: Original, item: Any) -> bool:
    return original(item) and not is_lazy(item)


@install_hook("_binary_op", groupby.GroupBy)
def combine_with_groups(
    original: Original, groups: Any, other: Any, /, *args: Any, **options: Any
) -> Any:
    """xarray would convert an operand in memory, such as a computed climatology, to Dask."""

    def convert_array(array: xr.DataArray) -> xr.DataArray:
        is_convertible = array.chunks is None and is_supported_dtype(array.dtype)
        return array.copy(data=convert_to_lazy(array.values)) if is_convertible else array

    if is_lazy(groups._original_obj):
        if isinstance(other, xr.DataArray):
            other = convert_array(other)
        elif isinstance(other, xr.Dataset):
            other = other.assign({name: convert_array(item) for name, item in other.items()})
    return original(groups, other, *args, **options)


@install_hook("_array_reduce", DataArrayRolling)
def reduce_windows(original: Original, rolling: Any, /, **options: Any) -> Any:
    if is_lazy(rolling.obj):
        options |= {"bottleneck_move_func": None, "numbagg_move_func": None}
    return original(rolling, **options)


@install_hook("einsum", duck_array_ops)
def contract_arrays(original: Original, /, *args: Any, **options: Any) -> Any:
    is_any_lazy = any(isinstance(item, LazyArray) for item in args)
    return (np.einsum if is_any_lazy else original)(*args, **options)


@install_hook("_unstack_full_reindex", xr.Dataset)
def unstack_dimension(original: Original, item: Any, dim: Any, *args: Any) -> Any:
    """Unstacking mixes the blocks of `dim`, so each later block would decode all their files."""
    return original(item.chunk({dim: -1}) if is_lazy(item) else item, dim, *args)


@install_hook("push", duck_array_ops, missing)
def fill_forward(original: Original, array: Any, n: int | None, axis: int, **options: Any) -> Any:
    if isinstance(array, LazyArray):
        return inherit_blocks(scans.fill_forward(array.copy(), n, axis), array)
    return original(array, n, axis, **options)


def keep_blocks(original: Original, variable: xr.Variable, /, *args: Any, **options: Any) -> Any:
    """With Dask, the result of a roll or a shift has the blocks of its operand."""
    result = original(variable, *args, **options)
    inherit_blocks(result._data, variable._data)
    return result


for _name in ("_roll_one_dim", "_shift_one_dim"):
    install_hook(_name, xr.Variable)(keep_blocks)


@install_hook("chunked_nanfirst", duck_array_ops)
def find_first(original: Original, array: Any, axis: Any) -> Any:
    if isinstance(array, LazyArray):
        return scans.find_first(array, int(np.squeeze(axis)))
    return original(array, axis)


@install_hook("chunked_nanlast", duck_array_ops)
def find_last(original: Original, array: Any, axis: Any) -> Any:
    if isinstance(array, LazyArray):
        return scans.find_first(scans.flip_axes(array, axis), int(np.squeeze(axis)))
    return original(array, axis)


@install_hook("_calc_idxminmax", computation)
def find_extremum_labels(original: Original, *, array: xr.DataArray, **options: Any) -> Any:
    """Lazy arrays hold only numbers, so other labels are looked up in computed indexes."""
    dim: Any = array.dims[0] if options["dim"] is None and array.ndim == 1 else options["dim"]
    if not isinstance(array.data, LazyArray) or dim not in array.dims or dim not in array.coords:
        return original(array=array, **options)
    skipna, labels = options["skipna"], array[dim].variable.to_base_variable()
    is_missing = (
        array.isnull().all(dim) if skipna is not False and array.dtype.kind == "f" else None
    )
    array = array if is_missing is None else array.where(~is_missing, 0)
    indexes = options["func"](array, dim=dim, keep_attrs=options["keep_attrs"], skipna=skipna)
    attributes = indexes.attrs
    if (
        is_supported_dtype(labels.dtype)
        and not convert_to_lazy(labels).expression.has_inexact_integers
    ):
        result = indexes.copy(data=take_entries(labels.values, indexes.data))
    else:
        indexes = (indexes if is_missing is None else indexes.where(~is_missing, -1)).compute()
        result = indexes._replace(labels[indexes.variable,])
        is_missing = None if is_missing is None else indexes < 0
    if skipna or is_missing is not None:
        is_valid = True if is_missing is None else ~is_missing
        result = result.where(is_valid, options.get("fill_value", dtypes.NA))
    result.attrs = attributes
    return result.rename(dim)


@install_hook("polyfit", xr.Dataset, xr.DataArray)
def fit_polynomials(
    original: Original,
    item: Any,
    dim: Any,
    deg: int,
    skipna: Any = None,
    *args: Any,
    **options: Any,
) -> Any:
    """By default, xarray would run a job to find whether there are missing values."""
    if skipna is None and is_lazy(item):
        skipna = True
    return original(item, dim, deg, skipna, *args, **options)


@install_hook("least_squares", fit)
def solve_least_squares(original: Original, matrix: Any, values: Any, **options: Any) -> Any:
    if isinstance(values, LazyArray):
        check_rank(matrix, options.get("rcond"))
        return fit_coefficients(matrix, values, bool(options["skipna"]))
    return original(matrix, values, **options)


def get_buffer_owner(variable: xr.Variable) -> BufferOwner | None:
    """That of the `.values` of a lazy `variable`, while they are in use."""
    exported = variable._data.exported_values if isinstance(variable._data, LazyArray) else None
    return None if exported is None else exported.get_owner()


@install_hook("__setitem__", xr.Variable)
def assign_elements(original: Original, variable: xr.Variable, key: Any, value: Any) -> None:
    """Gives the variable a new array, since its copies share the old one."""
    if not isinstance(variable._data, LazyArray):
        return original(variable, key, value)  # type: ignore[no-any-return]
    if np.ndim(value) > 0:
        changed: Any = variable.copy(deep=True)
        original(changed, key, value)
        if (owner := get_buffer_owner(variable)) is not None:
            np.copyto(owner.values, changed._data.compute())
            changed._data.export_values(owner)
        variable._data = changed._data
        return None
    keys = indexing.expanded_indexer(variable._item_key_to_tuple(key), variable.ndim)
    pairs = zip(keys, variable.shape, strict=True)
    shape = [1 if isinstance(item, slice) and item == slice(None) else n for item, n in pairs]
    is_assigned = xr.Variable(variable.dims, np.zeros(shape, bool))
    is_assigned[keys] = True
    scalar = convert_to_lazy(value.data if hasattr(value, "dims") else value, variable.dtype)
    result: Any = np.where(is_assigned.values, scalar, variable._data)
    if (owner := get_buffer_owner(variable)) is not None:
        source = scalar.expression
        element = source.values if isinstance(source, Constant) else scalar.compute()
        np.copyto(owner.values, element, where=is_assigned.values)
        result.export_values(owner)
    variable._data = result


@install_hook("apply_variable_ufunc", importlib.import_module("xarray.computation.apply_ufunc"))
def apply_variable_function(original: Original, /, *args: Any, **options: Any) -> Any:
    """Core dimensions are merged as needed, so they may have several blocks."""
    if any(isinstance(getattr(item, "_data", item), LazyArray) for item in args):
        gufunc_options = options.get("dask_gufunc_kwargs") or {}
        options["dask_gufunc_kwargs"] = {"allow_rechunk": True} | gufunc_options
    return original(*args, **options)


def redirect_imported_map_blocks() -> None:
    """A script may have imported xarray's function by name, so that object gets other code."""

    def call_hook(*args: Any, **options: Any) -> Any:
        # This runs with the globals of xarray's module.
        return globals()["find_map_blocks"]()(*args, **options)

    imported: Any = parallel.map_blocks
    fields = (imported.__code__, imported.__globals__, None, imported.__defaults__)
    original = functools.update_wrapper(FunctionType(*fields), imported)
    vars(original).pop("__wrapped__")
    vars(xr)["map_blocks"] = vars(parallel)["map_blocks"] = original
    vars(parallel)["find_map_blocks"] = lambda: parallel.map_blocks
    imported.__signature__ = inspect.signature(original)
    imported.__code__, imported.__defaults__ = call_hook.__code__, None


redirect_imported_map_blocks()


@install_hook("map_blocks", xr, parallel)
def apply_block_function(
    original: Original, func: Any, obj: Any, *args: Any, **options: Any
) -> Any:
    is_remote = isinstance(obj, xr.DataArray | xr.Dataset) and is_lazy(obj)
    if is_remote:

        def restore_blocks(value: Any) -> Any:
            is_list = isinstance(value, list | tuple)
            return (
                [*map(restore_requested_blocks, value)]
                if is_list
                else restore_requested_blocks(value)
            )

        obj, *args = map(restore_blocks, (obj, *args))  # type: ignore[assignment]
        options = {name: restore_blocks(value) for name, value in options.items()}
    return (map_blocks if is_remote else original)(func, obj, *args, **options)


@install_hook("load", xr.Dataset, xr.DataArray)
def load_object(original: Original, item: Any, /, **options: Any) -> Any:
    """xarray passes only the bare arrays on, but also any option."""
    if is_lazy(item) and "descriptions" not in options:
        options["descriptions"] = describe_object(item)[1]
    return original(item, **options)


@install_hook("load", xr.Dataset, xr.DataArray, xr.DataTree, xr.Variable)
def keep_exported_values(original: Original, item: Any, /, **options: Any) -> Any:
    """`.values` that are in use become the data of the loaded variable."""
    # xarray's `compute` loads a copy, which must be independent.
    if sys._getframe(2).f_globals.get("__name__", "").startswith("xarray."):
        return original(item, **options)
    variables = (
        [variable for node in item.subtree for variable in node.variables.values()]
        if isinstance(item, xr.DataTree)
        else list_variables(item)
    )
    owners = list(map(get_buffer_owner, variables))
    result = original(item, **options)
    for variable, owner in zip(variables, owners, strict=True):
        if owner is not None:
            view = np.asarray(owner)
            copy_computation(variable.data, view)
            variable.data = view
    return result


def convert_to_numpy(original: Original, array: xr.DataArray) -> Any:
    """Computes through `load_object`, so that the job's output is described."""
    if not (is_lazy(array.variable) and is_explicit_conversion("values")):
        return original(array)
    lazy_names = [name for name, item in array.coords.variables.items() if is_lazy(item)]
    return original(array.drop_vars(lazy_names).compute())


install_hook("to_numpy", xr.DataArray)(convert_to_numpy)


def get_values(original: Original, item: Any) -> Any:
    """As with NumPy, an assignment to the values of a lazy variable changes that variable."""
    is_array = isinstance(item, xr.DataArray)
    variable = item.variable if is_array else item
    # xarray itself passes the values on as a copy, such as the data of a DataFrame.
    is_internal = sys._getframe(1).f_globals.get("__name__", "").startswith("xarray.")
    is_exported = type(variable._data) is LazyArray and not is_internal
    compute_values = functools.partial(convert_to_numpy, original) if is_array else original
    values, computed_expression = None, None
    # Another thread may export or change the values during the job.
    while is_exported and isinstance(variable._data, LazyArray):
        with EXPORT_LOCK:
            if (owner := get_buffer_owner(variable)) is not None:
                return np.asarray(owner)
            expression = variable._data.expression
            if values is not None and expression is computed_expression:
                # Copies of the variable share the earlier object.
                variable._data = LazyArray(expression)
                return variable._data.export_values(BufferOwner(values))
        values, computed_expression = compute_values(item), expression
    return compute_values(item)


for _owner in (xr.DataArray, xr.Variable):
    _values: Any = vars(_owner)["values"]
    _owner.values = _values.getter(functools.partial(get_values, _values.fget))  # type: ignore[method-assign]
