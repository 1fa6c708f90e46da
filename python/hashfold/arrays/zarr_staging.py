"""Zarr stores that hold back a write's changes to another store until the whole write is ready.

xarray empties a store, or resizes its arrays, before it has written a single chunk. Here it does so
to a `StagedStore`, whose `commit_changes` publishes the chunks first and the metadata last.
"""

import contextlib
import fcntl
import itertools
import json
import os
import re
import shutil
import tempfile
from collections import Counter
from collections.abc import AsyncIterator, Callable, Collection, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import zarr
from zarr.abc.store import Store
from zarr.core.buffer import Buffer, default_buffer_prototype
from zarr.core.sync import collect_aiterator, sync
from zarr.storage import FsspecStore, LocalStore, MemoryStore

from hashfold.arrays.staging import (
    Mover,
    copy_permissions,
    create_staging_directory,
    defer_termination,
    get_staging_prefix,
    link_file,
)
from hashfold.arrays.zarr_store import MANIFEST_PATTERN
from hashfold.errors import HashfoldError

# In the order of publication. A reader finds a node by the later ones.
METADATA_NAMES = (".zattrs", ".zarray", ".zgroup", "zarr.json", ".zmetadata")
CHUNK_KEY_PATTERN = re.compile(r".+/(c|\d+)([./]\d+)*")
REQUEST_THREAD_COUNT = 16

# Writes objects to the target store without this process, given their keys.
KeyWriter = Callable[[Collection[str]], None]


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


def apply_to_keys(function: Callable[[str], Any], keys: Iterable[str]) -> None:
    """Keys of equal rank run in parallel. No call is still running when this raises."""
    with ThreadPoolExecutor(REQUEST_THREAD_COUNT) as pool:
        for _, group in itertools.groupby(keys, rank_key):
            list(pool.map(function, group))


@contextlib.contextmanager
def lock_directory(path: Path, operation: int) -> Iterator[None]:
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, operation)
        yield
    finally:
        os.close(descriptor)


class StagedStore(Store):
    """Reads as `target` would after the changes. `directory` holds them, and the backups."""

    supports_writes = supports_deletes = supports_listing = True

    def __init__(self, target: Store, directory: Path) -> None:
        super().__init__()
        self.target = target
        self._directory = directory
        self._staged = sync(LocalStore.open(directory / "new"))
        self._staged_keys: set[str] = set()
        self._deleted_keys: set[str] = set()
        self._cleared_prefixes: set[str] = set()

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
        return None if store is None else await store.get(key, prototype, byte_range)

    async def get_partial_values(self, prototype: Any, key_ranges: Any) -> list[Buffer | None]:
        return [await self.get(key, prototype, byte_range) for key, byte_range in key_ranges]

    async def exists(self, key: str) -> bool:
        store = self._select_store(key)
        return store is not None and await store.exists(key)

    async def set(self, key: str, value: Buffer) -> None:
        self._check_writable()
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
            yield name

    def choose_key_encoding(self, path: str, zarr_format: Any) -> dict[str, Any]:
        """The encoding options of the new array `path` that keep it from the earlier one's keys."""
        return {}

    def prepare_array(self, path: str, is_whole: bool) -> None:
        """Called before any chunk of the array `path` is written. `is_whole` is for all chunks."""

    def publish_manifests(self) -> None:
        """Called before the streamed chunks are written."""

    def commit_changes(self, direct_keys: Collection[str], write_keys: KeyWriter) -> None:
        """Publishes the changes, and the objects `direct_keys`, which `write_keys` writes."""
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
                f"the write to {self} failed, and so did restoring its earlier contents: {error}; "
                f"the replaced objects are in {self._directory}"
            ) from error
        self.remove_directory()

    def remove_directory(self) -> None:
        shutil.rmtree(self._directory, ignore_errors=True)

    def list(self) -> AsyncIterator[str]:
        return self.list_prefix("")


class StagedDirectory(StagedStore):
    """Publishes a local store by renaming."""

    def __init__(self, root: Path) -> None:
        self._root = root.resolve()
        self._mover = Mover()
        # Opening a `LocalStore` would create its directory.
        target = LocalStore(self._root) if self._root.exists() else MemoryStore()
        self._whole_arrays: set[str] = set()
        directory = create_staging_directory(self._root)
        # The lock marks `directory` as in use. It is taken before `directory` has any entry.
        self._lock = contextlib.ExitStack()
        with contextlib.suppress(OSError):
            self._lock.enter_context(lock_directory(directory, fcntl.LOCK_SH))
        super().__init__(target, directory)
        if self._root.is_dir():
            # New files inherit the group and the default ACL from it.
            copy_permissions(self._root, self._staged.root)

    def prepare_array(self, path: str, is_whole: bool) -> None:
        if is_whole:
            self._whole_arrays.add(path)

    def abort_changes(self) -> None:
        with self._lock:
            super().abort_changes()

    def remove_directory(self) -> None:
        with self._lock:
            super().remove_directory()

    def __str__(self) -> str:
        return str(self._root)

    def _find_moved_key(self, key: str) -> str:
        """`key`, or its directory that one rename publishes, since no other writer uses it."""
        if "" in self._cleared_prefixes:
            return key.partition("/")[0]
        return min((item for item in self._cleared_prefixes if is_under(key, [item])), default=key)

    def _list_cleared_keys(self) -> list[str]:
        """The root stays, since it may be a mount point."""
        if "" not in self._cleared_prefixes or not self._root.exists():
            return [*self._cleared_prefixes - {""}]
        return [path.name for path in self._root.iterdir() if path != self._directory]

    def _rename_new_store(self) -> bool:
        """Fails if the store exists, or another writer has just created it."""
        with contextlib.suppress(OSError):
            if not self._root.exists():
                self._staged.root.rename(self._root)
                return True
        return False

    def _complete_replaced_arrays(self) -> list[str]:
        """Stages the unchanged files of each array that has several chunks, all of them new."""
        counts = Counter(
            path
            for key in self._staged_keys | self._deleted_keys
            if not is_metadata(key)
            for path in self._whole_arrays.intersection(list_prefixes(key))
        )
        paths = [
            path
            for path, count in counts.items()
            if count > 1 and not self._is_hidden(path) and (self._root / path).is_dir()
        ]
        for path in paths:
            (self._staged.root / path).mkdir(parents=True, exist_ok=True)
            for key in collect_aiterator(self.target.list_prefix(f"{path}/")):
                if self._select_store(key) is self.target:
                    (self._staged.root / key).parent.mkdir(parents=True, exist_ok=True)
                    link_file(self._root / key, self._staged.root / key)
            copy_permissions(self._root / path, self._staged.root / path)
        return paths

    def _exchange_directories(self, prefixes: Iterable[str]) -> list[str]:
        """Returns those of `prefixes` that the file system has exchanged."""
        return [
            prefix
            for prefix in sorted(prefixes)
            if self._mover.exchange_directory(self._staged.root / prefix, self._root / prefix)
        ]

    def _remove_consolidated_metadata(self) -> None:
        """It would describe the earlier arrays of a replaced group until its own replacement."""
        if ".zmetadata" in self._staged_keys:
            self._mover.remove_path(self._root / ".zmetadata", self._directory)
        path, temporary_path = self._root / "zarr.json", self._directory / "zarr.json"
        if "zarr.json" in self._staged_keys and path.is_file():
            document = json.loads(path.read_bytes())
            if document.pop("consolidated_metadata", None):
                temporary_path.write_text(json.dumps(document))
                self._mover.replace_path(temporary_path, path, self._directory)

    def _replace_entries(self, array_paths: list[str]) -> None:
        prefixes = {*array_paths, *map(self._find_moved_key, self._cleared_prefixes - {""})}
        deleted_keys = [key for key in self._deleted_keys if (self._root / key).exists()]
        removed_keys = sorted([*self._list_cleared_keys(), *deleted_keys], key=rank_key)
        # Computed first, so that the store is without its metadata only briefly.
        moved_keys = sorted(set(map(self._find_moved_key, self._staged_keys)), key=rank_key)
        if self._cleared_prefixes and "" not in self._cleared_prefixes:
            self._remove_consolidated_metadata()
        exchanged = set(self._exchange_directories(prefixes))
        for key in reversed(removed_keys):
            if not is_under(key, exchanged):
                self._mover.remove_path(self._root / key, self._directory)
        for key in moved_keys:
            if not is_under(key, exchanged):
                (self._root / key).parent.mkdir(parents=True, exist_ok=True)
                self._mover.replace_path(self._staged.root / key, self._root / key, self._directory)

    def commit_changes(self, direct_keys: Collection[str], write_keys: KeyWriter) -> None:
        for key in self._staged_keys:
            if not (self._staged.root / key).is_file():
                raise HashfoldError(f"{self._staged.root / key} was deleted during the write")
        self._root.parent.mkdir(parents=True, exist_ok=True)
        is_replacement = "" in self._cleared_prefixes
        array_paths = self._complete_replaced_arrays()
        with defer_termination():
            if not (
                self._rename_new_store() or (is_replacement and self._exchange_directories([""]))
            ):
                self._replace_entries(array_paths)
            self._mover = Mover()
        self.target = LocalStore(self._root)
        if is_replacement:
            self._remove_abandoned_directories()

    def _remove_abandoned_directories(self) -> None:
        """Those of killed writers of this store, which have entries but no lock."""
        pattern = re.compile(re.escape(get_staging_prefix(self._root)) + r"\w{8}")
        with contextlib.suppress(OSError):
            for name in filter(pattern.fullmatch, os.listdir(self._root.parent)):
                path = self._root.parent / name
                with contextlib.suppress(OSError):
                    if (path / "new").is_dir():
                        with lock_directory(path, fcntl.LOCK_EX | fcntl.LOCK_NB):
                            shutil.rmtree(path)

    def _undo_changes(self) -> None:
        self._mover.undo_changes()


class StagedObjectStore(StagedStore):
    """Publishes a store that has no rename.

    A chunk under a new key is written at once, because no metadata refers to it yet. Any object
    that is replaced has a backup in the temporary directory until the write has succeeded.
    """

    def __init__(self, target: Store) -> None:
        super().__init__(target, Path(tempfile.mkdtemp(prefix="hashfold-")))
        self._backups = sync(LocalStore.open(self._directory / "earlier"))
        # The keys that the target had under `_listed_prefixes`.
        self._listed_prefixes: set[str] = set()
        self._earlier_keys: set[str] = set()
        self._created_keys: set[str] = set()
        # The keys that a commit has begun to set or delete.
        self._changed_keys: set[str] = set()
        self._invalidate_listings()

    def _invalidate_listings(self) -> None:
        if isinstance(self.target, FsspecStore):
            self.target.fs.invalidate_cache()

    def _list_earlier_keys(self, prefix: str) -> None:
        if not is_under(prefix, self._listed_prefixes):
            keys = collect_aiterator(self.target.list_prefix(f"{prefix}/".lstrip("/")))
            self._earlier_keys.update(keys)
            self._listed_prefixes.add(prefix)

    def _is_new(self, key: str) -> bool:
        return key not in self._earlier_keys and is_under(key, self._listed_prefixes)

    def _select_store(self, key: str) -> Store | None:
        return self.target if key in self._created_keys else super()._select_store(key)

    async def is_empty(self, prefix: str) -> bool:
        """Chunks without any metadata are what an interrupted first write leaves."""
        async for key in self.list_prefix(f"{prefix.strip('/')}/".lstrip("/")):
            if not (CHUNK_KEY_PATTERN.fullmatch(key) or is_manifest(key)):
                return False
        return True

    async def delete(self, key: str) -> None:
        await (self.target.delete(key) if key in self._created_keys else super().delete(key))

    def choose_key_encoding(self, path: str, zarr_format: Any) -> dict[str, Any]:
        """With the other separator, the earlier array stays whole until the metadata is written."""
        for prefix in self._cleared_prefixes:
            self._list_earlier_keys(prefix)
        name = "zarr.json" if zarr_format == 3 else ".zarray"
        if not isinstance(self.target, FsspecStore) or f"{path}/{name}" not in self._earlier_keys:
            return {}
        node = zarr.open(self.target, path=path, mode="r", zarr_format=zarr_format)
        if not isinstance(node, zarr.Array):
            return {}
        separator = "." if "/" in node.metadata.encode_chunk_key((0, 0)) else "/"
        # An interrupted write may have left chunks under these keys.
        unused_keys = {
            key
            for key in self._earlier_keys
            if key.startswith(f"{path}/") and separator in key[len(path) + 1 :]
            if not is_metadata(key)
        }
        apply_to_keys(lambda key: sync(self.target.delete(key)), unused_keys)
        self._earlier_keys -= unused_keys
        encoding_name = "default" if zarr_format == 3 else "v2"
        return {"chunk_key_encoding": {"name": encoding_name, "separator": separator}}

    def prepare_array(self, path: str, is_whole: bool) -> None:
        self._list_earlier_keys(path)

    def _save_backup(self, key: str) -> None:
        if not self._is_new(key) and (value := read_value(self.target, key)) is not None:
            sync(self._backups.set(key, value))

    def _has_backup(self, key: str) -> bool:
        return (self._backups.root / key).is_file()

    def _is_backup_equal(self, store: Store, key: str) -> bool:
        values = (read_value(self._backups, key), read_value(store, key))
        return len({None if value is None else value.to_bytes() for value in values}) == 1

    def _copy_key(self, source: Store | None, key: str) -> None:
        self._changed_keys.add(key)
        value = None if source is None else read_value(source, key)
        sync(self.target.delete(key) if value is None else self.target.set(key, value))

    def _publish_keys(self, keys: Iterable[str]) -> None:
        apply_to_keys(lambda key: self._copy_key(self._staged, key), sorted(keys, key=rank_key))

    def publish_manifests(self) -> None:
        """Those of existing arrays, so that an interrupted write of a region is no fill value."""
        keys = [key for key in self._staged_keys if is_manifest(key)]
        keys = [key for key in keys if not self._is_hidden(key)]
        apply_to_keys(self._save_backup, keys)
        self._publish_keys(keys)
        self._staged_keys.difference_update(keys)

    def commit_changes(self, direct_keys: Collection[str], write_keys: KeyWriter) -> None:
        for prefix in self._cleared_prefixes:
            self._list_earlier_keys(prefix)
        new_keys = set(filter(self._is_new, direct_keys))
        self._created_keys |= new_keys
        write_keys(new_keys)

        replaced_keys = set(direct_keys) - new_keys
        cleared_keys = {key for key in self._earlier_keys if is_under(key, self._cleared_prefixes)}
        earlier_metadata = set(filter(is_metadata, cleared_keys))
        own_keys = self._staged_keys | self._deleted_keys
        apply_to_keys(self._save_backup, own_keys | replaced_keys | earlier_metadata)
        changed_keys = {key for key in own_keys if not self._is_backup_equal(self._staged, key)}
        removed_metadata = earlier_metadata - self._staged_keys
        if any(not is_metadata(key) for key in (changed_keys | replaced_keys) & cleared_keys):
            # No reader must decode the new chunks by the earlier metadata.
            removed_metadata, changed_keys = earlier_metadata, changed_keys | earlier_metadata
            removal_order = sorted(removed_metadata, key=rank_key, reverse=True)
            apply_to_keys(lambda key: self._copy_key(None, key), removal_order)
        self._changed_keys |= replaced_keys
        write_keys(replaced_keys)
        self._publish_keys(changed_keys | removed_metadata)

        unused_keys = cleared_keys - own_keys - replaced_keys - earlier_metadata
        self._created_keys, self._changed_keys = set(), set()
        apply_to_keys(lambda key: sync(self.target.delete(key)), unused_keys)
        self._invalidate_listings()

    def _restore_key(self, key: str) -> None:
        if not self._is_backup_equal(self.target, key):
            self._copy_key(self._backups, key)

    def _undo_changes(self) -> None:
        """New metadata is removed first, and earlier metadata returns after its chunks."""
        self._invalidate_listings()
        keys = sorted(self._changed_keys, key=rank_key, reverse=True)
        new_metadata = [key for key in keys if is_metadata(key) and not self._has_backup(key)]
        apply_to_keys(self._restore_key, new_metadata)
        apply_to_keys(self._restore_key, sorted(set(keys) - set(new_metadata), key=rank_key))
        # Only those of a region are visible, and repeating its write replaces them.
        with contextlib.suppress(Exception):
            apply_to_keys(lambda key: sync(self.target.delete(key)), self._created_keys)
        self._invalidate_listings()

    async def set(self, key: str, value: Buffer) -> None:
        if (
            self._is_new(key)
            and not is_metadata(key)
            and self._select_store(key) is not self._staged
        ):
            self._check_writable()
            self._created_keys.add(key)
            self._deleted_keys.discard(key)
            await self.target.set(key, value)
        else:
            await super().set(key, value)
