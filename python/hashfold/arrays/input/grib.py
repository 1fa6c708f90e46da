"""Opens GRIB2 files. cfgrib arranges the messages, and each of them is one chunk."""

import functools
import os
import struct
import tempfile
from collections.abc import Mapping
from typing import IO, Any

import numpy as np
import xarray as xr

from hashfold import _native
from hashfold.arrays.array import LazyArray
from hashfold.arrays.expressions.nodes import Source
from hashfold.arrays.expressions.storage import Chunk, Encoding, StoredArray, StoredFile
from hashfold.arrays.input.foreign import import_reader, open_local_copy, read_variable
from hashfold.errors import UnsupportedFormatError

GRIB_OPTIONS = """encode_cf errors extra_coords filter_by_keys ignore_keys read_keys squeeze
    time_dims""".split()  # noqa: SIM905
DECODING_OPTIONS = ("decode_coords", "decode_timedelta", "decode_times", "drop_variables")
INDICATOR_BYTES = 16
# Up to the number of groups in the data representation section of complex packing.
SECTION_START_BYTES = 35
DATA_SECTION = 7
NO_BITMAP = 255


def read_section_starts(stream: IO[bytes], field_index: int) -> dict[int, bytes]:
    """By number, the first bytes of a field's sections. `stream` is after the indicator."""
    sections: dict[int, bytes] = {}
    while field_index >= 0:
        offset, start = stream.tell(), stream.read(SECTION_START_BYTES)
        if len(start) < 5 or (size := int.from_bytes(start[:4])) < 5:
            raise UnsupportedFormatError(f"a GRIB2 message has no section at offset {offset}")
        sections[start[4]] = start[:size]
        field_index -= start[4] == DATA_SECTION
        stream.seek(offset + size)
    return sections


def find_constant(sections: dict[int, bytes]) -> float | None:
    """The value of a field without packed data, of a kind that the kernels' decoder refuses."""
    representation, has_bitmap = sections[5], sections[6][5] != NO_BITMAP
    if int.from_bytes(representation[5:9]) == 0:
        return np.nan
    is_complex = int.from_bytes(representation[9:11]) in (2, 3)
    if is_complex and int.from_bytes(representation[31:35]) == 0 and not has_bitmap:
        # As in ecCodes, a field without groups has its reference value, unscaled.
        return float(struct.unpack(">f", representation[11:15])[0])
    return None


def read_messages(file: StoredFile, path: str, name: str, array: Any, options: Any) -> Any:
    """`array` is cfgrib's `OnDiskArray`. Returns a lazy array."""
    chunks, field_indexes = {}, set()
    constants = np.full(array.shape[: -array.geo_ndim] + (1,) * array.geo_ndim, np.nan, "f4")
    with open(path, "rb") as stream:
        for position, (field_id, *_) in array.field_id_index.items():
            offset, field_index = field_id if isinstance(field_id, tuple) else (field_id, 0)
            stream.seek(offset)
            indicator = stream.read(INDICATOR_BYTES)
            if indicator[:4] != b"GRIB" or indicator[7] != 2:
                raise UnsupportedFormatError(
                    f"{name} in {file.path} has no GRIB2 message at offset {offset}; convert "
                    "edition 1 with `grib_set -s edition=2`"
                )
            coordinates = (*position, *[0] * array.geo_ndim)
            if (constant := find_constant(read_section_starts(stream, field_index))) is None:
                chunks[coordinates] = Chunk(file, offset, int.from_bytes(indicator[8:]))
            else:
                constants[coordinates] = constant
            field_indexes.add(field_index)
    if len(field_indexes) != 1:
        raise UnsupportedFormatError(f"{name} has several positions in the messages of {file.path}")
    stored = StoredArray(
        array.shape,
        (1,) * (len(array.shape) - array.geo_ndim) + array.shape[-array.geo_ndim :],
        Encoding(np.dtype("<f4"), ({"grib": field_indexes.pop()},), np.nan),
        chunks.get,
        name,
        functools.partial(
            read_variable, file, name, options | {"engine": "cfgrib", "indexpath": ""}
        ),
        file,
        # The options select the messages, so one name can stand for different ones.
        group=_native.hash_blob(
            repr([(key, item.offset) for key, item in chunks.items()]).encode()
        ),
    )
    values: Any = LazyArray(Source(stored))
    is_stored = np.isnan(constants)
    return values if is_stored.all() else np.where(is_stored, values, constants)


def open_grib(file: StoredFile, options: Mapping[str, Any]) -> xr.Dataset:
    cfgrib = import_reader("cfgrib", file, "grib")
    own_options = {name: options[name] for name in GRIB_OPTIONS if name in options}
    decoding = {name: options[name] for name in DECODING_OPTIONS if name in options}
    with open_local_copy(file) as path, tempfile.TemporaryDirectory() as directory:
        # By default, cfgrib writes its index beside the file.
        indexed: Any = own_options | {"indexpath": os.path.join(directory, "{short_hash}.idx")}
        arrays = cfgrib.open_file(path, **indexed).variables
        with xr.open_dataset(path, engine="cfgrib", **indexed, **decoding) as dataset:
            variables = {}
            for name, variable in dataset.data_vars.items():
                array = arrays[name].data
                if not isinstance(array, cfgrib.dataset.OnDiskArray):
                    # With `decode_coords=False`, scalar coordinates are data variables.
                    variables[name] = variable.variable.load()
                    continue
                values = read_messages(file, path, str(name), array, own_options)
                field = array.index.get_field(next(iter(array.field_id_index.values()))[0])
                if array.geo_ndim == 2 and field.get("alternativeRowScanning", False):
                    is_reversed = np.arange(array.shape[-2])[:, None] % 2 == 1
                    values = np.where(is_reversed, values[..., ::-1], values)
                variables[name] = xr.Variable(variable.dims, values, variable.attrs)
            coordinates = dataset.coords.to_dataset().load().coords
            # The history holds the present time, and the path of a copy.
            attributes = {key: item for key, item in dataset.attrs.items() if key != "history"}
            return xr.Dataset(variables, coordinates, attributes)
