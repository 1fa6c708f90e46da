"""Withdraws and commits one region's part of a chunk, in which other regions have values too."""

import hashlib
import itertools
import weakref
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import zarr
from numpy.typing import NDArray
from zarr.storage import MemoryStore, StorePath

from hashfold.arrays.output.staged_store import create_buffer, list_prefixes

Selection = tuple[slice, ...]


def encode_values(values: NDArray[Any]) -> bytes:
    return repr(values.tolist()).encode() if values.dtype.kind in "OT" else values.tobytes()


class Region(NamedTuple):
    """What a write stores in the Zarr array at `path`."""

    path: str
    metadata: Any
    chunk_shape: tuple[int, ...]
    ranges: tuple[range, ...]

    def is_disjoint(self, other: "Region") -> bool:
        pairs = zip(self.ranges, other.ranges, strict=False)
        return any(own.stop <= item.start or item.stop <= own.start for own, item in pairs)

    def list_chunk_keys(self) -> Iterator[str]:
        pairs = zip(self.ranges, self.chunk_shape, strict=True)
        axes = [range(axis.start // step, -(-axis.stop // step)) for axis, step in pairs]
        keys = map(self.metadata.encode_chunk_key, itertools.product(*axes))
        return (f"{self.path}/{key}" for key in keys)

    def _list_selections(self) -> Iterator[tuple[tuple[int, ...], Selection]]:
        """The indexes of each chunk, and this region's part of it."""
        axes = [
            {
                index: slice(max(axis.start, index * step), min(axis.stop, (index + 1) * step))
                for index in range(axis.start // step, -(-axis.stop // step))
            }
            for axis, step in zip(self.ranges, self.chunk_shape, strict=True)
        ]
        for indexes in itertools.product(*axes):
            yield indexes, tuple(axis[index] for axis, index in zip(axes, indexes, strict=True))

    def _format_key(self, indexes: tuple[int, ...]) -> str:
        return f"{self.path}/{self.metadata.encode_chunk_key(indexes)}"

    def select_partial_chunks(self) -> dict[str, Selection]:
        """By key, this region's part of each chunk that also has elements outside it."""
        axes = [*zip(self.chunk_shape, self.metadata.shape, strict=True)]
        return {
            self._format_key(indexes): selection
            for indexes, selection in self._list_selections()
            if any(
                part.start % step or (part.stop % step and part.stop < length)
                for part, (step, length) in zip(selection, axes, strict=True)
            )
        }

    def _load_chunk(self, key: str, root: Path) -> tuple[Any, dict[str, Any]]:
        """An array in memory with only the chunk `key` of the directory `root`, and its store."""
        store = {key: create_buffer((root / key).read_bytes())} if (root / key).exists() else {}
        config: Any = {"write_empty_chunks": True}
        location = StorePath(MemoryStore(store), self.path)
        return zarr.Array(zarr.AsyncArray(self.metadata, location, config)), store

    def hash_values(self, key: str, selection: Selection, root: Path) -> str:
        values = np.asarray(self._load_chunk(key, root)[0][selection])
        return hashlib.sha256(encode_values(values)).hexdigest()

    def merge_chunk(self, key: str, base: Path, own: Path, current: Path) -> bool:
        """Gives the chunk `key` in the directory `own` the `current` values outside this region.

        Returns `False` instead if the region's values differ between `base` and `current`.
        """
        (base_array, _), (own_array, _), (current_array, store) = (
            self._load_chunk(key, root) for root in (base, own, current)
        )
        selections = self._list_selections()
        selection = next(part for indexes, part in selections if key == self._format_key(indexes))
        expected, actual = (np.asarray(array[selection]) for array in (base_array, current_array))
        if not np.array_equal(expected, actual, equal_nan=expected.dtype.kind in "fcmM"):
            return False
        current_array[selection] = own_array[selection]
        (own / key).parent.mkdir(parents=True, exist_ok=True)
        # The file may have other hard links.
        (own / key).unlink(missing_ok=True)
        (own / key).write_bytes(store[key].to_bytes())
        return True


def find_region(regions: Mapping[str, Region], key: str) -> Region | None:
    return next((regions[path] for path in list_prefixes(key) if path in regions), None)


def read_chunk_version(path: Path) -> tuple[int, ...]:
    """The rename of a commit keeps it."""
    try:
        status = path.stat()
    except FileNotFoundError:
        return ()
    return status.st_ino, status.st_size, status.st_mtime_ns


class ChunkHistory:
    """The commits of one chunk. Its values cannot show that a writer has stored them again."""

    def __init__(self, path: Path) -> None:
        self.version = read_chunk_version(path)
        # `None` for a commit whose region is unknown, such as another process's.
        self.regions: list[Region | None] = []


_histories: weakref.WeakValueDictionary[Path, ChunkHistory] = weakref.WeakValueDictionary()


def record_commit(
    root: Path, source: Path, keys: Iterable[str], regions: Mapping[str, Region]
) -> None:
    """Call it under the lock of `root`, before `keys` are committed from `source`."""
    for key in keys if _histories else ():
        if history := _histories.get(root / key):
            is_current = history.version == read_chunk_version(root / key)
            history.regions.append(find_region(regions, key) if is_current else None)
            history.version = read_chunk_version(source / key)


class SharedChunk:
    """A chunk of which a published template has written only `region`."""

    def __init__(self, path: Path, region: Region) -> None:
        self._path, self.region = path, region
        self._history = _histories.setdefault(path, ChunkHistory(path))
        # A commit to another file system copies the chunk.
        self._history.version = read_chunk_version(path)
        self._commit_count = len(self._history.regions)

    def has_later_commits(self) -> bool:
        return len(self._history.regions) > self._commit_count

    def is_region_unchanged(self) -> bool:
        later_regions = self._history.regions[self._commit_count :]
        return self._history.version == read_chunk_version(self._path) and all(
            other is not None and self.region.is_disjoint(other) for other in later_regions
        )
