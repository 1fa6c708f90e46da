"""The staged store of a bucket, or of any other store without a rename."""

import contextlib
import hashlib
import json
import math
import re
import tempfile
from collections.abc import Collection, Iterable, Iterator, Set
from pathlib import Path
from typing import Any

import zarr
from zarr.abc.store import Store
from zarr.core.buffer import Buffer
from zarr.core.sync import collect_aiterator, sync
from zarr.storage import FsspecStore, LocalStore

from hashfold.arrays.file_systems import wait_for_interrupted_writes
from hashfold.arrays.output.staged_store import (
    KeyWriter,
    StagedStore,
    apply_to_keys,
    create_buffer,
    is_manifest,
    is_metadata,
    is_under,
    list_prefixes,
    rank_key,
    read_bytes,
    read_value,
)
from hashfold.arrays.output.staging import (
    defer_termination,
    lock_output,
)
from hashfold.arrays.output.zarr_merging import (
    ConcurrentWriteError,
    has_consolidated_metadata,
)

CHUNK_KEY_PATTERN = re.compile(r".+/(c|\d+)([./]\d+)*")
# The placeholder under a replaced array's keys. Its length is prime, unlike most raw chunks'.
REWRITE_PLACEHOLDER = b"<hashfold: this array was rewritten; open the store again>".ljust(107)


def create_other_separator_pattern(array: Any) -> str | None:
    """Matches the chunk keys of `array`'s encoding with the other separator, if it uses one."""
    key = array.metadata.encode_chunk_key((0,) * array.ndim)
    if len(key) == 1:
        return None
    start = "c" if key.startswith("c") else r"\d+"
    return start + (r"(\.\d+)+" if "/" in key else r"(/\d+)+")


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
