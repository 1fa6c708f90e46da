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


def is_prefix(stored: xr.Variable, new: xr.Variable, dim: Hashable) -> bool:
    """Whether `new`, in the encoding of `stored`, starts with the values of `stored`."""
    if new.dims != stored.dims:
        return False
    new = new.isel({dim: slice(stored.sizes[dim])}).to_base_variable().compute()
    if new.dtype.kind in "iuf":
        new.encoding = stored.encoding
        new.attrs = {key: item for key, item in new.attrs.items() if key not in stored.encoding}
        new = conventions.decode_cf_variable(None, conventions.encode_cf_variable(new))
    return bool(new.equals(stored.compute()))


def remove_incomplete_append(
    store: Any, variables: Mapping[Hashable, xr.Variable], lengths: Mapping[Any, int]
) -> None:
    """An append that is killed between two arrays' metadata leaves only some of them longer.

    Their extra elements are removed only if `variables` has the same values, so none is lost.
    """
    dim, start = store._append_dim, min(lengths.values(), default=0)
    longer = read_variables(store, [name for name, length in lengths.items() if length > start])
    for name, item in longer.items():
        if not is_prefix(item.isel({dim: slice(start, None)}), variables[name], dim):
            raise InvalidInputError(
                f"the store's variables differ in the length of {dim!r}: {lengths}; first append "
                "the data that the shorter ones lack"
            )
    for name, item in longer.items():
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
        is_stored = new_labels.isin(labels)
        if is_numbering(new_labels, dim):
            is_repeated = is_stored.all() and set(labels) != set(new_labels)
        else:
            # Labels that repeat on either side, as the times of events do, are no keys.
            has_keys = labels.is_unique and new_labels.is_unique
            is_repeated = is_stored.any() if has_keys else is_stored.all()
        if len(new_labels) and is_repeated:
            repeated = new_labels[is_stored]
            raise InvalidInputError(
                f"the store already has {dim!r} from {repeated[0]} to {repeated[-1]}, so this "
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
    final_lengths = {
        lengths.get(name, 0) + (variables[name].sizes[dim] if name in new_names else 0)
        for name in new_names | lengths.keys()
    }
    if len(final_lengths) > 1 and new_names != lengths.keys():
        raise InvalidInputError(
            f"the store has the variables {sorted(lengths)} along {dim!r}, but the appended data "
            f"has {sorted(map(str, new_names))}, so their lengths would differ"
        )
    if len(final_lengths) > 1:
        remove_incomplete_append(store, variables, lengths)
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
