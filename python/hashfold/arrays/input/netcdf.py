"""Finds the byte ranges of the variables in NetCDF-3 and NetCDF-4 files."""

import contextlib
import functools
import io
import math
import threading
from collections.abc import Iterator, Mapping
from typing import IO, Any

import h5netcdf
import h5py
import numpy as np
import xarray as xr
from numpy.typing import NDArray

from hashfold.arrays.expressions.storage import (
    Chunk,
    ChunkFinder,
    Codec,
    Coordinates,
    Encoding,
    StoredArray,
    StoredFile,
    describe_raw_array,
)
from hashfold.arrays.input import conventions
from hashfold.arrays.input.versions import open_version
from hashfold.errors import InvalidInputError, UnsupportedFormatError

HDF5_SIGNATURE = b"\x89HDF"
CLASSIC_SIGNATURES = (b"CDF\x01", b"CDF\x02")
RAW_OPTIONS: dict[str, Any] = {"decode_cf": False, "create_default_indexes": False}
# By HDF5 filter ID. The shuffle filter also needs the element size.
HDF5_CODECS = {1: "zlib", 3: "fletcher32", 32001: "blosc", 32015: "zstd"}
HDF5_SHUFFLE_ID = 2
# By NetCDF-3 type code.
CLASSIC_DTYPES = {1: ">i1", 2: "S1", 3: ">i2", 4: ">i4", 5: ">f4", 6: ">f8"}
HDF5_DRIVER = "hashfold"

# Without flags, the log driver reads as the default one does, and logs nothing.
h5py.register_driver(HDF5_DRIVER, lambda properties: properties.set_fapl_log(b"", 0, 0))
_local_hdf5_lock = threading.RLock()


def list_hdf5_codecs(dataset: h5py.Dataset) -> tuple[Codec, ...]:
    properties = dataset.id.get_create_plist()
    codecs: list[Codec] = []
    for index in range(properties.get_nfilters()):
        filter_id, _, _, name = properties.get_filter(index)
        if filter_id == HDF5_SHUFFLE_ID:
            codecs.append({"shuffle": dataset.dtype.itemsize})
        elif filter_id in HDF5_CODECS:
            codecs.append(HDF5_CODECS[filter_id])
        else:
            raise UnsupportedFormatError(
                f"the HDF5 filter {name.decode()!r} (ID {filter_id}) is not supported"
            )
    return tuple(codecs)


def has_hdf5_chunk(dataset: h5py.Dataset, coordinates: Coordinates) -> bool:
    offset = np.multiply(coordinates, dataset.chunks)
    if np.any(offset >= dataset.shape):
        return False
    try:
        dataset.id.read_direct_chunk(tuple(offset))
    except RuntimeError:
        return False
    return True


def correct_coordinates(
    dataset: h5py.Dataset, chunks: dict[Coordinates, Chunk]
) -> dict[Coordinates, Chunk]:
    """Works around HDF5's iteration over an extensible array, the index for one unlimited axis.

    That axis varies slowest in the array, but HDF5 2.0 numbers the entries in C order. It so
    reports the indexes of this axis and all earlier ones as one index on this axis. No API tells
    the kind of index, but then the last reported chunk does not exist.
    """
    if not chunks or dataset.maxshape.count(None) != 1:
        return chunks
    axis, last_coordinates = dataset.maxshape.index(None), max(chunks)
    if axis == 0 or any(last_coordinates[:axis]) or has_hdf5_chunk(dataset, last_coordinates):
        return chunks
    corrected = {}
    for reported, chunk in chunks.items():
        indexes = list(reported)
        for earlier_axis in reversed(range(axis)):
            chunk_count = -(-dataset.maxshape[earlier_axis] // dataset.chunks[earlier_axis])
            indexes[axis], indexes[earlier_axis] = divmod(indexes[axis], chunk_count)
        corrected[tuple(indexes)] = chunk
    return corrected


def list_hdf5_chunks(file: StoredFile, dataset: h5py.Dataset) -> dict[Coordinates, Chunk]:
    chunks: dict[Coordinates, Chunk] = {}
    chunk_shape = dataset.chunks

    def record_chunk(item: Any) -> None:
        pairs = zip(item.chunk_offset, chunk_shape, strict=True)
        chunks[tuple(start // length for start, length in pairs)] = Chunk(
            file, item.byte_offset, item.size, item.filter_mask
        )

    dataset.id.chunk_iter(record_chunk)
    return correct_coordinates(dataset, chunks)


def find_hdf5_dataset(file: h5py.File, group: str, name: str) -> h5py.Dataset:
    # NetCDF-4 renames a data variable that has a dimension's name.
    renamed_path = f"{group}/_nc4_non_coord_{name}"
    dataset = file[renamed_path if renamed_path in file else f"{group}/{name}"]
    if dataset.file != file:
        raise UnsupportedFormatError(f"it is a link to the file {dataset.file.filename}")
    if dataset.is_virtual or dataset.external:
        raise UnsupportedFormatError("virtual datasets and external storage are not supported")
    return dataset


def has_standard_type(dataset: h5py.Dataset) -> bool:
    stored_type = dataset.id.get_type().copy()
    # HDF5 gives a byte order even to single bytes.
    if isinstance(stored_type, h5py.h5t.TypeIntegerID) and dataset.dtype.itemsize == 1:
        stored_type.set_order(h5py.h5t.ORDER_LE)
    return bool(stored_type == h5py.h5t.py_create(dataset.dtype, logical=True))


def is_fill_value_data(dataset: h5py.Dataset, raw: xr.Variable) -> bool:
    """Whether the fill value is a number like any other, as in HDF5 files that are not NetCDF."""
    is_netcdf = "_NCProperties" in dataset.file.attrs or "DIMENSION_LIST" in dataset.attrs
    has_marker = any(name in raw.attrs for name in conventions.MARKER_ATTRIBUTES)
    return not (is_netcdf or has_marker) and is_filled(dataset)


def is_filled(dataset: h5py.Dataset) -> bool:
    return bool(dataset.id.get_create_plist().get_fill_time() != h5py.h5d.FILL_TIME_NEVER)


def is_fill_value_masked(dataset: h5py.Dataset, raw: xr.Variable) -> bool:
    """Whether unwritten elements read as NaN or as the `_FillValue` attribute."""
    markers = [np.nan, *conventions.list_numbers(raw.attrs, "_FillValue")]
    return is_filled(dataset) and any(
        np.array_equal(marker, dataset.fillvalue, equal_nan=True) for marker in markers
    )


class Hdf5Container:
    has_default_fill_values = True

    def __init__(self, file: StoredFile, hdf5: h5py.File, group: str) -> None:
        if group and not isinstance(hdf5.get(group), h5py.Group):
            raise InvalidInputError(f"{file.path} has no group {group!r}")
        self._file, self._hdf5, self._group, self.path = file, hdf5, group, file.path
        netcdf = h5netcdf.File(hdf5, "r", decode_vlen_strings=True, phony_dims="access")
        store = xr.backends.H5NetCDFStore(netcdf, group=group or None)
        self.dataset = xr.open_dataset(store, **RAW_OPTIONS)

    def check_lost_chunks(self, name: str) -> None:
        """HDF5 itself fails to read a lost chunk. This refuses values in another file."""
        find_hdf5_dataset(self._hdf5, self._group, name)

    def has_implicit_fill_value(self, name: str) -> bool:
        return False

    def find_unwritten_elements(self, name: str) -> NDArray[np.bool_] | None:
        dataset, raw = (
            find_hdf5_dataset(self._hdf5, self._group, name),
            self.dataset.variables[name],
        )
        is_allocated = dataset.id.get_space_status() == h5py.h5d.SPACE_STATUS_ALLOCATED
        if (is_allocated and dataset.shape == raw.shape) or is_fill_value_data(dataset, raw):
            return None
        is_unwritten = np.ones(raw.shape, bool)
        for coordinates in list_hdf5_chunks(self._file, dataset) if dataset.chunks else ():
            axes = zip(coordinates, dataset.chunks, dataset.shape, strict=True)
            key = (slice(index * step, min((index + 1) * step, end)) for index, step, end in axes)
            is_unwritten[tuple(key)] = False
        return is_unwritten

    def index_variable(self, name: str) -> StoredArray | None:
        """The variable's shape may exceed its dataset's along an unlimited dimension."""
        dataset, raw = (
            find_hdf5_dataset(self._hdf5, self._group, name),
            self.dataset.variables[name],
        )
        if dataset.file.userblock_size:
            raise UnsupportedFormatError("user blocks are not supported")
        # HDF5 converts other bit layouts, such as those of the n-bit filter, while it reads.
        if not has_standard_type(dataset):
            raise UnsupportedFormatError(
                f"the HDF5 type is not the standard one for {dataset.dtype}"
            )
        if dataset.id.get_create_plist().get_layout() == h5py.h5d.COMPACT:
            return None
        if dataset.chunks is None and (offset := dataset.id.get_offset()) is not None:
            layout = describe_raw_array(self._file, offset, raw.shape, dataset.dtype)
            return describe_variable(
                self._file, name, raw, Encoding(dataset.dtype), *layout, self._group
            )

        is_masked = is_fill_value_masked(dataset, raw)
        chunk_shape = dataset.chunks or describe_raw_array(self._file, 0, raw.shape, raw.dtype)[0]
        chunks = list_hdf5_chunks(self._file, dataset) if dataset.chunks else {}
        ambiguity = None
        if raw.shape != dataset.shape:
            reason = f"only {dataset.shape} of the shape {raw.shape} was written"
            if not is_filled(dataset):
                raise UnsupportedFormatError(
                    f"{reason}, with filling turned off, so the other values are undefined"
                )
            default = conventions.find_default_fill_value(raw.dtype, raw.attrs)
            axes = zip(dataset.shape, raw.shape, chunk_shape, strict=True)
            has_partial_chunks = any(end < length and end % step for end, length, step in axes)
            if has_partial_chunks and not (is_masked or dataset.fillvalue == default):
                ambiguity = f"{reason}, and it has no fill value, so the other values are undefined"
        pairs = zip(raw.shape, chunk_shape, strict=True)
        is_complete = len(chunks) >= math.prod(math.ceil(length / step) for length, step in pairs)
        is_marked = is_masked or is_fill_value_data(dataset, raw)
        return describe_variable(
            self._file,
            name,
            raw,
            Encoding(dataset.dtype, list_hdf5_codecs(dataset), float(dataset.fillvalue)),
            chunk_shape,
            chunks.get,
            self._group,
            has_missing_chunks=not (is_complete or is_marked),
            is_unallocated=dataset.chunks is None,
            ambiguity=ambiguity,
        )


def correct_name(name: Any) -> str:
    """The format specifies UTF-8, but SciPy reads and writes names in Latin-1."""
    with contextlib.suppress(UnicodeDecodeError):
        return str(name.encode("latin1").decode())
    return str(name)


def correct_names(dataset: xr.Dataset) -> xr.Dataset:
    def correct_keys(items: Mapping[Any, Any]) -> dict[str, Any]:
        return {correct_name(name): value for name, value in items.items()}

    names = {name: correct_name(name) for name in (*dataset.dims, *dataset.variables)}
    if changes := {old: new for old, new in names.items() if old != new}:
        dataset = dataset.rename(changes)
    dataset.attrs = correct_keys(dataset.attrs)
    for variable in dataset.variables.values():
        variable.attrs = correct_keys(variable.attrs)
    return dataset


class ClassicHeader:
    """The variables' positions in a file of the classic or 64-bit offset format.

    SciPy reads these files, but does not expose the offsets. The grammar is in the appendix "File
    Format Specifications" of the NetCDF User's Guide.
    """

    def __init__(self, stream: IO[bytes], file_size: int) -> None:
        self._stream = stream
        self._file_size = file_size
        stream.seek(3)
        offset_size = 4 * self._read_integer(1)
        record_count = self._read_integer()
        # The record dimension has length 0.
        lengths = [
            (self._read_name(), self._read_integer())[1] for _ in range(self._read_list_length())
        ]
        self._skip_attributes()
        self._variables: dict[str, tuple[int, np.dtype[Any], bool]] = {}
        record_sizes, ends = [], []
        for _ in range(self._read_list_length()):
            name = self._read_name()
            shape = [lengths[self._read_integer()] for _ in range(self._read_integer())]
            self._skip_attributes()
            dtype = np.dtype(CLASSIC_DTYPES[self._read_integer()])
            # The stored size is redundant, and wrong above 4 GiB.
            self._read_integer()
            has_records = shape[:1] == [0]
            offset = self._read_integer(offset_size)
            size = math.prod(shape[1:] if has_records else shape) * dtype.itemsize
            self._variables[name] = (offset, dtype, has_records)
            ends.append((offset + size, has_records))
            if has_records:
                record_sizes.append(size)
        # A sole record variable is not padded.
        padding = sum(-size % 4 for size in record_sizes) if len(record_sizes) > 1 else 0
        self._record_size = sum(record_sizes) + padding
        data_ends = [
            end + has_records * (record_count - 1) * self._record_size
            for end, has_records in ends
            if record_count > 0 or not has_records
        ]
        self.data_end = max(data_ends, default=file_size)
        self._check_end(self.data_end)
        self.has_unaligned_records = record_count > 0 and self._record_size % 4 != 0

    def _check_end(self, end: int) -> None:
        if end > self._file_size:
            raise InvalidInputError(
                f"the file is truncated: it has {self._file_size} bytes, expected at least {end}"
            )

    def _read_bytes(self, size: int) -> bytes:
        self._check_end(self._stream.tell() + size)
        return self._stream.read(size)

    def _read_integer(self, size: int = 4) -> int:
        return int.from_bytes(self._read_bytes(size), "big")

    def _read_padded(self, size: int) -> bytes:
        return self._read_bytes(size + -size % 4)[:size]

    def _read_name(self) -> str:
        return correct_name(self._read_padded(self._read_integer()).rstrip(b"\0").decode("latin1"))

    def _read_list_length(self) -> int:
        self._read_integer()
        return self._read_integer()

    def _skip_attributes(self) -> None:
        for _ in range(self._read_list_length()):
            self._read_name()
            element_size = np.dtype(CLASSIC_DTYPES[self._read_integer()]).itemsize
            self._read_padded(element_size * self._read_integer())

    def locate_variable(self, name: str) -> tuple[int, np.dtype[Any], int | None]:
        """Returns the offset, the dtype, and the record size if the variable has records."""
        offset, dtype, has_records = self._variables[name]
        return offset, dtype, self._record_size if has_records else None


class ClassicContainer:
    has_default_fill_values = True

    def __init__(self, file: StoredFile, header: ClassicHeader, dataset: xr.Dataset) -> None:
        self._file, self._header, self.path, self.dataset = file, header, file.path, dataset

    def check_lost_chunks(self, name: str) -> None:
        """The format has no chunks."""

    def has_implicit_fill_value(self, name: str) -> bool:
        return False

    def find_unwritten_elements(self, name: str) -> None:
        """The format does not record which were written."""

    def index_variable(self, name: str) -> StoredArray:
        offset, dtype, record_size = self._header.locate_variable(name)
        raw = self.dataset.variables[name]
        layout = describe_raw_array(self._file, offset, raw.shape, dtype, record_size)
        return describe_variable(self._file, name, raw, Encoding(dtype), *layout)


def describe_variable(
    file: StoredFile,
    name: str,
    raw: xr.Variable,
    encoding: Encoding,
    chunk_shape: tuple[int, ...],
    find_chunk: ChunkFinder,
    group: str = "",
    **absence: Any,
) -> StoredArray:
    read = functools.partial(read_values, file, group, name)
    return StoredArray(
        raw.shape, chunk_shape, encoding, find_chunk, name, read, file, group=group, **absence
    )


def read_values(file: StoredFile, group: str, name: str) -> NDArray[Any]:
    with open_netcdf(file, group) as container:
        return container.dataset.variables[name].to_numpy()


@contextlib.contextmanager
def open_hdf5(source: str | IO[bytes]) -> Iterator[h5py.File]:
    """Shares no cached metadata with a handle that was opened before the file was overwritten.

    HDF5 shares it among the handles with one inode and driver. So a local file gets a driver that
    other programs do not use, in one thread at a time. A stream would ignore a writer's lock.
    """
    is_local = isinstance(source, str)
    with (
        _local_hdf5_lock if is_local else contextlib.nullcontext(),
        h5py.File(source, driver=HDF5_DRIVER if is_local else None) as hdf5,
    ):
        yield hdf5


@contextlib.contextmanager
def open_netcdf(file: StoredFile, group: str) -> Iterator[ClassicContainer | Hdf5Container]:
    with open_version(file) as stream:
        signature = stream.read(4)
        stream.seek(0)
        # A path lets the libraries read a local file directly.
        source = stream.name if file.file_system is None else stream
        if signature in CLASSIC_SIGNATURES:
            if group:
                raise InvalidInputError(f"{file.path} is NetCDF-3, so it has no group {group!r}")
            header = ClassicHeader(stream, file.size)
            stream.seek(0)
            # SciPy would take the padding after such records for a part of them, and fail.
            if header.has_unaligned_records and header.data_end < file.size:
                source = io.BytesIO(stream.read(header.data_end))
            with xr.open_dataset(source, engine="scipy", **RAW_OPTIONS) as dataset:
                yield ClassicContainer(file, header, correct_names(dataset))
        elif signature == HDF5_SIGNATURE:
            with open_hdf5(source) as hdf5:
                yield Hdf5Container(file, hdf5, group)
        else:
            raise UnsupportedFormatError(
                f"{file.path} starts with {signature!r}, so it is not a classic, 64-bit offset or "
                "NetCDF-4 file, nor GRIB2, GeoTIFF or Parquet"
            )
