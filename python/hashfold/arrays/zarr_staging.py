"""Zarr stores that hold back a write's changes to another store until the whole write is ready.

xarray empties a store, or resizes its arrays, before it has written a single chunk. Here it does so
to a `StagedStore`, whose `commit_changes` publishes the chunks first and the metadata last.
"""

import contextlib
import fcntl
import hashlib
import itertools
import json
import math
import os
import re
import shutil
import tempfile
import warnings
from collections.abc import AsyncIterator, Callable, Collection, Iterable, Iterator, Set
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import zarr
from zarr.abc.store import Store
from zarr.core.buffer import Buffer, default_buffer_prototype
from zarr.core.sync import collect_aiterator, sync
from zarr.storage import FsspecStore, LocalStore, MemoryStore

from hashfold.arrays.file_systems import wait_for_interrupted_writes
from hashfold.arrays.staging import (
    Mover,
    copy_permissions,
    create_staging_directory,
    defer_termination,
    get_staging_prefix,
    lock_output,
)
from hashfold.arrays.transactions import (
    TRANSACTION_PREFIX,
    finish_abandoned_transactions,
    replace_files,
)
from hashfold.arrays.zarr_merging import (
    ConcurrentWriteError,
    has_consolidated_metadata,
    merge_documents,
)
from hashfold.arrays.zarr_store import MANIFEST_PATTERN
from hashfold.errors import HashfoldError

# In the order of publication. A reader finds a node by the later ones.
METADATA_NAMES = (".zattrs", ".zarray", ".zgroup", "zarr.json", ".zmetadata")
CHUNK_KEY_PATTERN = re.compile(r".+/(c|\d+)([./]\d+)*")
REQUEST_THREAD_COUNT = 16
# A *placeholder* starts and ends with this, so that no codec decodes it, and no shard index either.
PLACEHOLDER_MARK = b"<hashfold: the write of this chunk was interrupted; repeat it>"
# The placeholder under a replaced array's keys. Its length is prime, unlike most raw chunks'.
REWRITE_PLACEHOLDER = b"<hashfold: this array was rewritten; open the store again>".ljust(107)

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


def read_bytes(store: Store, key: str) -> bytes | None:
    return None if (value := read_value(store, key)) is None else value.to_bytes()


def create_buffer(contents: bytes) -> Buffer:
    return default_buffer_prototype().buffer.from_bytes(contents)


def hash_buffer(value: Buffer | None) -> bytes | None:
    return None if value is None else hashlib.sha256(value.to_bytes()).digest()


def is_placeholder(value: Buffer) -> bool:
    return value[: len(PLACEHOLDER_MARK)].to_bytes() == PLACEHOLDER_MARK


def unwrap_placeholder(key: str, value: Buffer | None) -> Buffer | None:
    """The earlier chunk that a placeholder holds, or else `value`."""
    if value is None or not is_placeholder(value):
        return value
    kind, _, contents = value.to_bytes()[len(PLACEHOLDER_MARK) :].partition(b":")
    if kind == b"replaced":
        raise HashfoldError(f"a write of all of chunk {key} was interrupted; repeat that first")
    return None if kind == b"absent" else create_buffer(contents[: -len(PLACEHOLDER_MARK)])


def create_other_separator_pattern(array: Any) -> str | None:
    """Matches the chunk keys of `array`'s encoding with the other separator, if it uses one."""
    key = array.metadata.encode_chunk_key((0,) * array.ndim)
    if len(key) == 1:
        return None
    start = "c" if key.startswith("c") else r"\d+"
    return start + (r"(\.\d+)+" if "/" in key else r"(/\d+)+")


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
    # Whether new chunks reach a target that other processes share before the commit.
    writes_chunks_early = False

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
        # The *static* arrays, which an append rewrites because they lack its dimension.
        self.static_paths: set[str] = set()
        # Those whose values differ from the target's, and those not written by a region.
        self.changed_static_paths: set[str] = set()
        self.whole_static_paths: set[str] = set()
        # The existing arrays, as this write read them, that must not grow before its commit.
        self.fixed_arrays: dict[str, Any] = {}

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
        if store is self.target and is_under(key, self.whole_static_paths) and not is_metadata(key):
            # xarray reads some dates and objects of an array that a repeated append replaces.
            chunk = await store.get(key, prototype)
            if chunk is not None and is_placeholder(chunk):
                return None
        value = None if store is None else await store.get(key, prototype, byte_range)
        if store is not self.target or byte_range is not None:
            return value
        if is_metadata(key):
            self._base_documents.setdefault(key, None if value is None else value.to_bytes())
            return value
        self._read_hashes.setdefault(key, hash_buffer(value))
        return unwrap_placeholder(key, value)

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
            if not name.startswith(TRANSACTION_PREFIX):
                yield name

    def choose_key_encoding(
        self, path: str, zarr_format: Any, consolidates: bool, ndim: int
    ) -> dict[str, Any]:
        """The encoding options of the new array `path` that keep it from the earlier one's keys."""
        return {}

    def get_described_array(self, path: str) -> Any:
        """The replaced array `path` if an ancestor's metadata still describes it, or `None`."""
        return None

    def prepare_array(self, path: str) -> None:
        """Called before any chunk of the array `path` is written."""

    def _acquire_lock(self) -> contextlib.AbstractContextManager[None]:
        raise NotImplementedError

    def lock_target(self) -> None:
        """Excludes this package's other writers, as far as the store allows."""
        if self._target_lock is None:
            self._target_lock = contextlib.ExitStack()
            self._target_lock.enter_context(self._acquire_lock())

    def unlock_target(self) -> None:
        if self._target_lock is not None:
            self._target_lock.close()

    def _list_updated_chunks(self) -> Set[str]:
        return self._read_hashes.keys() & (self._staged_keys | self._deleted_keys)

    def has_shared_changes(self) -> bool:
        """Whether another writer, even of another region or group, may change the same keys."""
        names = (key.rpartition("/")[2] for key in self._staged_keys)
        return bool(self._list_updated_chunks() or self.fixed_arrays) or any(
            name in METADATA_NAMES for name in names
        )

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
                path, _, name = key.rpartition("/")
                # Zarr has already warned once that version 3 does not specify this metadata.
                with warnings.catch_warnings(action="ignore"):
                    zarr.consolidate_metadata(self, path, 3 if name == "zarr.json" else 2)

    def _select_overwritten_keys(self, keys: Iterable[str], paths: Set[str]) -> Set[str]:
        """The chunks under `paths` that need placeholders, which a single one does not.

        Without an atomic commit, all of them become placeholders before the first gets its new
        value. So an interrupted write never leaves earlier and new values beside each other.
        """
        chunk_keys = {key for key in keys if not is_metadata(key) and is_under(key, paths)}
        return chunk_keys if len(chunk_keys) > 1 else set()

    def _create_placeholder(self, key: str, earlier: Buffer | None) -> Buffer:
        """It holds the `earlier` chunk, which may be the only copy of the write's own input."""
        if key in self._read_hashes:
            earlier = unwrap_placeholder(key, earlier)
            contents = b"absent:" if earlier is None else b"earlier:" + earlier.to_bytes()
        elif earlier is not None and is_placeholder(earlier):
            return earlier
        else:
            contents = b"replaced:" + (b"" if earlier is None else earlier.to_bytes())
        return create_buffer(PLACEHOLDER_MARK + contents + PLACEHOLDER_MARK)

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
        directory = create_staging_directory(self._root)
        # The lock marks `directory` as in use. It is taken before `directory` has any entry.
        self._lock = contextlib.ExitStack()
        with contextlib.suppress(OSError):
            self._lock.enter_context(lock_directory(directory, fcntl.LOCK_SH))
        super().__init__(target, directory)
        if self._root.is_dir():
            # New files inherit the group and the default ACL from it.
            copy_permissions(self._root, self._staged.root)

    @contextlib.contextmanager
    def _acquire_lock(self) -> Iterator[None]:
        self._root.parent.mkdir(parents=True, exist_ok=True)
        with lock_output(self._root):
            if self._root.exists():
                self.target = LocalStore(self._root)
            yield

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

    def _write_placeholders(self, keys: Iterable[str]) -> None:
        path = self._directory / "placeholder"
        keys = [
            key for key in keys if read_bytes(self._staged, key) != read_bytes(self.target, key)
        ]
        array_paths = self.overwritten_paths | self.changed_static_paths
        for key in self._select_overwritten_keys(keys, array_paths):
            path.write_bytes(self._create_placeholder(key, read_value(self.target, key)).to_bytes())
            self._mover.replace_path(path, self._root / key, self._directory)

    def _replace_files(self) -> bool:
        """Returns whether one atomic step has published the changes."""
        keys = sorted(self._staged_keys | self._deleted_keys, key=rank_key)
        finish_abandoned_transactions(self._root, [self._root / key for key in keys])
        if self._cleared_prefixes:
            return False
        keys = [key for key in keys if key in self._staged_keys or (self._root / key).is_file()]
        for parent in {(self._root / key).parent for key in keys}:
            parent.mkdir(parents=True, exist_ok=True)
        sources = {
            self._root / key: self._staged.root / key if key in self._staged_keys else None
            for key in keys
        }
        if len(keys) > 1 and replace_files(self._root, sources):
            return True
        self._write_placeholders(keys)
        return False

    def _replace_entries(self) -> None:
        prefixes = set(map(self._find_moved_key, self._cleared_prefixes - {""}))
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
        is_replacement = "" in self._cleared_prefixes
        with defer_termination():
            if not (
                self._rename_new_store()
                or (is_replacement and self._exchange_directories([""]))
                or self._replace_files()
            ):
                self._replace_entries()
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
        if isinstance(target, FsspecStore):
            wait_for_interrupted_writes(target.fs, target.path)
        super().__init__(target, Path(tempfile.mkdtemp(prefix="hashfold-")))
        self.writes_chunks_early = isinstance(target, FsspecStore)
        self._backups = sync(LocalStore.open(self._directory / "earlier"))
        # The keys that the target had under `_listed_prefixes`.
        self._listed_prefixes: set[str] = set()
        self._earlier_keys: set[str] = set()
        self._created_keys: set[str] = set()
        # The earlier arrays that this write replaces with arrays of the same format, by path.
        self._replaced_arrays: dict[str, Any] = {}
        # Those that an ancestor's consolidated metadata still describes after this write.
        self._described_paths: set[str] = set()
        # Placeholders, and chunks of interrupted writes, under keys that the new arrays may use.
        self._stale_keys: set[str] = set()
        # The keys that a commit has begun to set or delete.
        self._changed_keys: set[str] = set()
        # The overwritten chunks that may have their new values.
        self._overwritten_keys: Set[str] = set()
        # The chunks of a replaced group that may be placeholders.
        self._group_keys: Set[str] = set()
        # Open from the removal of the earlier metadata until the commit or the undo is complete.
        self._signal_deferral = contextlib.ExitStack()
        self._invalidate_listings()

    @contextlib.contextmanager
    def _acquire_lock(self) -> Iterator[None]:
        """It excludes only the writers on this machine."""
        name = hashlib.sha256(str(getattr(self.target, "path", "")).encode()).hexdigest()
        with lock_output(Path(tempfile.gettempdir(), name)):
            # The previous holder may have been killed.
            if isinstance(self.target, FsspecStore):
                wait_for_interrupted_writes(self.target.fs, self.target.path)
            self._invalidate_listings()
            yield

    def merge_metadata(self) -> None:
        try:
            super().merge_metadata()
        except ConcurrentWriteError:
            # The other writer's metadata may refer to them.
            self._created_keys = set()
            raise

    def _invalidate_listings(self) -> None:
        if isinstance(self.target, FsspecStore):
            self.target.fs.invalidate_cache()

    def _list_earlier_keys(self, prefix: str) -> None:
        if not is_under(prefix, self._listed_prefixes):
            keys = collect_aiterator(self.target.list_prefix(f"{prefix}/".lstrip("/")))
            self._earlier_keys.update(keys)
            self._listed_prefixes.add(prefix)

    def _is_new(self, key: str) -> bool:
        """Whether `key` is absent, and not visible as the fill value by an ancestor's metadata."""
        is_absent = key not in self._earlier_keys and is_under(key, self._listed_prefixes)
        return is_absent and not is_under(key, self._described_paths)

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

    def _keeps_consolidated_metadata(self, path: str, name: str, consolidates: bool) -> bool:
        """Whether an ancestor of `path` has it in a document `name` that this write leaves."""
        assert isinstance(self.target, FsspecStore)
        root = self.target.path.rstrip("/")
        prefixes = [prefix for prefix in list_prefixes(root) if prefix not in ("", root)]
        prefixes += [
            f"{root}/{prefix}".rstrip("/")
            for prefix in list_prefixes(path)
            if not self._is_hidden(prefix) and (prefix or not consolidates)
        ]
        for key in (f"{prefix}/{name}" for prefix in prefixes):
            # The credentials need not allow reading outside the store.
            with contextlib.suppress(FileNotFoundError, PermissionError):
                if has_consolidated_metadata(key, sync(self.target.fs._cat_file(key))):
                    return True
        return False

    def choose_key_encoding(
        self, path: str, zarr_format: Any, consolidates: bool, ndim: int
    ) -> dict[str, Any]:
        """With the other separator, the earlier array stays whole until the metadata is written."""
        for prefix in self._cleared_prefixes:
            self._list_earlier_keys(prefix)
        name = "zarr.json" if zarr_format == 3 else ".zarray"
        if not isinstance(self.target, FsspecStore) or f"{path}/{name}" not in self._earlier_keys:
            return {}
        node = zarr.open(self.target, path=path, mode="r", zarr_format=zarr_format)
        if not isinstance(node, zarr.Array):
            return {}
        self._replaced_arrays[path] = node
        earlier_key = node.metadata.encode_chunk_key((0, 0))
        group_name = "zarr.json" if zarr_format == 3 else ".zmetadata"
        if self._keeps_consolidated_metadata(path, group_name, consolidates):
            self._described_paths.add(path)
            # Its readers would take the absent chunks of the earlier encoding for fill values.
            earlier_name = "default" if earlier_key.startswith("c") else "v2"
            return {"chunk_key_encoding": {"name": earlier_name, "separator": earlier_key[1]}}
        separator = "." if "/" in earlier_key else "/"
        unused_keys = {
            key
            for key in self._earlier_keys
            if key.startswith(f"{path}/") and separator in key[len(path) + 1 :]
            if not is_metadata(key)
        }
        # A server that keeps objects as files cannot have both `c/0` and `c/0/0`.
        separator_count = ndim if zarr_format == 3 else ndim - 1
        self._stale_keys |= {
            key for key in unused_keys if key.count(separator, len(path) + 1) == separator_count
        }
        self._delete_keys(unused_keys - self._stale_keys)
        self._earlier_keys -= unused_keys
        encoding_name = "default" if zarr_format == 3 else "v2"
        return {"chunk_key_encoding": {"name": encoding_name, "separator": separator}}

    def get_described_array(self, path: str) -> Any:
        return self._replaced_arrays[path] if path in self._described_paths else None

    def prepare_array(self, path: str) -> None:
        """An absent chunk of an overwritten array is visible as the fill value, so none is new."""
        if path not in self.overwritten_paths and path not in self.static_paths:
            self._list_earlier_keys(path)

    def _delete_keys(self, keys: Iterable[str]) -> None:
        apply_to_keys(lambda key: sync(self.target.delete(key)), keys)

    def _discard_chunks(self, keys: Iterable[str]) -> None:
        """Deletes `keys`, but leaves placeholders where only the separator has changed.

        A reader of the earlier metadata would take an absent chunk for the fill value.
        """
        patterns = {
            path: create_other_separator_pattern(
                zarr.open_array(
                    self._staged, path=path, mode="r", zarr_format=earlier.metadata.zarr_format
                )
            )
            for path, earlier in self._replaced_arrays.items()
        }

        def discard_chunk(key: str) -> None:
            for path in filter(patterns.__contains__, list_prefixes(key)):
                if (pattern := patterns[path]) and re.fullmatch(pattern, key[len(path) + 1 :]):
                    # A raw chunk of the same size would decode.
                    chunk_size = math.prod(self._replaced_arrays[path].chunks)
                    contents = REWRITE_PLACEHOLDER + b" " * (chunk_size == len(REWRITE_PLACEHOLDER))
                    return sync(self.target.set(key, create_buffer(contents)))
            return sync(self.target.delete(key))

        apply_to_keys(discard_chunk, keys)

    def _save_backup(self, key: str) -> None:
        if not self._is_new(key) and (value := read_value(self.target, key)) is not None:
            sync(self._backups.set(key, value))

    def _has_backup(self, key: str) -> bool:
        return (self._backups.root / key).is_file()

    def _is_backup_equal(self, store: Store, key: str) -> bool:
        return read_bytes(self._backups, key) == read_bytes(store, key)

    def _write_placeholder(self, key: str) -> None:
        self._changed_keys.add(key)
        sync(self.target.set(key, self._create_placeholder(key, read_value(self._backups, key))))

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
        # The absent chunks of a static array must not count as lost before they are written.
        keys = [key for key in keys if not is_under(key, self.static_paths)]
        apply_to_keys(self._save_backup, keys)
        self._publish_keys(keys)
        self._staged_keys.difference_update(keys)

    def _remove_consolidated_metadata(self, keys: Iterable[str]) -> Set[str]:
        """From those of `keys` that have it, as the root of a replaced group does. Returns them."""
        documents = {
            key: document
            for key in filter(is_metadata, keys)
            if (document := read_bytes(self._backups, key))
            if has_consolidated_metadata(key, document)
        }
        for key, document in documents.items():
            self._changed_keys.add(key)
            if key.endswith(".zmetadata"):
                sync(self.target.delete(key))
            else:
                group = json.loads(document)
                del group["consolidated_metadata"]
                sync(self.target.set(key, create_buffer(json.dumps(group).encode())))
        return documents.keys()

    def commit_changes(self, direct_keys: Collection[str], write_keys: KeyWriter) -> None:
        for prefix in self._cleared_prefixes:
            self._list_earlier_keys(prefix)
        new_keys = set(filter(self._is_new, direct_keys))
        self._created_keys |= new_keys
        write_keys(new_keys)
        self._delete_keys(self._stale_keys - self._created_keys)

        replaced_keys = set(direct_keys) - new_keys
        cleared_keys = {key for key in self._earlier_keys if is_under(key, self._cleared_prefixes)}
        earlier_metadata = set(filter(is_metadata, cleared_keys))
        own_keys = self._staged_keys | self._deleted_keys
        if self._described_paths:
            # The ancestor's readers must not find the removed chunks beside the new ones.
            own_keys |= cleared_keys - earlier_metadata - replaced_keys
        apply_to_keys(self._save_backup, own_keys | replaced_keys | earlier_metadata)
        changed_keys = {key for key in own_keys if not self._is_backup_equal(self._staged, key)}
        removed_metadata = earlier_metadata - self._staged_keys
        keys = changed_keys | replaced_keys
        reused_keys = {key for key in keys & cleared_keys if not is_metadata(key)}
        if self._described_paths:
            # Placeholders hide the earlier values. A repeated write needs the earlier metadata.
            self._group_keys = reused_keys | {
                key for key in keys if is_under(key, self._described_paths) and not is_metadata(key)
            }
        elif reused_keys or (earlier_metadata and isinstance(self.target, FsspecStore)):
            self._signal_deferral.enter_context(defer_termination())
            # No reader must decode new chunks by earlier metadata, or find arrays of both writes.
            changed_keys |= self._remove_consolidated_metadata(self._staged_keys - cleared_keys)
            removed_metadata, changed_keys = earlier_metadata, changed_keys | earlier_metadata
            removal_order = sorted(removed_metadata, key=rank_key, reverse=True)
            apply_to_keys(lambda key: self._copy_key(None, key), removal_order)
        overwritten_keys: Set[str] = set()
        # These precede the metadata, after which an append could not be repeated.
        early_keys: Set[str] = set()
        # Other stores end with the process, or have their own transactions.
        if isinstance(self.target, FsspecStore):
            overwritten_keys = self._select_overwritten_keys(keys, self.overwritten_paths)
            overwritten_keys |= self._group_keys
            early_keys = self._select_overwritten_keys(keys, self.changed_static_paths)
        apply_to_keys(self._write_placeholder, overwritten_keys | early_keys)
        self._overwritten_keys = early_keys
        self._changed_keys |= replaced_keys
        write_keys(replaced_keys - overwritten_keys)
        self._publish_keys((changed_keys | removed_metadata) - overwritten_keys)
        self._overwritten_keys = overwritten_keys | early_keys
        write_keys(replaced_keys & overwritten_keys)
        self._publish_keys(changed_keys & overwritten_keys)

        unused_keys = cleared_keys - own_keys - replaced_keys - earlier_metadata
        self._created_keys, self._changed_keys, self._overwritten_keys = set(), set(), set()
        self._group_keys = set()
        # A later array of a removed one's name would adopt any chunks that a signal left.
        with self._signal_deferral:
            self._discard_chunks(unused_keys)
            self._invalidate_listings()

    def abort_changes(self) -> None:
        with self._signal_deferral:
            super().abort_changes()

    def _restore_key(self, key: str) -> None:
        if not self._is_backup_equal(self.target, key):
            self._copy_key(self._backups, key)

    def _undo_changes(self) -> None:
        """New metadata is removed first, and earlier metadata returns after its chunks."""
        self._invalidate_listings()
        apply_to_keys(self._write_placeholder, self._overwritten_keys)
        keys = sorted(self._changed_keys, key=rank_key, reverse=True)
        new_metadata = [key for key in keys if is_metadata(key) and not self._has_backup(key)]
        apply_to_keys(self._restore_key, new_metadata)
        remaining_keys = set(keys) - set(new_metadata)
        apply_to_keys(self._restore_key, sorted(remaining_keys - self._group_keys, key=rank_key))
        # The new metadata must not describe these.
        apply_to_keys(self._restore_key, remaining_keys & self._group_keys)
        # No metadata refers to them.
        with contextlib.suppress(Exception):
            self._delete_keys(self._created_keys - self._stale_keys)
            apply_to_keys(
                lambda key: sync(self.target.set(key, create_buffer(REWRITE_PLACEHOLDER))),
                self._created_keys & self._stale_keys,
            )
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
