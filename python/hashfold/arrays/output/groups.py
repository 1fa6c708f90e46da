"""Reads the variables that an output already has, through xarray's store of any format."""

import contextlib
import copy
import functools
import itertools
from collections.abc import Hashable, Iterator, Mapping
from pathlib import PurePosixPath
from typing import Any

import numpy as np
import pandas as pd
import xarray as xr
import zarr

# Bounds take these from their coordinate.
TIME_KEYS = ("units", "calendar")


def decode_attributes(attributes: Mapping[Any, Any]) -> dict[Any, Any]:
    """The NetCDF-3 backends hold text as bytes, and numbers as arrays."""
    decoded = dict(attributes)
    for key, value in attributes.items():
        if type(value) is bytes and key != "_FillValue":
            decoded[key] = value.decode(errors="replace")
        elif isinstance(value, np.ndarray) and value.shape == (1,):
            decoded[key] = value[0]
    return decoded


def inherit_time_attributes(attributes: Mapping[Hashable, dict[Any, Any]]) -> None:
    """Completes the `attributes` of time bounds, which are by variable."""
    for parent in attributes.values():
        bounds = attributes.get(str(parent.get("bounds")))
        if bounds is not None and " since " in str(parent.get("units")):
            bounds.update({key: parent[key] for key in TIME_KEYS if key in parent} | bounds)


class StoredGroup:
    def __init__(self, store: Any) -> None:
        self.store = store
        self.is_zarr = isinstance(store, xr.backends.ZarrStore)
        self.path = PurePosixPath("/", getattr(store, "_group", None) or "")

    def open_variables(self) -> dict[Hashable, xr.Variable]:
        """Neither decoded nor loaded. Omits other programs' arrays that xarray cannot open."""
        variables: dict[Hashable, xr.Variable] = {}
        members = {} if self.is_zarr else getattr(getattr(self.store, "ds", None), "variables", {})
        for name in self.store.array_keys() if self.is_zarr else members:
            with contextlib.suppress(KeyError, TypeError, ValueError):
                arguments = [name] if self.is_zarr else [name, members[name]]
                variables[name] = self.store.open_store_variable(*arguments)
        for item in variables.values():
            item.attrs = decode_attributes(item.attrs)
        return variables

    @functools.cached_property
    def variables(self) -> dict[Hashable, xr.Variable]:
        """Like `open_variables`, with the units that time bounds inherit."""
        variables = self.open_variables()
        inherit_time_attributes({name: item.attrs for name, item in variables.items()})
        return variables

    def _open_group(self, path: PurePosixPath) -> "StoredGroup":
        if not self.is_zarr:
            store = copy.copy(self.store)
            store._group = str(path)
            return StoredGroup(store)
        own = self.store.zarr_group
        options: Any = {"zarr_format": own.metadata.zarr_format, "use_consolidated": False}
        group = zarr.open_group(own.store, path=str(path).lstrip("/"), mode="r+", **options)
        as_mask = self.store._use_zarr_fill_value_as_mask
        return StoredGroup(type(self.store)(group, "r+", use_zarr_fill_value_as_mask=as_mask))

    @functools.cached_property
    def parent(self) -> "StoredGroup | None":
        with contextlib.suppress(FileNotFoundError):
            return self._open_group(self.path.parent) if self.path.name else None
        return None

    def find_index(self, dim: Hashable) -> xr.Variable | None:
        """The coordinate of `dim` in this group, or in its nearest ancestor that has one."""
        if (variable := self.variables.get(dim)) is not None and variable.dims[:1] == (dim,):
            return variable
        return self.parent.find_index(dim) if self.parent else None

    def iterate_inheriting_groups(self, dim: Hashable) -> Iterator["StoredGroup"]:
        """This group, and the descendants that inherit its coordinate of `dim`."""
        yield self
        store = self.store
        names = store.zarr_group.group_keys() if self.is_zarr else getattr(store.ds, "groups", ())
        for child in (self._open_group(self.path / name) for name in names):
            if dim not in child.variables:
                yield from child.iterate_inheriting_groups(dim)

    def has_values(self, name: Hashable, region: Mapping[Any, slice]) -> bool:
        """False for a region of a Zarr template that nothing has filled."""
        if not self.is_zarr:
            return True
        array, dims = self.store.members[name], self.variables[name].dims
        if array.nchunks_initialized == 0 or not region.keys() & dims:
            return bool(array.nchunks_initialized)
        axes = []
        for dim, length, step in zip(dims, array.shape, array.chunks, strict=True):
            start, stop, _ = region.get(dim, slice(None)).indices(length)
            cuts = [start, *range(start - start % step + step, stop, step), stop]
            axes.append([slice(*pair) for pair in itertools.pairwise(cuts)])
        fill_value = np.zeros((), array.dtype) if array.fill_value is None else array.fill_value
        chunks = (array[key] for key in itertools.product(*axes))
        return any((pd.notnull(chunk) & (chunk != fill_value)).any() for chunk in chunks)
