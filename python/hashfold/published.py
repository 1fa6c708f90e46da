"""Publishes datasets under refs, and opens computed results lazily.

A published dataset is a tree. Its NetCDF file `SKELETON_NAME` has the attributes and the variables
that were in memory. Each lazy variable is a scalar there, whose `TREE_ATTRIBUTE` names its result.
A variable's own attributes have `ATTRIBUTE_PREFIX`, so that xarray decodes only its own encoding.
"""

import functools
import itertools
import json
import tempfile
from collections.abc import Hashable, Mapping
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr
from h5netcdf import CompatibilityError
from numpy.typing import NDArray

from hashfold import _native
from hashfold.arrays.array import LazyArray
from hashfold.arrays.expressions.storage import (
    Chunk,
    Coordinates,
    Encoding,
    StoredArray,
    StoredFile,
)
from hashfold.arrays.input.decoding import read_stored_array
from hashfold.arrays.input.file_systems import TreeFileSystem
from hashfold.arrays.input.listing import SKELETON_NAME
from hashfold.arrays.manager import describe_object
from hashfold.arrays.planning import results
from hashfold.arrays.planning.planner import Plan
from hashfold.client import get_default_client
from hashfold.errors import InvalidInputError, UnsupportedFormatError
from hashfold.refs import Ref, set_ref

TREE_ATTRIBUTE = "hashfold_tree"
COORDINATE_ATTRIBUTE = "hashfold_coordinate"
DTYPE_ATTRIBUTE = "hashfold_dtype"
ATTRIBUTE_PREFIX = "user_"


def create_time_coder(variable: xr.Variable) -> xr.coders.CFDatetimeCoder:
    dtype = np.dtype(variable.attrs.get(DTYPE_ATTRIBUTE, "M8[ns]"))
    if dtype.kind == "O":
        return xr.coders.CFDatetimeCoder(use_cftime=True)
    unit: Any = np.datetime_data(dtype)[0]
    return xr.coders.CFDatetimeCoder(use_cftime=False, time_unit=unit)


def read_skeleton(path: Path) -> tuple[xr.Dataset, dict[Hashable, str]]:
    """Also returns the name of each placeholder's result."""
    raw = xr.load_dataset(path, engine="h5netcdf", decode_cf=False)
    coders: Any = {key: create_time_coder(variable) for key, variable in raw.variables.items()}
    # Only with this coder does a duration keep its stored resolution.
    durations = xr.coders.CFTimedeltaCoder(decode_via_units=False)
    skeleton = xr.decode_cf(
        raw, decode_times=coders, decode_timedelta=durations, decode_coords=False
    )
    skeleton = skeleton.load().drop_encoding()
    variables = skeleton.variables
    coordinate_keys = [key for key in variables if COORDINATE_ATTRIBUTE in variables[key].attrs]
    tree_names = {
        key: variable.attrs[TREE_ATTRIBUTE]
        for key, variable in variables.items()
        if TREE_ATTRIBUTE in variable.attrs
    }
    for variable in variables.values():
        variable.attrs = {
            name.removeprefix(ATTRIBUTE_PREFIX): value
            for name, value in variable.attrs.items()
            if name.startswith(ATTRIBUTE_PREFIX)
        }
    return skeleton.set_coords(coordinate_keys), tree_names


def create_netcdf_error(skeleton: xr.Dataset, cause: Exception) -> InvalidInputError:
    message = f"the dataset is not valid in NetCDF: {cause}"
    for key, variable in skeleton.variables.items():
        if not isinstance(variable.dtype, np.dtype):
            message += (
                f"\nVariable {key!r} has the pandas dtype {variable.dtype}; "
                "convert it to numbers, strings or times without a zone"
            )
    return InvalidInputError(message)


def write_skeleton(skeleton: xr.Dataset, tree_names: Mapping[Hashable, str], path: Path) -> None:
    """Fails unless `read_skeleton` returns the same values."""
    encoded = skeleton.reset_coords().drop_encoding()
    for key, variable in encoded.variables.items():
        for name in variable.attrs:
            if not isinstance(name, str):
                raise InvalidInputError(f"attribute name {name!r} of variable {key!r} is no string")
        variable.attrs = {ATTRIBUTE_PREFIX + name: value for name, value in variable.attrs.items()}
        if key in tree_names:
            variable.attrs[TREE_ATTRIBUTE] = tree_names[key]
        if key in skeleton.coords:
            variable.attrs[COORDINATE_ATTRIBUTE] = 1
        if isinstance(variable.dtype, np.dtype) and variable.dtype.kind in "MO":
            variable.attrs[DTYPE_ATTRIBUTE] = variable.dtype.name
    try:
        encoded.to_netcdf(path, engine="h5netcdf")
    except (CompatibilityError, NotImplementedError, TypeError, ValueError) as error:
        raise create_netcdf_error(skeleton, error) from error
    stored, _ = read_skeleton(path)
    for key, variable in skeleton.variables.items():
        if not variable.equals(stored.variables[key]):
            raise InvalidInputError(
                f"NetCDF would change the values of variable {key!r}, such as a missing string; "
                "convert it or fill its missing values first"
            )


def publish_dataset(
    item: xr.Dataset | xr.DataArray, name: str, *, if_version: int | None = None
) -> Ref:
    """Computes `item`, and makes it the next version of the ref `name`.

    Lazy variables stay in the cluster, and others are uploaded. `open_dataset(ref.url)` opens it.
    """
    if isinstance(item, xr.DataArray) and item.name is None:
        raise InvalidInputError("the DataArray has no name; call .rename(NAME) first")
    dataset = item.to_dataset() if isinstance(item, xr.DataArray) else item
    client, skeleton = get_default_client(), dataset.drop_encoding()
    variables = skeleton.variables.items()
    lazy_keys = [key for key, value in variables if isinstance(value._data, LazyArray)]
    tree_names = {}
    for index, key in enumerate(lazy_keys):
        variable = skeleton.variables[key]
        if variable.size == 0:
            variable._data = np.empty(variable.shape, variable.dtype)
            continue
        tree_names[key], scalar = str(index), xr.Variable((), np.int8(0), variable.attrs)
        skeleton = (skeleton.assign_coords if key in skeleton.coords else skeleton.assign)(
            {key: scalar}
        )
    with tempfile.TemporaryDirectory(prefix="hashfold-") as directory:
        path = Path(directory, SKELETON_NAME)
        # Before the job, so that an invalid dataset costs nothing.
        write_skeleton(skeleton, tree_names, path)
        arrays, descriptions = describe_object(dataset)
        plan = Plan([array.expression for array in arrays], client, descriptions)
        trees = []
        for index, computation in plan.compute_tiles(client)[1].items():
            [result] = client.lookup_results([computation])
            key = lazy_keys[index]
            if result is None:
                raise InvalidInputError(f"the result of variable {key!r} is unconfirmed")
            trees.append((tree_names[key], result.size, result.hash))
        connection = _native.RefConnection(client._connection)
        hash = connection.store_tree((SKELETON_NAME, path), trees)
    return set_ref(name, hash, if_version=if_version, client=client)


def read_file(file_system: TreeFileSystem, file: StoredFile | None) -> bytes:
    assert file is not None
    return file_system.read_range(file, 0, file.size)


def read_tiles(file_system: TreeFileSystem, path: str, metadata: dict[str, Any]) -> LazyArray:
    """Each box of tiles with one shape is a `StoredArray`."""
    files, dtype = file_system.scan_directory(path), np.dtype(metadata["dtype"]).newbyteorder("<")

    def find_chunk(origin: Coordinates, shape: Coordinates, offsets: Coordinates) -> Chunk:
        name = results.name_tile(tuple(map(sum, zip(origin, offsets, strict=True))))
        if (file := files.get(name)) is None or file.size != np.prod(shape) * dtype.itemsize:
            raise UnsupportedFormatError(f"{path}/{name} is absent or lacks the shape {shape}")
        return Chunk(file, 0, file.size)

    def read_values(origin: Coordinates, shape: Coordinates, counts: Coordinates) -> NDArray[Any]:
        values = np.empty(np.multiply(shape, counts, dtype=int, casting="unsafe"), dtype)
        for offsets in np.ndindex(*counts):
            file: Any = find_chunk(origin, shape, offsets).blob
            key = tuple(slice(i * n, (i + 1) * n) for i, n in zip(offsets, shape, strict=True))
            values[key] = np.frombuffer(read_file(file_system, file), dtype).reshape(shape)
        return values

    def read_box(origin: Coordinates, shape: Coordinates, counts: Coordinates) -> Any:
        if (axis := len(origin)) == len(metadata["tile_lengths"]):
            stored = StoredArray(
                tuple(length * count for length, count in zip(shape, counts, strict=True)),
                shape,
                Encoding(dtype),
                functools.partial(find_chunk, origin, shape),
                metadata["name"] or "array",
                functools.partial(read_values, origin, shape, counts),
            )
            return read_stored_array(stored)
        boxes, start = [], 0
        for length, run in itertools.groupby(metadata["tile_lengths"][axis]):
            count = len(list(run))
            if length > 0:
                boxes.append(read_box((*origin, start), (*shape, length), (*counts, count)))
            start += count
        return boxes[0] if len(boxes) == 1 else np.concatenate(boxes, axis)

    array: LazyArray = read_box((), (), ())
    return array


def read_metadata(file_system: TreeFileSystem, path: str) -> dict[str, Any]:
    file = file_system.find_entry(f"{path}/{results.METADATA_NAME}")
    metadata: dict[str, Any] = json.loads(read_file(file_system, file))
    return metadata


def open_result(file_system: TreeFileSystem, path: str) -> xr.Dataset:
    """Opens a published dataset, or the result of one variable."""
    if (file := file_system.scan_directory(path).get(SKELETON_NAME)) is None:
        metadata = read_metadata(file_system, path)
        array = results.label_values(
            read_tiles(file_system, path, metadata),
            metadata,
            lambda name: read_file(file_system, file_system.find_entry(f"{path}/{name}")),
        )
        return array.to_dataset(name=metadata["name"] or "array")
    with tempfile.NamedTemporaryFile(prefix="hashfold-") as copy:
        Path(copy.name).write_bytes(read_file(file_system, file))
        skeleton, tree_names = read_skeleton(Path(copy.name))
    variables = dict(skeleton.variables)
    for key, name in tree_names.items():
        metadata = read_metadata(file_system, f"{path}/{name}")
        values = read_tiles(file_system, f"{path}/{name}", metadata)
        variables[key] = xr.Variable(metadata["dims"], values, variables[key].attrs)
    coordinates = {key: variables.pop(key) for key in skeleton.coords}
    return xr.Dataset(variables, coordinates, skeleton.attrs)
