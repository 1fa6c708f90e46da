"""Publishes a write to a Zarr store that only this process writes, such as a `MemoryStore`."""

import contextlib
import tempfile
from pathlib import Path

from zarr.abc.buffer import Buffer
from zarr.abc.store import Store

from hashfold.arrays.compat.zarr_event_loop import collect_aiterator, sync
from hashfold.arrays.output.process_locks import lock_name
from hashfold.arrays.output.staged_store import (
    StagedStore,
    hash_buffer,
    is_metadata,
    rank_key,
    read_value,
)


class StagedMemoryStore(StagedStore):
    def __init__(self, target: Store) -> None:
        super().__init__(target, Path(tempfile.mkdtemp(prefix="hashfold-")))
        self._backups: dict[str, Buffer | None] = {}

    def _acquire_lock(self) -> contextlib.AbstractContextManager[None]:
        return lock_name(str(self.target))

    def _replace_value(self, key: str, value: Buffer | None) -> None:
        if hash_buffer(read_value(self.target, key)) != hash_buffer(value):
            sync(self.target.delete(key) if value is None else self.target.set(key, value))

    def commit_changes(self) -> None:
        cleared_keys = {
            key
            for prefix in self._cleared_prefixes
            for key in collect_aiterator(self.target.list_prefix(f"{prefix}/".lstrip("/")))
        }
        keys = sorted(self._staged_keys | self._deleted_keys | cleared_keys, key=rank_key)
        self._backups = {key: read_value(self.target, key) for key in keys}
        # No other thread must decode new chunks by the earlier metadata.
        for key in filter(is_metadata, reversed(keys)):
            if key in cleared_keys and self.target.supports_deletes:
                self._replace_value(key, None)
        for key in keys:
            self._replace_value(key, read_value(self, key))
        self._backups.clear()

    def _undo_changes(self) -> None:
        for key, value in self._backups.items():
            self._replace_value(key, value)
