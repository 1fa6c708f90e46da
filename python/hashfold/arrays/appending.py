"""Checks a write to existing Zarr arrays, which xarray makes even if it corrupts the store."""

from collections.abc import Collection, Hashable, Mapping
from typing import Any

import numpy as np
import xarray as xr
from xarray import conventions

from hashfold.arrays.combining import is_numbering, normalize_attribute
from hashfold.errors import InvalidInputError


def read_variables(store: Any, names: Collection[Hashable]) -> dict[Hashable, xr.Variable]:
    """Those of `names` that an `xarray.backends.ZarrStore` has, decoded but not loaded."""
    variables = {
        name: store.open_store_variable(name) for name in store.array_keys() if name in names
    }
    return dict(conventions.decode_cf_variables(variables, {})[0])


def remove_incomplete_append(store: Any, variables: Mapping[Hashable, xr.Variable]) -> None:
    """An append that is killed between two arrays' metadata leaves only some of them longer."""
    dim = store._append_dim
    stored = {name: item for name, item in store.get_variables().items() if dim in item.dims}
    lengths = {name: item.sizes[dim] for name, item in stored.items()}
    if len(set(lengths.values())) < 2:
        return
    start = min(lengths.values())
    if set(lengths.values()) != {start, start + variables[next(iter(stored))].sizes.get(dim, 0)}:
        raise InvalidInputError(f"the store's variables differ in the length of {dim!r}: {lengths}")
    for name, item in stored.items():
        store.members[name].resize(tuple((dict(item.sizes) | {dim: start}).values()))


def get_calendar(variable: xr.Variable) -> str | None:
    """Of decoded times. NumPy's times and the standard calendar agree on all common dates."""
    if variable.dtype.kind != "O" or variable.size == 0:
        return "standard" if variable.dtype.kind == "M" else None
    calendar = getattr(variable[(0,) * variable.ndim].values.item(), "calendar", None)
    return "standard" if calendar == "proleptic_gregorian" else calendar


def check_appended_variable(
    name: Hashable, stored: xr.Variable, new: xr.Variable, dim: Hashable
) -> None:
    properties = {
        "units": [item.attrs.get("units") for item in (stored, new)],
        "calendar": [get_calendar(item) for item in (stored, new)],
    }
    for key, (first, second) in properties.items():
        if first and second and normalize_attribute(first) != normalize_attribute(second):
            raise InvalidInputError(
                f"variable {name!r} has {key} {first} in the store, but {second} in the appended "
                "data"
            )
    if new.dims != (name,) or stored.dims != (name,):
        return
    labels, new_labels = stored.to_index(), new.to_index()
    if name == dim:
        is_constant = is_numbering(new_labels, dim) and set(labels) == set(new_labels)
        if len(new_labels) and new_labels.isin(labels).all() and not is_constant:
            raise InvalidInputError(
                f"the store already has {dim!r} from {new_labels[0]} to {new_labels[-1]}, so this "
                "would append them twice; pass region='auto' instead of append_dim to replace them"
            )
    elif len(labels) == len(new_labels) and not labels.equals(new_labels):
        is_float = stored.dtype.kind == new.dtype.kind == "f"
        steps = np.abs(np.diff(stored.values)) if is_float and stored.size > 1 else np.zeros(1)
        if not (is_float and np.allclose(labels, new_labels, rtol=1e-6, atol=steps.min() / 100)):
            raise InvalidInputError(
                f"coordinate {name!r} differs between the store and the appended data"
            )


def prepare_append(store: Any, variables: Mapping[Hashable, xr.Variable]) -> None:
    dim = store._append_dim
    lengths = {
        name: item.sizes[dim] for name, item in store.get_variables().items() if dim in item.dims
    }
    new_names = {name for name, item in variables.items() if dim in item.dims}
    if lengths.keys() - new_names or (new_names - lengths.keys() and any(lengths.values())):
        raise InvalidInputError(
            f"the store has the variables {sorted(lengths)} along {dim!r}, but the appended data "
            f"has {sorted(map(str, new_names))}, so their lengths would differ"
        )
    remove_incomplete_append(store, variables)
    for name, stored in read_variables(store, variables).items():
        check_appended_variable(name, stored, variables[name], dim)


def get_time_unit(units: Any) -> str:
    return str(units).split()[0].lower().removesuffix("s")


def check_time_units(store: Any, encoded_variables: Mapping[Hashable, xr.Variable]) -> None:
    """xarray encodes times in a finer unit if it must, but an existing array keeps its own."""
    for name, stored in read_variables(store, encoded_variables).items():
        if units := stored.encoding.get("units"):
            new_units = encoded_variables[name].attrs.get("units") or units
            if get_time_unit(new_units) != get_time_unit(units):
                raise InvalidInputError(
                    f"the store holds {name!r} as whole {units}, but the new values need "
                    f"{new_units}; create the store with finer units in the variable's encoding"
                )
