"""The staged store of a local directory."""

import contextlib
import functools
import hashlib
import json
import os
import uuid
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import zarr
from zarr.abc.buffer import Buffer
from zarr.abc.store import Store
from zarr.errors import NodeTypeValidationError
from zarr.storage import LocalStore, MemoryStore

from hashfold import _native
from hashfold.arrays.output.staged_store import (
    METADATA_NAMES,
    StagedStore,
    create_buffer,
    format_encoding,
    is_metadata,
    list_prefixes,
    rank_key,
)
from hashfold.arrays.output.staging import Identity, lock_output, read_file_identity
from hashfold.errors import ConcurrentWriteError, HashfoldError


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
        staged_path, guard = _native.create_staging_directory(self._root)
        # `None` in a copy.
        self._guard: _native.Guard | None = guard
        self._retired_entries: _native.Guard | None = None
        super().__init__(self._open_target(), staged_path.parent)
        (self._directory / "records").mkdir()
        self._is_exported = False
        # By key, from before the last checks.
        self._identities: dict[str, Identity] = {}

    def __str__(self) -> str:
        return str(self._root)

    def __getstate__(self) -> dict[str, Any]:
        self._is_exported = True
        local_names = ["_guard", "_retired_entries", "_target_lock"]
        return (
            self.__dict__ | dict.fromkeys(local_names) | {"_staged_keys": set(), "_identities": {}}
        )

    def _open_target(self) -> Store:
        # Opening a `LocalStore` would create its directory.
        return LocalStore(self._root) if self._root.exists() else MemoryStore()

    @contextlib.contextmanager
    def _acquire_lock(self) -> Iterator[None]:
        with lock_output(self._root):
            self.target = self._open_target()
            self.check_encodings()
            yield

    def _read_encoding(self, path: str) -> str | None:
        documents = []
        for name in ("zarr.json", ".zarray", ".zattrs"):
            with contextlib.suppress(FileNotFoundError, NotADirectoryError):
                documents.append((name, (self._root / path / name).read_bytes()))
        return None if self._is_hidden(path) else parse_encoding(*documents)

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
        if not (self._directory / "records").exists():
            raise HashfoldError(
                f"the staging directory {self._directory} is absent: its write has ended, or this "
                "Dask worker does not share the client's file system"
            )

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

    def commit_changes(self) -> None:
        source = self._staged.root
        keys = list_keys(source)
        for key in self._staged_keys - keys:
            raise HashfoldError(f"{self._staged.root / key} was deleted during the write")
        replaced_keys = self._list_replaced_keys()
        for parent in {(source / key).parent for key in replaced_keys}:
            parent.mkdir(parents=True, exist_ok=True)
        metadata_keys = list_metadata_keys(list_ancestors(keys | replaced_keys))
        metadata_keys = {key for key in metadata_keys if os.path.exists(self._root / key)}
        checked_keys = keys | self._deleted_keys | list_metadata_keys(self.encodings)
        self._retired_entries = _native.commit_outputs(
            [(source, self._root)],
            [source / key for key in replaced_keys],
            [self._root / key for key in sorted(metadata_keys, key=rank_key, reverse=True)],
            {
                self._root / key: item
                for key, item in self._identities.items()
                if key in checked_keys
            },
        )
        self.target = self._open_target()

    def _undo_changes(self) -> None:
        """A commit that fails changes nothing."""

    def remove_directory(self) -> None:
        for guard in filter(None, [self._retired_entries, self._guard]):
            guard.close()

    def _check_writable(self) -> None:
        super()._check_writable()
        # Zarr would create the directory again.
        if self._is_exported:
            self._check_directory()

    async def get(self, key: str, prototype: Any, byte_range: Any = None) -> Buffer | None:
        value = await super().get(key, prototype, byte_range)
        if self._guard is None and key in self._read_hashes:
            self._check_directory()
            self._write_record(key, "read", self._read_hashes[key])
        return value

    async def delete(self, key: str) -> None:
        await super().delete(key)
        if self._guard is None:
            self._write_record(key, "deleted")
