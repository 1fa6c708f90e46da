"""Where an array's chunks are stored, and how they are encoded."""

import contextlib
import functools
import math
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from fsspec import AbstractFileSystem
from numpy.typing import NDArray

# A variant of `Codec` in `procedures/arrays/src/codecs.rs`.
Codec: TypeAlias = str | dict[str, Any]
Coordinates: TypeAlias = tuple[int, ...]

# Uncompressed data is presented as chunks of at most this size, which a step holds in memory.
MAX_RAW_CHUNK_ELEMENTS = 1 << 18
# In the version of an object whose server gives only a modification time, before its seconds.
TIME_VERSION_MARK = ":time:"

# While a plan is built, the directories that it has listed again.
plan_listings: ContextVar[dict[Any, Any] | None] = ContextVar("plan_listings", default=None)


@contextlib.contextmanager
def set_variable(variable: ContextVar[Any], value: Any) -> Iterator[None]:
    token = variable.set(value)
    try:
        yield
    finally:
        variable.reset(token)


@dataclass(frozen=True, slots=True)
class StoredFile:
    """A provider's file, which is stored in the cluster unconverted."""

    path: str
    size: int
    # Changes when the contents do.
    version: str
    # `None` for a local file.
    file_system: AbstractFileSystem | None = None
    # Identifies the contents for the cache: `version` if that is final, or else their hash. With
    # `None`, nothing is cached.
    fingerprint: str | None = field(default=None, compare=False)

    def __hash__(self) -> int:
        """A file system is slow to hash, and a plan hashes each of its files many times."""
        return hash(self.path)


class Chunk(NamedTuple):
    blob: StoredFile
    offset: int
    size: int
    # Bit `i` is set if codec `i` was not applied.
    skipped_codecs: int = 0


ChunkFinder: TypeAlias = Callable[[Coordinates], Chunk | None]


@dataclass(frozen=True)
class Encoding:
    dtype: np.dtype[Any]
    # In encoding order.
    codecs: tuple[Codec, ...] = ()
    # The value of the elements of an absent chunk.
    fill_value: float = 0.0
    # As in `Array` in `procedures/arrays/src/program.rs`.
    missing_values: tuple[float, ...] = ()
    unwritten_value: float | None = None


@dataclass(frozen=True)
class StoredArray:
    """A regular grid of chunks in C order. With codecs, edge chunks are stored at full size."""

    shape: tuple[int, ...]
    chunk_shape: tuple[int, ...]
    encoding: Encoding
    find_chunk: ChunkFinder
    # The variable's name, and a function that reads its undecoded values on the client.
    name: str
    read_values: Callable[[], NDArray[Any]]
    # The file that holds every chunk, if there is one.
    file: StoredFile | None = None
    # The variable's axis for each stored axis, if they may differ.
    axis_order: tuple[int, ...] | None = None
    # Whether absent chunks are missing data that the fill value does not mark as such.
    has_missing_chunks: bool = False
    # Whether the file has no space for the variable, because nothing was written to it.
    is_unallocated: bool = False
    # Why absent chunks could be either data or missing, if they could.
    ambiguity: str | None = None
    # The NetCDF group, or a hash of the GRIB messages. With `name`, it identifies the array in
    # `file`.
    group: str = ""
    # The length of each chunk of a one-dimensional array, if they may differ. `chunk_shape` then
    # has the greatest.
    chunk_lengths: tuple[int, ...] | None = None

    def list_chunk_boundaries(self) -> tuple[NDArray[np.intp], ...]:
        """For each axis, the start of each chunk, and the end of the last."""
        if self.chunk_lengths is not None:
            return (np.cumsum([0, *self.chunk_lengths]),)
        pairs = zip(self.shape, self.chunk_shape, strict=True)
        return tuple(np.arange(math.ceil(length / step) + 1) * step for length, step in pairs)


def describe_raw_array(
    file: StoredFile,
    offset: int,
    shape: tuple[int, ...],
    dtype: np.dtype[Any],
    record_size: int | None = None,
) -> tuple[tuple[int, ...], ChunkFinder]:
    """The chunk shape and chunks of an uncompressed array in C order.

    `record_size` overrides the first axis's stride.
    """
    strides = [dtype.itemsize * math.prod(shape[axis + 1 :]) for axis in range(len(shape))]
    chunk_shape: list[int] = []
    budget = MAX_RAW_CHUNK_ELEMENTS
    for length in reversed(shape):
        chunk_shape.insert(0, max(1, min(length, budget)))
        budget //= max(1, length)
    if record_size is not None and record_size != strides[0]:
        strides[0], chunk_shape[0] = record_size, 1

    chunk_strides = [length * stride for length, stride in zip(chunk_shape, strides, strict=True)]
    first_chunk = Chunk(file, offset, math.prod(chunk_shape) * dtype.itemsize)
    find_chunk = functools.partial(find_raw_chunk, first_chunk, chunk_strides)
    return tuple(chunk_shape), find_chunk


def find_raw_chunk(first_chunk: Chunk, chunk_strides: list[int], coordinates: Coordinates) -> Chunk:
    distance = sum(index * stride for index, stride in zip(coordinates, chunk_strides, strict=True))
    return first_chunk._replace(offset=first_chunk.offset + distance)
