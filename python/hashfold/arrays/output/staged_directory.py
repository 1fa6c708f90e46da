"""The staged store of a local directory."""

import contextlib
import fcntl
import json
import os
import re
import shutil
from collections.abc import Iterable, Iterator
from pathlib import Path

from zarr.storage import LocalStore, MemoryStore

from hashfold.arrays.output.staged_store import (
    StagedStore,
    is_under,
    rank_key,
    read_bytes,
    read_value,
)
from hashfold.arrays.output.staging import (
    Mover,
    copy_permissions,
    create_staging_directory,
    defer_termination,
    get_staging_prefix,
    lock_output,
)
from hashfold.arrays.output.transactions import (
    finish_abandoned_transactions,
    replace_files,
)
from hashfold.errors import HashfoldError


@contextlib.contextmanager
def lock_directory(path: Path, operation: int) -> Iterator[None]:
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(descriptor, operation)
        yield
    finally:
        os.close(descriptor)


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

    def commit_changes(self) -> None:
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
