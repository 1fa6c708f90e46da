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
from zarr.abc.store import Store
from zarr.errors import ContainsArrayError

from hashfold.arrays.input.conventions import MARKER_ATTRIBUTES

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
        group_option = PurePosixPath("/", getattr(store, "_group", None) or "")
        self.path = PurePosixPath("/", store.zarr_group.path) if self.is_zarr else group_option
        # The group that the call's `store` argument names.
        self.base_path = PurePosixPath(
            *self.path.parts[: len(self.path.parts) - len(group_option.parts) + 1]
        )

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
        return read_zarr_group(own.store, str(path), own.metadata.zarr_format)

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

    def has_fill_marker(self, name: Hashable) -> bool:
        """Whether the unwritten values of the Zarr array `name` read as missing, and not as 0."""
        fill_value = self.store.members[name].fill_value
        markers = [self.variables[name].attrs.get(key) for key in MARKER_ATTRIBUTES]
        return fill_value is not None and bool(
            pd.isnull(fill_value)
            or any(np.any(item == fill_value) for item in markers if item is not None)
        )

    def has_values(self, name: Hashable, region: Mapping[Any, slice]) -> bool:
        """False for a region of a Zarr array that has only its fill value."""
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


def read_zarr_group(store: Store, path: str, zarr_format: Any = None) -> StoredGroup:
    """From the nodes' own metadata, since a consolidated copy may be stale."""
    options: Any = {"zarr_format": zarr_format, "use_consolidated": False}
    group = zarr.open_group(store, path=path.lstrip("/"), mode="r+", **options)
    as_mask = group.metadata.zarr_format == 2
    return StoredGroup(xr.backends.ZarrStore(group, "r+", use_zarr_fill_value_as_mask=as_mask))


def open_zarr_group(store: Store, path: str) -> StoredGroup | None:
    """`None` if `path` is no group."""
    with contextlib.suppress(FileNotFoundError, ContainsArrayError):
        return read_zarr_group(store, path)
    return None
