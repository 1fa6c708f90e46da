"""Checks a write that overwrites the coordinates of stored variables that it does not replace."""

import contextlib
from collections.abc import Callable, Hashable, Iterable, Mapping

import xarray as xr

from hashfold.arrays.combining import differs_by_rounding, normalize_attribute
from hashfold.arrays.output import appending
from hashfold.arrays.output.encodings import apply_encoding, create_time_coder
from hashfold.errors import InvalidInputError


def decode_labels(
    variable: xr.Variable, time_coder: xr.coders.CFDatetimeCoder | bool, like: xr.Variable
) -> xr.Variable:
    """Durations and characters are decoded if `like` has them so."""
    return xr.conventions.decode_cf_variable(
        None,
        xr.Variable(variable.dims, variable.values, variable.attrs),
        concat_characters=variable.ndim > like.ndim,
        decode_times=time_coder,
        decode_timedelta=like.dtype.kind == "m",
    ).load()


def has_same_labels(raw: xr.Variable, new: xr.Variable, is_index: bool) -> bool:
    """Whether `new` equals the undecoded stored coordinate `raw`, up to rounding."""
    decodes_times = new.dtype.kind in "MO" or (
        all(" since " in str(item.attrs.get("units")) for item in (raw, new))
        and appending.describe_time_encoding(raw.attrs)
        != appending.describe_time_encoding(new.attrs)
    )
    time_coder = decodes_times and create_time_coder(new)
    # Labels that cannot be converted to each other's type differ.
    with contextlib.suppress(InvalidInputError, OverflowError, TypeError, ValueError):
        stored = decode_labels(raw, time_coder, new)
        if new.dtype.kind in "iuf":
            new = decode_labels(new, time_coder, new)
        new = new.to_base_variable().transpose(*stored.dims).compute()
        are_close = appending.are_indexes_close if is_index else appending.are_coordinates_close
        if are_close(stored, new) or stored.equals(apply_encoding(new, stored.encoding)):
            return True
        # Floating-point times decode with errors that depend on their reference date.
        if stored.shape == new.shape and appending.get_calendar(stored):
            return differs_by_rounding(new.values.ravel(), stored.values.ravel())
    return False


def open_variables(
    names: Iterable[str], open_variable: Callable[[str], xr.Variable]
) -> dict[Hashable, xr.Variable]:
    """Omits other programs' arrays that xarray cannot open, since no coordinate labels them."""
    variables: dict[Hashable, xr.Variable] = {}
    for name in names:
        with contextlib.suppress(KeyError, TypeError, ValueError):
            variables[name] = open_variable(name)
    return variables


def find_kept_owners(
    stored: Mapping[Hashable, xr.Variable], variables: Mapping[Hashable, xr.Variable]
) -> dict[Hashable, list[Hashable]]:
    """By coordinate, the data variables in `stored` that a write of `variables` leaves."""
    auxiliary_names = appending.list_coordinate_names(stored, {})
    bounds_names = {str(item.attrs.get("bounds")) for item in stored.values()}
    owners: dict[Hashable, list[Hashable]] = {}
    for owner, item in stored.items():
        is_data = item.dims[:1] != (owner,) and owner not in auxiliary_names | bounds_names
        if is_data and owner not in variables:
            for name in {*item.dims, *appending.list_coordinate_names({}, item.attrs)}:
                owners.setdefault(name, []).append(owner)
    return owners


def check_shared_coordinates(
    stored: Mapping[Hashable, xr.Variable],
    variables: Mapping[Hashable, xr.Variable],
    has_values: Callable[[Hashable], bool] = lambda _: True,
) -> None:
    """`stored` has the output's variables, undecoded. `has_values` is false for a template's."""
    owners = find_kept_owners(stored, variables)
    for name, new in variables.items():
        if name not in owners or name not in stored:
            continue
        if not has_same_labels(stored[name], new, new.dims == (name,)) and (
            relabeled_names := list(filter(has_values, owners[name]))
        ):
            raise InvalidInputError(
                f"coordinate {name!r} differs between the output and the new data, so this would "
                f"relabel the stored variables {relabeled_names}; align the new data with the "
                "output, rename the coordinate, or write to another group"
            )


def find_changed_units(
    stored: Mapping[Hashable, xr.Variable], variables: Mapping[Hashable, xr.Variable]
) -> dict[Hashable, str]:
    """The new `units` of the arrays in `stored` that the encoded `variables` replace."""
    changed_units = {}
    # A coordinate's units also apply to the variables that the write leaves.
    for name in (stored.keys() & variables.keys()) - find_kept_owners(stored, variables).keys():
        earlier, new = (item[name].attrs.get("units") for item in (stored, variables))
        # Times are written in the stored units and calendar.
        if earlier is None or new is None or " since " in str(new):
            continue
        if normalize_attribute(str(earlier)) != normalize_attribute(str(new)):
            changed_units[name] = str(new)
    return changed_units


def select_unchanged_times(
    stored: Mapping[Hashable, xr.Variable], variables: Mapping[Hashable, xr.Variable]
) -> dict[Hashable, xr.Variable]:
    """As they are stored. New units in NetCDF would also apply to the bounds that a write keeps."""
    kept_names = stored.keys() - variables.keys()
    return {
        name: xr.Variable(raw.dims, raw.values, new.attrs | raw.attrs)
        for name, raw in stored.items()
        if str(raw.attrs.get("bounds")) in kept_names and (new := variables.get(name)) is not None
        if " since " in str(raw.attrs.get("units")) and has_same_labels(raw, new, is_index=False)
    }
