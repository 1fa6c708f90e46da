"""Finds the byte ranges of the variables in NetCDF-3 and NetCDF-4 files."""

import math
from typing import IO, Any

import h5py
import numpy as np

from hashfold.arrays.storage import (
    Chunk,
    Codec,
    Coordinates,
    Encoding,
    StoredArray,
    StoredFile,
    describe_raw_array,
)
from hashfold.errors import UnsupportedFormatError

# By HDF5 filter ID. The shuffle filter also needs the element size.
HDF5_CODECS = {1: "zlib", 3: "fletcher32", 32001: "blosc", 32015: "zstd"}
HDF5_SHUFFLE_ID = 2
# By NetCDF-3 type code.
CLASSIC_DTYPES = {1: ">i1", 2: "S1", 3: ">i2", 4: ">i4", 5: ">f4", 6: ">f8"}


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


def index_hdf5_variable(
    file: StoredFile, dataset: h5py.Dataset, shape: tuple[int, ...]
) -> StoredArray | None:
    """Returns `None` if the values are in the file's metadata, or were never written.

    `shape` may exceed the dataset's own along an unlimited dimension.
    """
    if dataset.is_virtual or dataset.external or dataset.file.userblock_size:
        raise UnsupportedFormatError(
            "virtual datasets, external storage and user blocks are not supported"
        )
    # HDF5 converts other bit layouts, such as those of the n-bit filter, while it reads.
    if dataset.id.get_type() != h5py.h5t.py_create(dataset.dtype, logical=True):
        raise UnsupportedFormatError(f"the HDF5 type is not the standard one for {dataset.dtype}")
    chunk_shape = dataset.chunks
    if chunk_shape is None:
        offset = dataset.id.get_offset()
        return None if offset is None else describe_raw_array(file, offset, shape, dataset.dtype)

    chunks: dict[Coordinates, Chunk] = {}

    def record_chunk(item: Any) -> None:
        pairs = zip(item.chunk_offset, chunk_shape, strict=True)
        chunks[tuple(start // length for start, length in pairs)] = Chunk(
            file, item.byte_offset, item.size, item.filter_mask
        )

    dataset.id.chunk_iter(record_chunk)
    encoding = Encoding(dataset.dtype, list_hdf5_codecs(dataset), float(dataset.fillvalue))
    return StoredArray(shape, chunk_shape, encoding, chunks.get)


class ClassicHeader:
    """The variables' positions in a file of the classic or 64-bit offset format.

    SciPy reads these files, but does not expose the offsets. The grammar is in the appendix "File
    Format Specifications" of the NetCDF User's Guide.
    """

    def __init__(self, stream: IO[bytes]) -> None:
        self._stream = stream
        stream.seek(3)
        offset_size = 4 * self._read_integer(1)
        self._read_integer()
        # The record dimension has length 0.
        lengths = [
            (self._read_name(), self._read_integer())[1] for _ in range(self._read_list_length())
        ]
        self._skip_attributes()
        self._variables: dict[str, tuple[int, np.dtype[Any], bool]] = {}
        record_sizes = []
        for _ in range(self._read_list_length()):
            name = self._read_name()
            shape = [lengths[self._read_integer()] for _ in range(self._read_integer())]
            self._skip_attributes()
            dtype = np.dtype(CLASSIC_DTYPES[self._read_integer()])
            # The stored size is redundant, and wrong above 4 GiB.
            self._read_integer()
            has_records = shape[:1] == [0]
            self._variables[name] = (self._read_integer(offset_size), dtype, has_records)
            if has_records:
                record_sizes.append(math.prod(shape[1:]) * dtype.itemsize)
        # A sole record variable is not padded.
        padding = sum(-size % 4 for size in record_sizes) if len(record_sizes) > 1 else 0
        self._record_size = sum(record_sizes) + padding

    def _read_integer(self, size: int = 4) -> int:
        return int.from_bytes(self._stream.read(size), "big")

    def _read_padded(self, size: int) -> bytes:
        return self._stream.read(size + -size % 4)[:size]

    def _read_name(self) -> str:
        # As SciPy decodes it.
        return self._read_padded(self._read_integer()).decode("latin1")

    def _read_list_length(self) -> int:
        self._read_integer()
        return self._read_integer()

    def _skip_attributes(self) -> None:
        for _ in range(self._read_list_length()):
            self._read_name()
            element_size = np.dtype(CLASSIC_DTYPES[self._read_integer()]).itemsize
            self._read_padded(element_size * self._read_integer())

    def index_variable(self, file: StoredFile, name: str, shape: tuple[int, ...]) -> StoredArray:
        offset, dtype, has_records = self._variables[name]
        return describe_raw_array(
            file, offset, shape, dtype, self._record_size if has_records else None
        )
