"""Keeps the lengths of a Zarr store's arrays equal, and its labels distinct, in an append."""

import contextlib
from collections.abc import Collection, Hashable, Mapping
from typing import Any

import xarray as xr
from xarray import conventions

from hashfold.arrays.output.encodings import apply_encoding, get_calendar
from hashfold.arrays.output.references import list_coordinates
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


def round_to_encoding(new: xr.Variable, stored: xr.Variable) -> xr.Variable:
    """`new` in memory, with the values that it would have in the encoding of `stored`."""
    new = new.to_base_variable().compute()
    if new.dtype.kind in "iuf":
        new.encoding = stored.encoding
        new.attrs = {key: item for key, item in new.attrs.items() if key not in stored.encoding}
        encoded = conventions.encode_cf_variable(new)
        new = conventions.decode_cf_variable(None, encoded, decode_times=False)
    elif get_calendar(new):
        # `round_trip` reports times that the encoding cannot represent.
        with contextlib.suppress(OverflowError, ValueError):
            new = apply_encoding(new, stored.encoding)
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


def check_new_labels(labels: Any, new_labels: Any, dim: Hashable) -> None:
    is_stored = new_labels.isin(labels)
    # Labels that repeat on either side, as the times of events do, are no keys.
    has_keys = labels.is_unique and new_labels.is_unique
    is_repeated = is_stored.any() if has_keys else is_stored.all()
    if len(new_labels) and is_repeated:
        repeated = new_labels[is_stored]
        raise InvalidInputError(
            f"the store already has {dim!r} from {repeated[0]} to {repeated[-1]}, so this "
            "would append them twice; pass region='auto' instead of append_dim to replace them"
        )


def list_coordinate_names(
    variables: Mapping[Hashable, xr.Variable], attributes: Mapping[Any, Any]
) -> set[str]:
    owners = [attributes, *(item.attrs for item in variables.values())]
    return {name for owner in owners for name in list_coordinates(owner)}


def prepare_append(store: Any, variables: Mapping[Hashable, xr.Variable]) -> None:
    dim = store._append_dim
    lengths = {
        name: item.sizes[dim] for name, item in store.get_variables().items() if dim in item.dims
    }
    new_names = {name for name, item in variables.items() if dim in item.dims}
    if not new_names and dim in variables:
        raise InvalidInputError(
            f"append_dim={dim!r} is no dimension of the new data, so nothing would be appended; "
            f"call expand_dims({dim!r}) before the first write and before each append"
        )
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
    if dim in variables and variables[dim].dims == (dim,):
        for stored in read_counterparts(store, {dim: variables[dim]}).values():
            new = round_to_encoding(variables[dim], stored)
            check_new_labels(stored.to_index(), new.to_index(), dim)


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
