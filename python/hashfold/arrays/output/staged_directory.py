"""The staged store of a local directory."""

import contextlib
import functools
import hashlib
import json
import os
import uuid
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

import zarr
from zarr.abc.buffer import Buffer
from zarr.abc.store import Store
from zarr.errors import NodeTypeValidationError
from zarr.storage import LocalStore, MemoryStore

from hashfold import _native
from hashfold.arrays.output.deferred_targets import DeferredTargets
from hashfold.arrays.output.deferred_writes import (
    CommitTask,
    EarlierOutput,
    check_replaced_paths,
    create_missing_directory_error,
    defer_commit,
    lock_staging_directory,
    record_commit_attempt,
    record_replaced_paths,
    wait_for_submitted_writes,
)
from hashfold.arrays.output.group_commit import StoreChanges, commit_in_group, commit_store_changes
from hashfold.arrays.output.postcondition import check_staged_store
from hashfold.arrays.output.process_locks import lock_name
from hashfold.arrays.output.retained_outputs import remove_obsolete_backups
from hashfold.arrays.output.shared_chunks import Region, SharedChunk, find_region, record_commit
from hashfold.arrays.output.staged_store import (
    METADATA_NAMES,
    StagedStore,
    create_buffer,
    format_encoding,
    hash_buffer,
    is_metadata,
    is_under,
    list_prefixes,
    read_value,
)
from hashfold.arrays.output.staging import (
    Identity,
    list_file_statuses,
    lock_output,
    read_file_identity,
    remove_staging_directory,
)
from hashfold.errors import ConcurrentWriteError, HashfoldError, InvalidInputError


def list_keys(directory: Path) -> set[str]:
    start = len(f"{directory}/")
    return {f"{parent}/{name}"[start:] for parent, _, names in os.walk(directory) for name in names}


def list_metadata_keys(paths: Iterable[str]) -> set[str]:
    return {f"{path}/{name}".lstrip("/") for path in paths for name in METADATA_NAMES}


def list_ancestors(keys: Iterable[str]) -> set[str]:
    parents = {key.rpartition("/")[0] for key in keys}
    return {prefix for parent in parents for prefix in list_prefixes(parent)}


@functools.lru_cache(256)
def parse_encoding(*documents: tuple[str, bytes]) -> str | None:
    """`documents` are the names and contents of a node's metadata files."""
    store = MemoryStore({name: create_buffer(contents) for name, contents in documents})
    try:
        return format_encoding(zarr.open_array(store, mode="r"))
    except (FileNotFoundError, NodeTypeValidationError):
        return None


class StagedDirectory(StagedStore):
    """A pickled copy, as in a Dask worker, stages in the same directory.

    It also leaves a *record* there of each chunk that it reads from the target or deletes.
    """

    def __init__(self, root: Path) -> None:
        self._root = _native.resolve_output(root)
        wait_for_submitted_writes(self._root)
        staged_path, guard = _native.create_staging_directory(self._root)
        # `None` in a copy.
        self._guard: _native.Guard | None = guard
        self._retired_entries: _native.Guard | None = None
        super().__init__(self._open_target(), staged_path.parent)
        (self._directory / "records").mkdir()
        self._is_exported = self._is_deferred = False
        # While a template is published: what it replaced, and its staged, deleted and cleared keys.
        self._template: tuple[EarlierOutput, set[str], set[str], set[str]] | None = None
        self._has_template = False
        self._keep_template: Callable[[], None] | None = None
        # By the path of the array.
        self.regions: dict[str, Region] = {}
        # Those of `regions` whose values are Dask arrays.
        self.dask_paths: set[str] = set()
        self._targets: DeferredTargets | None = None
        # Of a withdrawn template's shared chunks, by key. The directory `base` has those chunks.
        self._shared_regions: dict[str, Region] = {}
        # By key, from before the last checks.
        self._identities: dict[str, Identity] = {}

    def __str__(self) -> str:
        return str(self._root)

    def __getstate__(self) -> dict[str, Any]:
        self._is_exported = True
        local_names = ["_guard", "_keep_template", "_retired_entries", "_target_lock", "_template"]
        return (
            self.__dict__ | dict.fromkeys(local_names) | {"_staged_keys": set(), "_identities": {}}
        )

    def _open_target(self) -> Store:
        # Opening a `LocalStore` would create its directory.
        return LocalStore(self._root) if self._root.exists() else MemoryStore()

    @contextlib.contextmanager
    def _acquire_lock(self) -> Iterator[None]:
        with lock_output(self._root):
            self._reopen_target()
            yield

    def _reopen_target(self) -> None:
        self.target = self._open_target()
        self.check_encodings()

    def _read_encoding(self, path: str) -> str | None:
        documents = []
        for name in ("zarr.json", ".zarray", ".zattrs"):
            with contextlib.suppress(FileNotFoundError, NotADirectoryError):
                documents.append((name, (self._root / path / name).read_bytes()))
        return None if self._is_hidden(path) else parse_encoding(*documents)

    def record_encodings(self) -> None:
        self.encodings = {path: self._read_encoding(path) for path in self.encodings}

    def check_encodings(self) -> None:
        """Another writer may have replaced an array by one that decodes these chunks wrongly."""
        for path, expected in self.encodings.items():
            if expected is not None and self._read_encoding(path) != expected:
                raise ConcurrentWriteError(
                    f"another writer removed {self}/{path} or changed its encoding during this "
                    "write; repeat the write"
                )

    def record_identities(self) -> None:
        keys = self._staged_keys | self._deleted_keys
        # The metadata of any ancestor may yet be consolidated.
        keys |= list_metadata_keys(list_ancestors(keys) | self.encodings.keys())
        kept_keys = (key for key in keys if not self.is_cleared(key))
        self._identities = {key: read_file_identity(self._root / key) for key in kept_keys}

    def _check_directory(self) -> None:
        has_template = (self._directory / "template").exists()
        if not (self._directory / "records").exists() or has_template != self._has_template:
            raise create_missing_directory_error(self._directory)

    def _get_record_path(self, key: str, kind: str) -> Path:
        return self._directory / f"records/{hashlib.sha256(key.encode()).hexdigest()}.{kind}"

    def _write_record(self, key: str, kind: str, hash: bytes | None = None) -> None:
        if not (path := self._get_record_path(key, kind)).exists():
            temporary_path = path.with_name(uuid.uuid4().hex)
            temporary_path.write_text(json.dumps([key, hash and hash.hex()]))
            temporary_path.replace(path)

    def _read_records(self, kind: str) -> dict[str, bytes | None]:
        paths = self._directory.glob(f"records/*.{kind}")
        records = (json.loads(path.read_bytes()) for path in paths)
        return {key: hash and bytes.fromhex(hash) for key, hash in records}

    def load_worker_changes(self) -> None:
        """Call it after all of Dask's tasks have ended."""
        if not self._is_exported:
            return
        keys, deleted_keys = list_keys(self._staged.root), self._read_records("deleted").keys()
        # Zarr's temporary files, from a worker that was killed.
        for key in [key for key in keys if key.endswith(".partial")]:
            (self._staged.root / key).unlink()
            keys.remove(key)
        self._staged_keys = (self._staged_keys - deleted_keys) | keys
        self._deleted_keys = (self._deleted_keys | deleted_keys) - keys
        self._read_hashes = self._read_records("read") | self._read_hashes

    def _select_store(self, key: str) -> Store | None:
        if self._guard is None:
            if (self._staged.root / key).is_file():
                return self._staged
            if self._get_record_path(key, "deleted").exists():
                return None
        return super()._select_store(key)

    def _list_replaced_keys(self) -> set[str]:
        """The keys and prefixes of which nothing earlier stays. One rename moves a new array."""
        if not self._root.exists() or "" in self._cleared_prefixes:
            return {""}
        nodes = {key.rpartition("/")[0] for key in self._staged_keys if is_metadata(key)}
        new_nodes = {path for path in nodes if not os.path.lexists(self._root / path)}
        removed_keys = self._cleared_prefixes | self._deleted_keys
        return new_nodes | {key for key in removed_keys if os.path.lexists(self._root / key)}

    def _describe_changes(self, source: Path) -> StoreChanges:
        keys = list_keys(source)
        for key in self._staged_keys - keys:
            raise HashfoldError(f"{self._staged.root / key} was deleted during the write")
        replaced_keys = self._list_replaced_keys()
        for parent in {(source / key).parent for key in replaced_keys}:
            parent.mkdir(parents=True, exist_ok=True)
        record_commit(self._root, source, keys | self._deleted_keys, self.regions)
        metadata_keys = list_metadata_keys(list_ancestors(keys | replaced_keys))
        metadata_keys = {key for key in metadata_keys if os.path.exists(self._root / key)}
        checked_keys = keys | self._deleted_keys | list_metadata_keys(self.encodings)
        identities = {key: self._identities[key] for key in checked_keys & self._identities.keys()}
        return StoreChanges(source, replaced_keys, metadata_keys, identities)

    def _commit_directory(self, source: Path) -> _native.Guard:
        return commit_store_changes(self._root, self._describe_changes(source))

    def commit_changes(self) -> None:
        self._retired_entries = self._commit_directory(self._staged.root)
        self.target = self._open_target()

    def _undo_changes(self) -> None:
        """A commit that fails changes nothing."""

    def remove_directory(self) -> None:
        if self._retired_entries is not None:
            self._retired_entries.close()
        remove_staging_directory(self._staged.root, self._guard)

    def finish_commit(self) -> None:
        self.remove_directory()
        remove_obsolete_backups([self._root])

    def publish_template(self, is_region: bool) -> None:
        """Commits the changes so far, and keeps them in case that `_begin_writes` withdraws them.

        Other regions may be written meanwhile. They rely on the metadata of this one, so it stays.
        """
        keys = (replaced_keys := self._list_replaced_keys()) | self._staged_keys
        paths = [
            self._root / key
            for key in keys
            if not any(prefix in keys for prefix in list_prefixes(key) if prefix != key)
            if not (is_region and is_metadata(key))
        ]
        # A region's template has only the values that the call asks for.
        replaces_values = not is_region and not all(
            is_metadata(name) for path in paths for name, _ in list_file_statuses(str(path))
        )
        # An append may replace only the shapes, and then extends the earlier values by fill values.
        unwritten_names = set() if is_region else self.dask_paths
        appended_regions = [
            self.regions[path]
            for path in unwritten_names - self.overwritten_paths
            if not is_under(path, replaced_keys)
        ]
        has_values = replaces_values or bool(appended_regions)
        earlier = EarlierOutput(self._root, paths, unwritten_names, has_values)
        source = self._staged.root
        copy, guard = _native.create_staging_directory(self._root)
        with contextlib.closing(guard):
            _native.link_tree(source, copy)
            with earlier.retain_copy(copy, appended_regions=appended_regions):
                self._commit_directory(copy).close()
        for key in [key for key in self._staged_keys if is_region and is_metadata(key)]:
            (source / key).unlink()
            self._staged_keys.remove(key)
        source.rename(self._directory / "template")
        source.mkdir()
        for key in self._list_updated_chunks() if is_region else ():
            if region := find_region(self.regions, key):
                earlier.shared_chunks[key] = SharedChunk(self._root / key, region)
        paths = [*{*paths} - {self._root / key for key in earlier.shared_chunks}]
        earlier.record_template(paths if is_region else [self._root])
        self._keep_template = earlier.register_template()
        self._template = earlier, self._staged_keys, self._deleted_keys, self._cleared_prefixes
        self._staged_keys, self._deleted_keys, self._cleared_prefixes = set(), set(), set()
        self._has_template, self.target = True, self._open_target()
        self.record_encodings()
        regions = {path: self.regions[path] for path in self.dask_paths}
        self._targets = DeferredTargets(self._root, self._directory, regions)
        self._targets.record_template(self.target, lambda path: is_under(path, replaced_keys))

    def _begin_writes(self) -> None:
        with lock_name(str(self._directory)):
            self._withdraw_template()

    def _withdraw_template(self) -> None:
        if self._template is None:
            return
        (earlier, *changes), self._template = self._template, None
        with self._acquire_lock():
            if earlier.withdraw_template():
                (self._directory / "template").replace(self._staged.root)
                self._staged_keys, self._deleted_keys, self._cleared_prefixes = changes
                self._has_template, self.target = False, self._open_target()
                self.record_encodings()
                for key, chunk in earlier.shared_chunks.items():
                    self._shared_regions[key] = chunk.region
                    if (self._root / key).exists():
                        (base := self._directory / "base" / key).parent.mkdir(
                            parents=True, exist_ok=True
                        )
                        _native.link_tree(self._root / key, base)
                # Other writers' changes of the metadata and of shared chunks are merged.
                keys = {
                    key
                    for key in self._staged_keys | self._deleted_keys
                    if not is_metadata(key) and not is_under(key, self._cleared_prefixes)
                    if key not in self._shared_regions
                }
                paths = [self._root / key for key in keys | self._cleared_prefixes]
                record_replaced_paths(self._directory, paths)

    def _merge_shared_chunks(self) -> None:
        """`check_updated_chunks` then rejects those in which this write's region has changed."""
        base = self._directory / "base"
        for key, region in self._shared_regions.items():
            hash = hash_buffer(read_value(self.target, key))
            if hash != self._read_hashes[key] and region.merge_chunk(
                key, base, self._staged.root, self._root
            ):
                self._read_hashes[key] = hash
                self._staged_keys.add(key)
                self._deleted_keys.discard(key)

    def _check_targets(self) -> None:
        assert self._targets is not None
        keys = self._staged_keys | self._deleted_keys
        chunk_keys = (
            key for key in keys if is_under(key, self.dask_paths) and not is_metadata(key)
        )
        # It comes first, because a replaced array's chunks may have another encoding.
        self._targets.check_arrays(self, self._has_template)
        self._targets.check_chunks(
            self._staged.root, (key for key in chunk_keys if not self.is_cleared(key))
        )
        try:
            check_staged_store(self)
        except InvalidInputError as error:
            raise ConcurrentWriteError(f"after another write, {error}") from None

    def _prepare_deferred_changes(self) -> StoreChanges:
        self._reopen_target()
        self.record_identities()
        listed_paths, identities = check_replaced_paths(self._directory)
        self.merge_metadata()
        self.check_fixed_arrays()
        self._merge_shared_chunks()
        self.check_updated_chunks()
        self._check_targets()
        changes = self._describe_changes(self._staged.root)
        listed = {str(path.relative_to(self._root)): item for path, item in identities.items()}
        return changes._replace(
            identities={**changes.identities, **listed}, listed_paths=listed_paths
        )

    def _commit_deferred_writes(self) -> None:
        with lock_staging_directory(self._directory, is_commit=True):
            self._commit_staged_writes()

    def _commit_staged_writes(self) -> None:
        self._check_directory()
        self.load_worker_changes()
        stores_only_chunks = not (
            self._deleted_keys or self._cleared_prefixes or any(map(is_metadata, self._staged_keys))
        )
        chunk_keys = self._staged_keys if stores_only_chunks else None
        with record_commit_attempt(self._directory):
            commit_in_group(self._root, self._prepare_deferred_changes, chunk_keys)
        self.finish_commit()

    def defer_commit(self, writes: Any, is_region: bool) -> Any:
        """After `publish_template`. Returns a `Delayed` that runs `writes` and commits them."""
        self._is_deferred = True
        task = CommitTask(self._commit_deferred_writes, self._directory, self._guard)
        assert self._keep_template is not None
        output = None if is_region else self._root
        return defer_commit(writes, self._begin_writes, self._keep_template, task, output)

    def _check_writable(self) -> None:
        super()._check_writable()
        # Zarr would create the directory again.
        if self._is_exported or self._is_deferred:
            self._check_directory()

    def _exclude_commit(self, key: str) -> contextlib.AbstractContextManager[None]:
        # Only the commit itself changes the metadata of a deferred write.
        if not self._is_deferred or is_metadata(key):
            return contextlib.nullcontext()
        return lock_staging_directory(self._directory, is_commit=False)

    async def get(self, key: str, prototype: Any, byte_range: Any = None) -> Buffer | None:
        value = await super().get(key, prototype, byte_range)
        if self._guard is None and key in self._read_hashes:
            self._check_directory()
            self._write_record(key, "read", self._read_hashes[key])
        return value

    async def set(self, key: str, value: Buffer) -> None:
        with self._exclude_commit(key):
            await super().set(key, value)

    async def delete(self, key: str) -> None:
        with self._exclude_commit(key):
            await super().delete(key)
            if self._guard is None:
                self._write_record(key, "deleted")
