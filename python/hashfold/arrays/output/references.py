"""Finds the labels that a variable names in its attributes, which may have any name."""

from collections.abc import Hashable, Mapping
from typing import Any

import xarray as xr

REFERENCE_ATTRIBUTES = ("bounds", "climatology", "grid_mapping")


def find_reference(variable: xr.Variable, key: str) -> str | None:
    """With `decode_coords="all"`, xarray keeps the attribute in the encoding."""
    name = variable.attrs.get(key, variable.encoding.get(key))
    return name if isinstance(name, str) and name else None


def list_coordinates(attributes: Mapping[Any, Any]) -> list[str]:
    return str(attributes.get("coordinates") or "").split()


def find_renamed_coordinate(
    name: Hashable, stored: Mapping[Hashable, xr.Variable], new: Mapping[Hashable, xr.Variable]
) -> tuple[str, str] | None:
    """A stored coordinate of the variable `name`, and a new one that takes its role."""
    omitted = [key for key in list_coordinates(stored[name].attrs) if key in stored.keys() - new]
    added = [key for key in list_coordinates(new[name].attrs) if key in new.keys() - stored]
    pairs = ((first, second) for first in omitted for second in added)
    return next((pair for pair in pairs if stored[pair[0]].dims == new[pair[1]].dims), None)


def merge_references(stored: Mapping[Any, Any], new: xr.Variable) -> dict[str, str]:
    """The attributes that a Zarr array with the attributes `stored` needs if `new` replaces it."""
    references = {key: find_reference(new, key) for key in REFERENCE_ATTRIBUTES}
    if not {*list_coordinates(new.attrs)} <= {*list_coordinates(stored)}:
        names = dict.fromkeys(list_coordinates(stored) + list_coordinates(new.attrs))
        references["coordinates"] = " ".join(names)
    return {key: name for key, name in references.items() if name and name != stored.get(key)}
