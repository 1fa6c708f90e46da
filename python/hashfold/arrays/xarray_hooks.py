"""Keeps xarray from handing lazy arrays to libraries that accept only NumPy and Dask arrays.

xarray chooses Dask, flox, numbagg, bottleneck and opt_einsum by options of the whole process, not
by the type of an array. Each hook here changes a call only if that call involves a lazy array.
"""

import functools
from collections.abc import Callable
from typing import Any

import numpy as np
import xarray as xr
from xarray.computation.rolling import DataArrayRolling
from xarray.core import _aggregations, duck_array_ops, groupby

from hashfold.arrays.array import LazyArray, convert_to_lazy, refuse_operation
from hashfold.arrays.expressions import is_supported_dtype
from hashfold.arrays.manager import ChunkManager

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


@install_hook("to_netcdf", xr.Dataset, xr.DataArray)
@install_hook("to_zarr", xr.Dataset, xr.DataArray)
def write_object(original: Original, item: Any, /, *args: Any, **options: Any) -> Any:
    """xarray creates the output first, so a failed job would leave one of fill values."""
    if not is_lazy(item):
        return original(item, *args, **options)
    computed = item.compute()
    for variable, result in zip(list_variables(item), list_variables(computed), strict=True):
        if isinstance(variable._data, LazyArray) and variable.ndim > 0 and variable.size > 0:
            # Zarr's chunks. The NetCDF backends ignore this key.
            chunk_shape = tuple(max(lengths) for lengths in variable._data.chunks)
            result.encoding = {"chunks": chunk_shape} | result.encoding
    return original(computed, *args, **options)
