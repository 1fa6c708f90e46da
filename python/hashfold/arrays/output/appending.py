"""Checks a write to existing Zarr arrays, which xarray makes even if it corrupts the store."""

from collections.abc import Collection, Hashable, Mapping
from typing import Any

import cftime
import numpy as np
import xarray as xr
from xarray import conventions

from hashfold.arrays.combining import find_calendar, is_numbering, normalize_attribute
from hashfold.errors import InvalidInputError


def read_variables(
    store: Any, names: Collection[Hashable], decode_times: Any = True
) -> dict[Hashable, xr.Variable]:
    """Those of `names` that an `xarray.backends.ZarrStore` has, decoded but not loaded."""
    variables = {
        name: store.open_store_variable(name) for name in store.array_keys() if name in names
    }
    return dict(conventions.decode_cf_variables(variables, {}, decode_times=decode_times)[0])


def read_counterparts(
    store: Any, variables: Mapping[Hashable, xr.Variable]
) -> dict[Hashable, xr.Variable]:
    """Like `read_variables`, with times as numbers or objects wherever `variables` has them so."""
    stored = read_variables(store, variables)
    time_names = [
        name for name, item in stored.items() if item.dtype.kind == "m" or get_calendar(item)
    ]
    number_names = [name for name in time_names if variables[name].dtype.kind in "iuf"]
    object_names = [name for name in time_names if variables[name].dtype.kind == "O"]
    return (
        stored
        | read_variables(store, number_names, decode_times=False)
        | read_variables(store, object_names, xr.coders.CFDatetimeCoder(use_cftime=True))
    )


def describe_time_encoding(attributes: Mapping[Any, Any]) -> Any:
    """Equal for attributes that give equal numbers the same dates."""
    units, calendar = str(attributes["units"]), find_calendar(attributes)
    try:
        return calendar, cftime.num2date([0, 1], units, calendar or "standard").tolist()
    except ValueError:
        return calendar, normalize_attribute(units)


def check_undecoded_times(store: Any, variables: Mapping[Hashable, xr.Variable]) -> None:
    """xarray writes numbers as they are, and the array keeps its own units and calendar."""
    for name in store.array_keys():
        new = variables.get(name)
        if new is not None and new.dtype.kind in "iuf" and " since " in str(new.attrs.get("units")):
            stored = store.open_store_variable(name).attrs
            if "units" in stored and describe_time_encoding(stored) != describe_time_encoding(
                new.attrs
            ):
                first, second = (
                    f"{item['units']} ({find_calendar(item)})" for item in (stored, new.attrs)
                )
                raise InvalidInputError(
                    f"variable {name!r} counts {first} in the store, but {second} in the new "
                    "data; decode its times before writing it"
                )


def round_to_encoding(new: xr.Variable, stored: xr.Variable) -> xr.Variable:
    """`new` in memory, with the values that it would have in the encoding of `stored`."""
    new = new.to_base_variable().compute()
    if new.dtype.kind in "iuf":
        new.encoding = stored.encoding
        new.attrs = {key: item for key, item in new.attrs.items() if key not in stored.encoding}
        encoded = conventions.encode_cf_variable(new)
        new = conventions.decode_cf_variable(None, encoded, decode_times=False)
    return new


def is_prefix(stored: xr.Variable, new: xr.Variable, dim: Hashable) -> bool:
    """Whether `new`, in the encoding of `stored`, starts with the values of `stored`."""
    return new.dims == stored.dims and bool(
        round_to_encoding(new.isel({dim: slice(stored.sizes[dim])}), stored).equals(
            stored.compute()
        )
    )


def remove_incomplete_append(
    store: Any, variables: Mapping[Hashable, xr.Variable], lengths: Mapping[Any, int]
) -> None:
    """An append that is killed between two arrays' metadata leaves only some of them longer.

    Their extra elements are removed only if `variables` has the same values, so none is lost.
    """
    dim, start = store._append_dim, min(lengths.values(), default=0)
    names = [name for name, length in lengths.items() if length > start]
    longer = read_counterparts(store, {name: variables[name] for name in names})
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


def are_indexes_close(stored: xr.Variable, new: xr.Variable) -> bool:
    labels, new_labels = stored.to_index(), new.to_index()
    if labels.equals(new_labels):
        return True
    is_float = stored.dtype.kind == new.dtype.kind == "f"
    steps = np.abs(np.diff(stored.values)) if is_float and stored.size > 1 else np.zeros(1)
    return is_float and np.allclose(labels, new_labels, rtol=1e-6, atol=steps.min() / 100)


def are_coordinates_close(stored: xr.Variable, new: xr.Variable) -> bool:
    is_equal = bool(stored.equals(new))
    if not is_equal and stored.dtype.kind == new.dtype.kind == "f":
        tolerance = 1e-6 * np.abs(stored.values).max(where=np.isfinite(stored.values), initial=0)
        is_equal = np.allclose(stored, new, rtol=0, atol=tolerance, equal_nan=True)
    return is_equal


def check_appended_variable(
    name: Hashable, stored: xr.Variable, new: xr.Variable, dim: Hashable
) -> None:
    properties = {
        "units": [item.attrs.get("units") for item in (stored, new)],
        "calendar": [get_calendar(item) for item in (stored, new)],
    }
    # `check_undecoded_times` compares these.
    if " since " in str(new.attrs.get("units")):
        del properties["units"]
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
    elif len(labels) == len(new_labels) and not are_indexes_close(stored, new):
        raise InvalidInputError(
            f"coordinate {name!r} differs between the store and the appended data"
        )


def check_auxiliary_coordinate(name: Hashable, stored: xr.Variable, new: xr.Variable) -> None:
    """xarray would overwrite it, and so relabel the earlier data."""
    # xarray itself refuses other dimensions.
    if dict(stored.sizes) != dict(new.sizes):
        return
    stored, new = stored.compute(), round_to_encoding(new.transpose(*stored.dims), stored)
    if not are_coordinates_close(stored, new):
        raise InvalidInputError(
            f"coordinate {name!r} differs between the store and the appended data; give it the "
            "appended dimension, or pass mode='a-' to keep the store's"
        )


def list_coordinate_names(
    variables: Mapping[Hashable, xr.Variable], attributes: Mapping[Any, Any]
) -> set[str]:
    owners = [attributes, *(item.attrs for item in variables.values())]
    return {name for owner in owners for name in str(owner.get("coordinates") or "").split()}


def list_static_names(
    store: Any, variables: Mapping[Hashable, xr.Variable], attributes: Mapping[Any, Any]
) -> list[Hashable]:
    """The stored data variables that an append overwrites, because they lack its dimension."""
    names = set(store.array_keys()) - list_coordinate_names(variables, attributes)
    return [
        name
        for name, item in variables.items()
        if name in names and store._mode != "a-"
        if store._append_dim not in item.dims and item.dims != (name,)
    ]


def prepare_append(
    store: Any, variables: Mapping[Hashable, xr.Variable], attributes: Mapping[Any, Any]
) -> None:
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
    coordinate_names = list_coordinate_names(variables, attributes)
    for name, stored in read_counterparts(store, variables).items():
        new = variables[name]
        check_appended_variable(name, stored, new, dim)
        is_auxiliary = name in coordinate_names and new.dims != (name,)
        if is_auxiliary and dim not in new.dims and store._mode != "a-":
            check_auxiliary_coordinate(name, stored, new)


def omit_ignored_variables(
    store: Any, variables: Mapping[Hashable, xr.Variable]
) -> dict[Hashable, xr.Variable]:
    """xarray encodes even the variables that `mode="a-"` does not write, which could fail."""
    names = store.array_keys() if store._mode == "a-" else ()
    return {
        name: item
        for name, item in variables.items()
        if name not in names
        or store._append_dim in item.dims
        or item.sizes != store.open_store_variable(name).sizes
    }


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
