"""Opens GRIB2 files. cfgrib arranges the fields, and each of them is one chunk."""

import functools
import os
import tempfile
from collections.abc import Iterator, Mapping
from typing import IO, Any, NamedTuple

import numpy as np
import xarray as xr

from hashfold import _native
from hashfold.arrays.array import LazyArray
from hashfold.arrays.expressions.nodes import Source
from hashfold.arrays.expressions.storage import Chunk, Codec, Encoding, StoredArray, StoredFile
from hashfold.arrays.input.foreign import import_reader, open_local_copy, read_variable
from hashfold.errors import InvalidInputError, UnsupportedFormatError

GRIB_OPTIONS = """encode_cf errors extra_coords filter_by_keys ignore_keys read_keys squeeze
    time_dims""".split()  # noqa: SIM905
DECODING_OPTIONS = ("decode_coords", "decode_timedelta", "decode_times", "drop_variables")
START_MARKER, END_MARKER = b"GRIB", b"7777"
INDICATOR_BYTES = 16
SECTION_HEADER_BYTES = 5
GRID_SECTION, REPRESENTATION_SECTION, BITMAP_SECTION, DATA_SECTION = 3, 5, 6, 7
OWN_BITMAP, PREVIOUS_BITMAP = b"\0", b"\xfe"
# The data representation templates that `procedures/arrays/src/grib.rs` decodes.
TEMPLATES = (0, 2, 3, 4, 40, 41, 42, 200)
CCSDS_TEMPLATE, CCSDS_FLAGS_OFFSET = 42, 21
# Signed samples, and padded intervals. ecCodes does not decode its own messages with these flags.
UNSUPPORTED_CCSDS_FLAGS = 0x01 | 0x20
# cfgrib makes ecCodes write it at missing points, and then replaces it by NaN wherever it occurs.
MISSING_VALUE = np.finfo(np.float32).max

# In cfgrib: a message's offset, with the field's index unless that is 0.
FieldId = int | tuple[int, int]


class Field(NamedTuple):
    # The sections 5 to 7, from the section of an earlier field's bitmap if it reuses that.
    chunk: Chunk
    grid_section: bytes
    # Section 5, with its header.
    representation_section: bytes


def list_fields(
    file: StoredFile, stream: IO[bytes], message_offset: int, size: int
) -> Iterator[tuple[FieldId, Field]]:
    offset, end = message_offset + INDICATOR_BYTES, message_offset + size - len(END_MARKER)
    index, number, start, bitmap_offset = 0, 0, offset, offset
    grid_section = representation_section = b""
    while offset < end or number != DATA_SECTION:
        stream.seek(offset)
        header = stream.read(SECTION_HEADER_BYTES)
        section_size, number = int.from_bytes(header[:4]), header[-1]
        if not SECTION_HEADER_BYTES <= section_size <= end - offset:
            raise InvalidInputError(f"{file.path} has no valid GRIB2 section at offset {offset}")
        if number == GRID_SECTION:
            grid_section = stream.read(section_size - SECTION_HEADER_BYTES)
        elif number == REPRESENTATION_SECTION:
            start = offset
            representation_section = header + stream.read(section_size - SECTION_HEADER_BYTES)
        elif number == BITMAP_SECTION:
            indicator = stream.read(1)
            bitmap_offset = offset if indicator == OWN_BITMAP else bitmap_offset
            start = bitmap_offset if indicator == PREVIOUS_BITMAP else start
        offset += section_size
        if number == DATA_SECTION:
            field_id = (message_offset, index) if index else message_offset
            chunk = Chunk(file, start, offset - start)
            yield field_id, Field(chunk, grid_section, representation_section)
            index += 1


def index_fields(file: StoredFile, path: str) -> dict[FieldId, Field]:
    """The fields of edition 2. Fails if any message is incomplete, which cfgrib would skip."""
    eccodes = import_reader("eccodes", file, "grib")
    try:
        ranges = list(eccodes.codes_extract_offsets_sizes(path, eccodes.CODES_PRODUCT_GRIB, True))
    except eccodes.CodesInternalError as error:
        raise InvalidInputError(
            f"{file.path} has a truncated or corrupt GRIB message: {error}"
        ) from error
    fields: dict[FieldId, Field] = {}
    with open(path, "rb") as stream:
        end = 0
        for offset, size in [*ranges, (file.size, 0)]:
            stream.seek(end)
            # Bulletins have text between their messages, and some writers pad them with zeros.
            gap = stream.read(offset - end)
            has_end = END_MARKER in gap and b"\0" in gap.rpartition(END_MARKER)[0].lstrip(b"\0")
            has_start = size == 0 and gap.endswith((b"G", b"GR", b"GRI"))
            if has_end or has_start or START_MARKER in gap:
                raise InvalidInputError(
                    f"{file.path} has a truncated or corrupt GRIB message after offset {end}"
                )
            if stream.read(INDICATOR_BYTES)[7:8] == b"\2":
                fields.update(list_fields(file, stream, offset, size))
            end = offset + size
    return fields


class Grid(NamedTuple):
    # Equal for fields whose decoded values belong to the same points.
    points: bytes
    has_alternating_rows: bool
    has_consecutive_columns: bool


def read_grid(array: Any, field_id: FieldId, grid_section: bytes, is_compared: bool) -> Grid:
    """Computes `points` only if `is_compared`."""
    message = array.index.fieldset[field_id]
    # As in cfgrib, the rows of a grid with one dimension are not reversed.
    has_alternating_rows = array.geo_ndim == 2 and bool(message.get("alternativeRowScanning"))
    points = grid_section
    if is_compared and message.get("latitudes") is not None:
        if has_alternating_rows:
            message["alternativeRowScanning"] = 0
        points = np.array([message["latitudes"], message["longitudes"]]).tobytes()
        points += bytes([message.get("alternativeRowScanning") or 0])
    return Grid(points, has_alternating_rows, bool(message.get("jPointsAreConsecutive")))


def check_packing(file: StoredFile, name: str, field: Field) -> None:
    section = field.representation_section
    template = int.from_bytes(section[9:11])
    flags = int.from_bytes(section[CCSDS_FLAGS_OFFSET:][:1])
    if template not in TEMPLATES:
        raise UnsupportedFormatError(
            f"{name} in {file.path} has the unsupported data representation template "
            f"5.{template} at offset {field.chunk.offset}; convert it with "
            "`grib_set -r -s packingType=grid_ccsds`"
        )
    if template == CCSDS_TEMPLATE and flags & UNSUPPORTED_CCSDS_FLAGS:
        raise UnsupportedFormatError(
            f"{name} in {file.path} has ccsdsFlags={flags} at offset {field.chunk.offset}; signed "
            "samples and padded intervals are not supported"
        )


def read_fields(
    file: StoredFile, fields: Mapping[FieldId, Field], name: str, variable: Any, options: Any
) -> Any:
    """`variable` is cfgrib's. It has the coordinates of its first field, whatever the others'."""
    array, grid_fields = variable.data, dict[bytes, FieldId]()
    field_ids = {position: items[0] for position, items in array.field_id_index.items()}
    for field_id in field_ids.values():
        if (field := fields.get(field_id)) is None:
            raise UnsupportedFormatError(
                f"{name} in {file.path} has no GRIB2 message at offset {field_id}; convert "
                "edition 1 with `grib_set -s edition=2`"
            )
        check_packing(file, name, field)
        grid_fields.setdefault(field.grid_section, field_id)
    grids = {
        section: read_grid(array, field_id, section, len(grid_fields) > 1)
        for section, field_id in grid_fields.items()
    }
    if len({grid.points for grid in grids.values()}) > 1:
        raise UnsupportedFormatError(
            f"{name} in {file.path} has different grids or scanning modes in the messages at the "
            f"offsets {list(grid_fields.values())}; select one with filter_by_keys"
        )
    field_shape = array.shape[-array.geo_ndim :]
    is_transposed = any(grid.has_consecutive_columns for grid in grids.values())
    if is_transposed and variable.dimensions[-1] == "longitude" and min(field_shape) > 1:
        raise UnsupportedFormatError(
            f"{name} in {file.path} has jPointsAreConsecutive=1, for which cfgrib gives the values "
            "wrong coordinates"
        )
    codecs: list[Codec] = [{"grib": int(np.prod(field_shape))}]
    if any(grid.has_alternating_rows for grid in grids.values()):
        codecs.insert(0, {"alternating_rows": field_shape[-1]})
    chunks = {}
    for position, field_id in field_ids.items():
        field = fields[field_id]
        skips_reversal = len(codecs) > 1 and not grids[field.grid_section].has_alternating_rows
        chunk = field.chunk._replace(skipped_codecs=int(skips_reversal))
        chunks[*position, *[0] * array.geo_ndim] = chunk
    stored = StoredArray(
        array.shape,
        (1,) * (len(array.shape) - array.geo_ndim) + field_shape,
        Encoding(np.dtype("<f4"), tuple(codecs), np.nan),
        chunks.get,
        name,
        functools.partial(
            read_variable, file, name, options | {"engine": "cfgrib", "indexpath": ""}
        ),
        file,
        # The options select the messages, so one name can stand for different ones.
        group=_native.hash_blob(repr(field_ids).encode()),
    )
    values: Any = LazyArray(Source(stored))
    return np.where(values == MISSING_VALUE, np.float32(np.nan), values)


def open_grib(file: StoredFile, options: Mapping[str, Any]) -> xr.Dataset:
    cfgrib = import_reader("cfgrib", file, "grib")
    # By default, cfgrib omits a variable whose coordinates differ from an earlier one's.
    own_options = {"errors": "raise"} | {x: options[x] for x in GRIB_OPTIONS if x in options}
    decoding = {name: options[name] for name in DECODING_OPTIONS if name in options}
    with open_local_copy(file) as path, tempfile.TemporaryDirectory() as directory:
        fields = index_fields(file, path)
        # By default, cfgrib writes its index beside the file.
        indexed: Any = own_options | {"indexpath": os.path.join(directory, "{short_hash}.idx")}
        try:
            raw_variables = cfgrib.open_file(path, **indexed).variables
        except cfgrib.DatasetBuildError as error:
            raise InvalidInputError(
                f"the messages of {file.path} do not form one dataset; select some with "
                f"filter_by_keys: {error.args[0]}"
            ) from error
        with xr.open_dataset(path, engine="cfgrib", **indexed, **decoding) as dataset:
            variables = {}
            for name, variable in dataset.data_vars.items():
                if not isinstance(raw_variables[name].data, cfgrib.dataset.OnDiskArray):
                    # With `decode_coords=False`, scalar coordinates are data variables.
                    variables[name] = variable.variable.load()
                    continue
                values = read_fields(file, fields, str(name), raw_variables[name], own_options)
                variables[name] = xr.Variable(variable.dims, values, variable.attrs)
            coordinates = dataset.coords.to_dataset().load().coords
            # The history holds the present time, and the path of a copy.
            attributes = {key: item for key, item in dataset.attrs.items() if key != "history"}
            return xr.Dataset(variables, coordinates, attributes)
