"""Describes computed variables, so that a result or a written file says what it is.

A variable's *result* is a tree of its tiles and `metadata.json`. Its computation hash therefore
covers every value, and the names, coordinates and units that give them their meaning.
"""

import json
import weakref
from collections.abc import Callable, Hashable, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from hashfold import _native
from hashfold.arrays.expressions.storage import Coordinates
from hashfold.arrays.planning.coordinates import decode_coordinates
from hashfold.graph import StrPath

COMPUTATION_ATTRIBUTE = "hashfold_computation"
METADATA_NAME = "metadata.json"
# Others, such as `history`, can change on every run, and would change the hash with them.
DESCRIBED_ATTRIBUTES = ("cell_methods", "long_name", "standard_name", "units")
# A larger coordinate of numbers or times is an entry of the tree, unless it labels a dimension.
MAX_TEXT_COORDINATE_SIZE = 1 << 14


class Computation(NamedTuple):
    hash: str
    # Of the array when it was computed.
    values_hash: str
    # From `hash_labels`.
    label_hashes: dict[str | None, str]


# By the `id` of a computed array.
_computations: dict[int, Computation] = {}


class Description(NamedTuple):
    name: str
    metadata: dict[str, Any]
    # By their names in the tree, the little-endian values of the large coordinates.
    entries: dict[str, bytes]


def describe_variable(variable: xr.Variable) -> dict[str, Any]:
    attributes = {
        key: str(variable.attrs[key]) for key in DESCRIBED_ATTRIBUTES if key in variable.attrs
    }
    dims = list(map(str, variable.dims))
    return {
        "dims": dims,
        "shape": variable.shape,
        "dtype": str(variable.dtype),
        "attrs": attributes,
    }


def describe_coordinate(
    name: Hashable, variable: xr.Variable, entries: dict[str, bytes]
) -> dict[str, Any]:
    """Values that are not finite numbers are written as text, which JSON requires.

    It adds those of a large coordinate to `entries` instead.
    """
    values, description = variable.values.ravel(), describe_variable(variable)
    is_numeric = isinstance(variable.dtype, np.dtype) and variable.dtype.kind in "biufmM"
    if is_numeric and values.size > MAX_TEXT_COORDINATE_SIZE and variable.dims != (name,):
        contents = values.astype(values.dtype.newbyteorder("<"), copy=False).tobytes()
        entries[entry_name := f"coord.{_native.hash_blob(contents)}"] = contents
        return description | {"entry": entry_name}
    if values.size > 0 and hasattr(values[0], "calendar"):
        description["calendar"] = values[0].calendar
    is_json = values.dtype.kind in "biuf" and np.isfinite(values).all()
    return description | {"values": values.tolist() if is_json else list(map(str, values))}


def describe_variables(
    dataset: xr.Dataset, lazy_keys: list[Hashable], names: Mapping[Hashable, Hashable]
) -> list[Description]:
    """`names` replaces some keys."""
    entries: dict[str, bytes] = {}
    coordinates = {
        str(key): (set(variable.dims), describe_coordinate(key, variable, entries))
        for key, variable in dataset.coords.variables.items()
        if key not in lazy_keys
    }
    descriptions = []
    for key in lazy_keys:
        name, variable = names.get(key, key), dataset.variables[key]
        own = {
            label: item for label, (dims, item) in coordinates.items() if dims <= {*variable.dims}
        }
        metadata = describe_variable(variable) | {"coords": own}
        label = None if name is None else str(name)
        own_entries = {x["entry"]: entries[x["entry"]] for x in own.values() if "entry" in x}
        descriptions.append(Description(label or "array", metadata | {"name": label}, own_entries))
    return descriptions


def name_tile(coordinates: Coordinates) -> str:
    return ".".join(["tile", *map(str, coordinates)])


def encode_metadata(description: Description, tile_lengths: list[list[int]]) -> bytes:
    metadata = description.metadata | {"version": 1, "tile_lengths": tile_lengths}
    return json.dumps(metadata, sort_keys=True).encode()


def hash_values(values: NDArray[Any]) -> str:
    return f"{values.dtype} {values.shape} {_native.hash_blob(values.tobytes())}"


def hash_labels(dims: Sequence[str], coordinates: Mapping[str, Any]) -> dict[str | None, str]:
    """By name, for the `coordinates` from `describe_coordinate`, and by `None` for `dims`."""
    labels: dict[str | None, Any] = {
        name: (item["dims"], item.get("entry") or item["values"])
        for name, item in coordinates.items()
    }
    return {
        name: _native.hash_blob(json.dumps(item).encode())
        for name, item in (labels | {None: dims}).items()
    }


def record_computation(values: NDArray[Any], computation: str, description: Description) -> None:
    labels = hash_labels(description.metadata["dims"], description.metadata["coords"])
    _computations[id(values)] = Computation(computation, hash_values(values), labels)
    weakref.finalize(values, _computations.pop, id(values))


def copy_computation(values: NDArray[Any], view: NDArray[Any]) -> None:
    if id(values) in _computations:
        _computations[id(view)] = _computations[id(values)]
        weakref.finalize(view, _computations.pop, id(view))


def find_computation(values: Any) -> str | None:
    """`None` unless a job returned this very array, and it has not been changed since."""
    record = _computations.get(id(values))
    return record.hash if record and record.values_hash == hash_values(values) else None


def find_variable_computation(item: xr.DataArray | xr.Dataset, variable: xr.Variable) -> str | None:
    """`None` also if the dimensions or a coordinate in `item` differ from the described ones."""
    if (computation := find_computation(variable._data)) is None:
        return None
    recorded = _computations[id(variable._data)].label_hashes
    coordinates = {
        str(key): describe_coordinate(key, coordinate, {})
        for key, coordinate in item.coords.variables.items()
        if str(key) in recorded
    }
    current = hash_labels(list(map(str, variable.dims)), coordinates)
    return computation if current.items() <= recorded.items() else None


def read_result(directory: StrPath) -> xr.DataArray:
    """Reads a variable's result that `hashfold replay -o`, `get` or `run` wrote to `directory`.

    A result does not record the type of other Python objects than bytes and the times of a model
    calendar, so such labels are text.
    """
    metadata = json.loads(Path(directory, METADATA_NAME).read_bytes())
    values = np.empty(metadata["shape"], metadata["dtype"])
    boundaries = [np.cumsum([0, *lengths]) for lengths in metadata["tile_lengths"]]
    for coordinates in np.ndindex(*map(len, metadata["tile_lengths"])) if values.size else ():
        pairs = zip(boundaries, coordinates, strict=True)
        key: Any = (*(slice(*axis[index : index + 2]) for axis, index in pairs), ...)
        tile = values[key]
        path = Path(directory, name_tile(coordinates))
        tile[...] = np.fromfile(path, values.dtype.newbyteorder("<")).reshape(tile.shape)
    return label_values(
        values, metadata, lambda name: Path(directory, Path(name).name).read_bytes()
    )


def label_values(
    values: Any, metadata: dict[str, Any], read_entry: Callable[[str], bytes]
) -> xr.DataArray:
    """`read_entry` returns an entry of the result's tree."""
    coords = decode_coordinates(metadata["coords"], read_entry)
    return xr.DataArray(values, coords, metadata["dims"], metadata["name"], metadata["attrs"])
