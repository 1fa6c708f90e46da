"""Checks that a write's values get their own units and labels, and that others keep theirs."""

import contextlib
from collections.abc import Collection, Hashable, Mapping
from dataclasses import dataclass, field
from pathlib import PurePosixPath
from typing import Any

import cftime
import numpy as np
import xarray as xr
from numpy.typing import NDArray

from hashfold.arrays.input.combining import (
    LABEL_TOLERANCE,
    MAX_TIME_ROUNDING,
    find_calendar,
    has_same_projection,
    is_grid_mapping,
    normalize_attribute,
)
from hashfold.arrays.input.conventions import PACKING_ATTRIBUTES
from hashfold.arrays.output.appending import list_coordinate_names
from hashfold.arrays.output.encodings import apply_encoding, create_time_coder, get_calendar
from hashfold.arrays.output.groups import StoredGroup
from hashfold.arrays.output.lost_chunks import intersect_boxes, list_written_regions
from hashfold.arrays.output.references import (
    REFERENCE_ATTRIBUTES,
    find_reference,
    find_renamed_coordinate,
    list_coordinates,
)
from hashfold.arrays.times import MICROSECOND, subtract_times
from hashfold.errors import InvalidInputError

# Absolute. Large labels, such as IDs and the date 20200131.5, differ in their last digits.
MAX_DOUBLE_LABEL_ERROR = 0.01


def describe_time_encoding(attributes: Mapping[Any, Any]) -> Any:
    """Equal for attributes that give equal numbers the same dates."""
    units, calendar = str(attributes["units"]), find_calendar(attributes)
    try:
        return calendar, cftime.num2date([0, 1], units, calendar or "standard").tolist()
    except ValueError:
        return calendar, normalize_attribute(units)


def has_same_units(stored: Mapping[Any, Any], new: Mapping[Any, Any]) -> bool:
    """Compares attributes. Absent units are compatible with any."""
    units = [str(item.get("units", "")) for item in (stored, new)]
    if all(" since " in item for item in units):
        return bool(describe_time_encoding(stored) == describe_time_encoding(new))
    return not all(units) or normalize_attribute(units[0]) == normalize_attribute(units[1])


def is_rounded_to_single(exact: NDArray[Any], rounded: NDArray[Any]) -> bool:
    """Whole numbers do not count, since their rounding gives another valid label."""
    has_fractions = bool((np.modf(exact)[0] ** 2 > 0).any())
    return has_fractions and np.array_equal(exact.astype(np.float32), rounded, equal_nan=True)


def are_labels_close(stored: xr.Variable, new: xr.Variable, is_index: bool) -> bool:
    if stored.shape != new.shape or not stored.dtype.kind == new.dtype.kind == "f":
        return bool(stored.equals(new))
    values = stored.values
    magnitudes = np.abs(values[np.isfinite(values)])
    # A label near 0 has the error of the others from which it was computed.
    tolerance = LABEL_TOLERANCE * np.fmax(
        np.abs(values), np.median(magnitudes) if magnitudes.size else 0
    )
    # The magnitude of a time depends on its reference date.
    if " since " in str(stored.attrs.get("units")):
        tolerance *= LABEL_TOLERANCE
    if is_index and values.size > 1 and np.isfinite(step := np.abs(np.diff(values)).min()):
        tolerance = np.minimum(tolerance, step / 4)
    if stored.dtype.itemsize == new.dtype.itemsize == 8 and not (
        is_rounded_to_single(values, new.values) or is_rounded_to_single(new.values, values)
    ):
        tolerance = np.minimum(tolerance, MAX_DOUBLE_LABEL_ERROR)
    return np.allclose(
        values, new.values, rtol=0, atol=np.nan_to_num(tolerance, posinf=0), equal_nan=True
    )


def are_times_close(stored: xr.Variable, new: xr.Variable) -> bool:
    """Floating-point times decode with errors that depend on their dtype and reference date."""
    times = np.ravel(stored.values)
    errors = np.abs(subtract_times(np.ravel(new.values), times))
    steps = np.abs(subtract_times(times[1:], times[:-1]))
    tolerance = (steps / 4).min(where=steps > 0, initial=MAX_TIME_ROUNDING / MICROSECOND)
    return bool((errors <= tolerance).all()) or (
        np.dtype(new.encoding.get("dtype")).kind == "f"
        and new.equals(apply_encoding(stored, new.encoding))
    )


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
        and not has_same_units(raw.attrs, new.attrs)
    )
    if new.dtype.kind in "iuf" and not (decodes_times or has_same_units(raw.attrs, new.attrs)):
        return False
    time_coder = decodes_times and create_time_coder(new.dtype)
    # Labels that cannot be converted to each other's type differ.
    with contextlib.suppress(InvalidInputError, OverflowError, TypeError, ValueError):
        stored = decode_labels(raw, time_coder, new)
        if new.dtype.kind in "iuf":
            new = decode_labels(new, time_coder, new)
        new = new.to_base_variable().transpose(*stored.dims).compute()
        is_rounded = raw.dtype.kind == "f" or raw.attrs.keys() & PACKING_ATTRIBUTES
        if are_labels_close(stored, new, is_index) or (
            is_rounded and stored.equals(apply_encoding(new, stored.encoding))
        ):
            return True
        if stored.shape == new.shape and get_calendar(stored):
            return are_times_close(stored, new)
    return False


def list_label_names(variable: xr.Variable, group: StoredGroup) -> set[Hashable]:
    """The names of the coordinates of the stored `variable`, and of their bounds."""
    names = {*variable.dims, *list_coordinate_names({}, variable.attrs)}
    return names | {
        group.variables[name].attrs.get("bounds") for name in names & {*group.variables}
    }


@dataclass
class LabelCheck:
    """A write to one group, described without its mode or format."""

    group: StoredGroup
    variables: Mapping[Hashable, xr.Variable]
    # The variables in any group that the call replaces throughout `region`.
    replaced_paths: Collection[PurePosixPath]
    replaces_units: bool
    region: Mapping[Any, slice] = field(default_factory=dict)
    append_dim: Hashable | None = None
    # Coordinates of `variables` that xarray does not write.
    omitted_indexes: Mapping[Hashable, xr.Variable] = field(default_factory=dict)

    def _is_listed(self, name: Hashable) -> bool:
        """Whether a manifest lists a part of the Zarr array `name` in the region as written."""
        array, dims = self.group.store.members[name], self.group.variables[name].dims
        axes = zip(dims, array.shape, strict=True)
        box = [self.region.get(dim, slice(None)).indices(length)[:2] for dim, length in axes]
        return any(intersect_boxes(box, item) is not None for item in list_written_regions(array))

    def _list_kept_variables(self, label_name: Hashable, is_index: bool) -> list[str]:
        """Those that have the coordinate `label_name`, and values that the write leaves."""
        groups = self.group.iterate_inheriting_groups(label_name) if is_index else [self.group]
        # Zeros are values, unless their labels are unwritten too, as in a template.
        has_labels = label_name not in self.group.variables or (
            self.group.has_values(label_name, self.region) or self._is_listed(label_name)
        )
        return [
            str(path.relative_to(self.group.path))
            for group in groups
            for name, variable in group.variables.items()
            if name != label_name and (path := group.path / str(name)) not in self.replaced_paths
            if label_name in list_label_names(variable, group) and variable.dims[:1] != (name,)
            if group.has_values(name, self.region)
            or (has_labels and not group.has_fill_marker(name))
        ]

    def _check_coordinate(self, name: Hashable, new: xr.Variable) -> None:
        is_index = new.dims == (name,)
        raw = self.group.find_index(name) if is_index else self.group.variables.get(name)
        if raw is None:
            return
        raw = raw.isel(self.region, missing_dims="ignore")
        # A group may have its own dimension of an ancestor's name.
        is_unrelated = name not in self.group.variables and raw.shape[:1] != new.shape
        if is_unrelated or has_same_labels(raw, new, is_index):
            return
        if name in self.omitted_indexes:
            effect = "store the new values under other labels"
        elif not is_index and raw.isnull().all():
            return
        elif kept_names := self._list_kept_variables(name, is_index):
            effect = f"relabel the stored variables {kept_names}"
        else:
            return
        raise InvalidInputError(
            f"coordinate {name!r} differs between the output and the new data, so this would "
            f"{effect}; align the new data with the output, rename or drop the coordinate, or "
            "write to another group"
        )

    def _check_units(self, name: Hashable, new: xr.Variable) -> None:
        stored = self.group.variables[name].attrs
        if new.dtype.kind not in "biufc" or has_same_units(stored, new.attrs):
            return
        is_time = " since " in str(stored["units"]) + str(new.attrs["units"])
        # A Zarr array keeps its calendar, and its bounds keep their units.
        if not self.replaces_units or (is_time and self.group.is_zarr):
            first, second = (
                f"{item['units']} ({find_calendar(item)})" if is_time else item["units"]
                for item in (stored, new.attrs)
            )
            raise InvalidInputError(
                f"variable {name!r} {'counts' if is_time else 'has units'} {first} in the store, "
                f"but {second} in the new data; {'decode' if is_time else 'convert'} it first"
            )

    def _check_grid_mapping(self, name: Hashable, new: xr.Variable) -> None:
        def list_users(variables: Mapping[Hashable, xr.Variable]) -> set[Hashable]:
            # Arithmetic drops a variable's `grid_mapping`, but keeps it as a coordinate.
            is_mapping = is_grid_mapping(new.attrs)
            return {
                key
                for key, item in variables.items()
                if item.attrs.get("grid_mapping", item.encoding.get("grid_mapping")) == name
                or (is_mapping and name in list_coordinates(item.attrs))
            }

        stored = self.group.variables
        # A Zarr array keeps its attributes, and a NetCDF variable gets the new ones.
        if not has_same_projection(stored[name].attrs, new.attrs) and (
            list_users(self.variables)
            if self.group.is_zarr
            else list_users(stored) - self.variables.keys()
        ):
            raise InvalidInputError(
                f"grid mapping {name!r} has other parameters in the output than in the new data; "
                "reproject the new data, rename its grid mapping, or write to another group"
            )

    def _changes_reference(self, name: Hashable, key: str) -> bool:
        """Whether the attribute `key` of the variable `name` names other labels than it did."""
        stored_name = find_reference(self.group.variables[name], key)
        new_name = find_reference(self.variables[name], key)
        stored, new = self.group.variables.get(stored_name), self.variables.get(new_name)
        if stored is None or new is None or stored_name == new_name:
            return False
        if key == "grid_mapping":
            return not has_same_projection(stored.attrs, new.attrs)
        return not has_same_labels(stored.isel(self.region, missing_dims="ignore"), new, False)

    def _check_references(self, name: Hashable) -> None:
        """A variable that is replaced gets the new references, and any other keeps its own."""
        is_index = self.variables[name].dims == (name,)
        for key in REFERENCE_ATTRIBUTES:
            if self._changes_reference(name, key) and (
                not self.replaces_units or self._list_kept_variables(name, is_index)
            ):
                raise InvalidInputError(
                    f"variable {name!r} has another {key!r} in the output than in the new data; "
                    "align the new data with the output, or write to another group"
                )
        if self.group.is_zarr and (
            names := find_renamed_coordinate(name, self.group.variables, self.variables)
        ):
            raise InvalidInputError(
                f"variable {name!r} has the coordinate {names[0]!r} in the output, but "
                f"{names[1]!r} in the new data; pass both coordinates, or write to another group"
            )

    def check_labels(self) -> None:
        label_names = set[Hashable](self.omitted_indexes).union(
            *(list_label_names(item, self.group) for item in self.group.variables.values())
        )
        for name, new in {**self.variables, **self.omitted_indexes}.items():
            if self.append_dim not in new.dims and (name in label_names or new.dims == (name,)):
                self._check_coordinate(name, new)
        for name, new in self.variables.items():
            if name in self.group.variables:
                self._check_units(name, new)
                self._check_grid_mapping(name, new)
                self._check_references(name)
