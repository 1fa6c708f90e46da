"""Zarr stores that hold back a write's changes to another store until the whole write is ready.

xarray empties a store, or resizes its arrays, before it has written a single chunk. Here it does so
to a `StagedStore`, whose `commit_changes` publishes all of them.
"""

import contextlib
import hashlib
import itertools
import json
import shutil
import warnings
from collections.abc import AsyncIterator, Callable, Collection, Iterable, Iterator, Set
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import zarr
from zarr.abc.buffer import Buffer
from zarr.abc.store import Store
from zarr.buffer import default_buffer_prototype
from zarr.storage import LocalStore

from hashfold.arrays.compat.zarr_event_loop import sync
from hashfold.arrays.input.zarr_store import MANIFEST_PATTERN
from hashfold.arrays.output.staging import INTERNAL_PREFIXES
from hashfold.arrays.output.zarr_merging import (
    has_consolidated_metadata,
    merge_documents,
)
from hashfold.errors import ConcurrentWriteError, HashfoldError

# In the order of publication. A reader finds a node by the later ones.
METADATA_NAMES = (".zattrs", ".zarray", ".zgroup", "zarr.json", ".zmetadata")
REQUEST_THREAD_COUNT = 16
# The attributes that determine what an array's stored numbers mean.
ENCODING_ATTRIBUTES = (
    "_FillValue",
    "_Unsigned",
    "add_offset",
    "calendar",
    "dtype",
    "missing_value",
    "scale_factor",
    "units",
)


def list_prefixes(key: str) -> Iterator[str]:
    parts = key.split("/")
    return ("/".join(parts[:length]) for length in range(len(parts) + 1))


def is_under(key: str, prefixes: Collection[str]) -> bool:
    return any(prefix in prefixes for prefix in list_prefixes(key))


def is_manifest(key: str) -> bool:
    return bool(MANIFEST_PATTERN.fullmatch(key.rpartition("/")[2]))


def is_metadata(key: str) -> bool:
    return key.rpartition("/")[2] in METADATA_NAMES or is_manifest(key)


def rank_key(key: str) -> tuple[int, int, int]:
    """Chunks come first, then manifests, and then the metadata, from the arrays up to the root."""
    name = key.rpartition("/")[2]
    if name in METADATA_NAMES:
        return 2, -key.count("/"), METADATA_NAMES.index(name)
    return int(is_manifest(key)), 0, 0


def read_value(store: Store, key: str) -> Buffer | None:
    return sync(store.get(key, default_buffer_prototype()))


def read_bytes(store: Store, key: str) -> bytes | None:
    return None if (value := read_value(store, key)) is None else value.to_bytes()


def create_buffer(contents: bytes) -> Buffer:
    return default_buffer_prototype().buffer.from_bytes(contents)


def hash_buffer(value: Buffer | None) -> bytes | None:
    return None if value is None else hashlib.sha256(value.to_bytes()).digest()


def format_encoding(array: Any) -> str:
    """The metadata of the Zarr `array` that is needed to decode its chunks."""
    attributes = {name: array.attrs.get(name) for name in ENCODING_ATTRIBUTES}
    documents = array.metadata.to_buffer_dict(default_buffer_prototype())
    name = "zarr.json" if array.metadata.zarr_format == 3 else ".zarray"
    document = json.loads(documents[name].to_bytes())
    return json.dumps(document | {"attributes": attributes, "shape": None}, sort_keys=True)


def apply_to_keys(function: Callable[[str], Any], keys: Iterable[str]) -> None:
    """Keys of equal rank run in parallel. No call is still running when this raises."""
    with ThreadPoolExecutor(REQUEST_THREAD_COUNT) as pool:
        for _, group in itertools.groupby(keys, rank_key):
            list(pool.map(function, group))


class StagedStore(Store):
    """Reads as `target` would after the changes. `directory` holds them."""

    supports_writes = supports_deletes = supports_listing = True

    def __init__(self, target: Store, directory: Path) -> None:
        super().__init__()
        self.target = target
        self._directory = directory
        self._staged = sync(LocalStore.open(directory / "new"))
        self._staged_keys: set[str] = set()
        self._deleted_keys: set[str] = set()
        self._cleared_prefixes: set[str] = set()
        # The target's metadata, as this write first saw it.
        self._base_documents: dict[str, bytes | None] = {}
        # Of the chunks that were read from the target, and so may be replaced only in part.
        self._read_hashes: dict[str, bytes | None] = {}
        self._target_lock: contextlib.ExitStack | None = None
        # The existing arrays whose values this write replaces, not those that it appends to.
        self.overwritten_paths: set[str] = set()
        # The existing arrays, as this write read them, that must not grow before its commit.
        self.fixed_arrays: dict[str, Any] = {}
        # Of the target's arrays whose chunks are staged, by path. `None` if the array is new.
        self.encodings: dict[str, str | None] = {}

    def __eq__(self, other: object) -> bool:
        return self is other

    def __str__(self) -> str:
        return str(self.target)

    @property
    def supports_consolidated_metadata(self) -> bool:
        return self.target.supports_consolidated_metadata

    def _is_hidden(self, key: str) -> bool:
        return key in self._deleted_keys or is_under(key, self._cleared_prefixes)

    def _select_store(self, key: str) -> Store | None:
        if key in self._staged_keys:
            return self._staged
        return None if self._is_hidden(key) else self.target

    async def get(self, key: str, prototype: Any, byte_range: Any = None) -> Buffer | None:
        store = self._select_store(key)
        value = None if store is None else await store.get(key, prototype, byte_range)
        if store is not self.target or byte_range is not None:
            return value
        if is_metadata(key):
            self._base_documents.setdefault(key, None if value is None else value.to_bytes())
            return value
        self._read_hashes.setdefault(key, hash_buffer(value))
        return value

    async def get_partial_values(self, prototype: Any, key_ranges: Any) -> list[Buffer | None]:
        return [await self.get(key, prototype, byte_range) for key, byte_range in key_ranges]

    async def exists(self, key: str) -> bool:
        store = self._select_store(key)
        return store is not None and await store.exists(key)

    async def set(self, key: str, value: Buffer) -> None:
        self._check_writable()
        if is_metadata(key) and key not in self._base_documents:
            await self.get(key, default_buffer_prototype())
        await self._staged.set(key, value)
        self._staged_keys.add(key)
        self._deleted_keys.discard(key)

    async def delete(self, key: str) -> None:
        self._check_writable()
        await self._staged.delete(key)
        self._staged_keys.discard(key)
        self._deleted_keys.add(key)

    async def delete_dir(self, prefix: str) -> None:
        prefix = prefix.strip("/")
        for key in [key for key in self._staged_keys if is_under(key, [prefix])]:
            await self.delete(key)
        if not is_under(prefix, self._cleared_prefixes):
            self._cleared_prefixes.add(prefix)

    async def list_prefix(self, prefix: str) -> AsyncIterator[str]:
        for key in [key for key in self._staged_keys if key.startswith(prefix)]:
            yield key
        async for key in self.target.list_prefix(prefix):
            if self._select_store(key) is self.target:
                yield key

    async def list_dir(self, prefix: str) -> AsyncIterator[str]:
        start = f"{prefix.strip('/')}/".lstrip("/")
        keys = (key for key in self._staged_keys if key.startswith(start))
        names = {key.removeprefix(start).partition("/")[0] for key in keys}
        if not self._is_hidden(prefix.strip("/")):
            listed = [name async for name in self.target.list_dir(prefix)]
            names.update(name for name in listed if not self._is_hidden(start + name))
        for name in sorted(names):
            if not name.startswith(INTERNAL_PREFIXES):
                yield name

    def _acquire_lock(self) -> contextlib.AbstractContextManager[None]:
        raise NotImplementedError

    def lock_target(self) -> bool:
        """Excludes this package's other writers, as far as the store allows.

        Returns `False` if it has done so before.
        """
        if self._target_lock is not None:
            return False
        self._target_lock = contextlib.ExitStack()
        self._target_lock.enter_context(self._acquire_lock())
        return True

    def unlock_target(self) -> None:
        if self._target_lock is not None:
            self._target_lock.close()

    def is_cleared(self, path: str) -> bool:
        return is_under(path, self._cleared_prefixes)

    def list_changed_nodes(self) -> Set[str]:
        """The paths of the groups and arrays whose metadata this write changes."""
        keys = [key for key in self._staged_keys if key.rpartition("/")[2] in METADATA_NAMES]
        return self._cleared_prefixes | {
            key.rpartition("/")[0]
            for key in keys
            if read_bytes(self._staged, key) != self._base_documents.get(key)
        }

    def record_identities(self) -> None:
        """Call it under the lock, before the checks. A later change then fails the commit."""

    def check_created_nodes(self) -> None:
        """This write has checked nothing of a node that another writer has created meanwhile."""
        for key in self._staged_keys:
            is_new = key.rpartition("/")[2] in METADATA_NAMES and not self._base_documents.get(key)
            if is_new and not self._is_hidden(key) and sync(self.target.exists(key)):
                raise ConcurrentWriteError(
                    f"another writer created {self}/{key} during this write; repeat the write"
                )

    def _list_updated_chunks(self) -> Set[str]:
        return self._read_hashes.keys() & (self._staged_keys | self._deleted_keys)

    def check_fixed_arrays(self) -> None:
        for path, array in self.fixed_arrays.items():
            current = zarr.open_array(
                self.target, path=path, mode="r", zarr_format=array.metadata.zarr_format
            )
            if current.shape != array.shape:
                raise ConcurrentWriteError(
                    f"another writer changed the shape of {self}/{path} from {array.shape} to "
                    f"{current.shape} during this write; repeat the write"
                )

    def check_updated_chunks(self) -> None:
        """Another region may share a chunk with this one."""

        def check_chunk(key: str) -> None:
            if hash_buffer(read_value(self.target, key)) != self._read_hashes[key]:
                raise ConcurrentWriteError(
                    f"another writer changed {self}/{key} during this write; repeat the write"
                )

        apply_to_keys(check_chunk, self._list_updated_chunks())

    def merge_metadata(self) -> None:
        """Adds the changes that other writers have made since this write read the metadata."""
        documents = {
            key: read_bytes(self._staged, key) or b"{}"
            for key in self._staged_keys
            if is_metadata(key) and not self._is_hidden(key)
        }
        changed_keys: set[str] = set()

        def merge_key(key: str) -> None:
            base, other = self._base_documents.get(key), read_bytes(self.target, key)
            if other is not None and other != base:
                changed_keys.add(key)
                if base is not None:
                    merged = merge_documents(f"{self}/{key}", base, documents[key], other)
                    sync(self._staged.set(key, create_buffer(merged)))

        apply_to_keys(merge_key, sorted(documents, key=rank_key))
        for key in documents if changed_keys else ():
            if has_consolidated_metadata(key, documents[key]):
                self._consolidate_group(key.rpartition("/")[0])

    def _consolidate_group(self, path: str) -> None:
        # Zarr warns that version 3 does not specify this metadata, which xarray writes by default.
        with warnings.catch_warnings(action="ignore"):
            zarr.consolidate_metadata(self, path)

    def consolidate_metadata(self, requested_path: str | None) -> None:
        """Of the group `requested_path`, and of each whose stored copy this write outdates."""

        def is_consolidated(path: str) -> bool:
            keys = (f"{path}/{name}".lstrip("/") for name in ("zarr.json", ".zmetadata"))
            documents = ((key, read_bytes(self.target, key)) for key in keys)
            return any(item and has_consolidated_metadata(key, item) for key, item in documents)

        ancestors = {path for node in self.list_changed_nodes() for path in list_prefixes(node)}
        paths = {path for path in ancestors if not self.is_cleared(path) and is_consolidated(path)}
        if requested_path is not None and self.supports_consolidated_metadata:
            paths.add(requested_path)
        for path in sorted(paths, reverse=True):
            self._consolidate_group(path)

    def commit_changes(self) -> None:
        raise NotImplementedError

    def _undo_changes(self) -> None:
        raise NotImplementedError

    def abort_changes(self) -> None:
        """Returns the target to its earlier state, unless the changes were committed."""
        # Zarr's concurrent chunk writes continue after one has failed.
        self._read_only = True
        try:
            self._undo_changes()
        except Exception as error:
            raise HashfoldError(
                f"the write to {self} failed, and so did restoring its earlier contents: {error}"
            ) from error
        self.remove_directory()

    def remove_directory(self) -> None:
        shutil.rmtree(self._directory, ignore_errors=True)

    def list(self) -> AsyncIterator[str]:
        return self.list_prefix("")
