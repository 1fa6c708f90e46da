"""Replaces several local files in one atomic step, as any reader of their paths sees it.

A transaction's directory has the entries `old/I` and `new/I` for the path with index `I`, and a
symbolic link `current` to `old`. Each path is first replaced by a link to `current/I`, which
changes no contents. One rename then points `current` to `new`, and the links are replaced by their
files again. A link without a target stands for an absent file.

Other files are not touched, so they keep their timestamps and their concurrent writers.
"""

import contextlib
import errno
import json
import os
import shutil
import tempfile
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Self

# A killed writer's directory holds data, so its name must not be that of a staging directory.
TRANSACTION_PREFIX = "hashfold-commit-"
# The file system has no symbolic links, or the paths are on several file systems.
UNSUPPORTED_ERRNOS = (errno.EACCES, errno.ENOSYS, errno.EOPNOTSUPP, errno.EPERM, errno.EXDEV)


def link_file(source: Path, destination: Path) -> None:
    """Copies the file if the file system has no hard links."""
    try:
        os.link(source, destination, follow_symlinks=False)
    except OSError:
        shutil.copy2(source, destination, follow_symlinks=False)


def rename_file(source: Path, destination: Path) -> None:
    os.replace(source, destination)


def find_transaction(path: Path) -> Path | None:
    """The directory of the transaction to which `path` is a link."""
    with contextlib.suppress(OSError):
        directory = path.readlink().parent.parent
        if directory.name.startswith(TRANSACTION_PREFIX):
            return Path(os.path.realpath(path.parent / directory))
    return None


def resolve_parents(paths: Collection[Path]) -> list[Path]:
    parents = {parent: parent.resolve() for parent in {path.parent for path in paths}}
    return [parents[path.parent] / path.name for path in paths]


class Transaction:
    def __init__(self, directory: Path, paths: list[Path]) -> None:
        self._directory, self._paths = directory, paths

    @classmethod
    def load_directory(cls, directory: Path) -> Self:
        names = json.loads((directory / "paths.json").read_bytes())
        return cls(directory, [Path(os.path.normpath(directory / name)) for name in names])

    @classmethod
    def create_directory(cls, parent: Path, paths: Collection[Path]) -> Self:
        directory = tempfile.mkdtemp(prefix=TRANSACTION_PREFIX, dir=parent)
        return cls(Path(directory).resolve(), resolve_parents(paths))

    def has_any_path(self, paths: Collection[Path]) -> bool:
        return not set(self._paths).isdisjoint(resolve_parents(paths))

    def _get_link_target(self, index: int) -> str:
        return os.path.relpath(self._directory / f"current/{index}", self._paths[index].parent)

    def _is_linked(self, index: int) -> bool:
        path = self._paths[index]
        return path.is_symlink() and os.readlink(path) == self._get_link_target(index)

    def _clear_temporary_path(self) -> Path:
        path = self._directory / "temporary"
        path.unlink(missing_ok=True)
        return path

    def prepare_versions(self, sources: Collection[Path | None]) -> None:
        """`sources` are the new files in the order of the paths, with `None` for a deletion."""
        directory = self._directory
        # Every reader of the paths must be able to follow the links.
        directory.chmod(directory.parent.stat().st_mode | 0o711)
        names = [os.path.relpath(path, directory) for path in self._paths]
        (directory / "paths.json").write_text(json.dumps(names))
        for version in ("old", "new"):
            (directory / version).mkdir()
            shutil.copymode(directory, directory / version)
            (directory / f"{version}.link").symlink_to(version)
        (directory / "current").symlink_to("old")
        for index, (path, source) in enumerate(zip(self._paths, sources, strict=True)):
            if path.is_symlink():
                (directory / f"old/{index}").symlink_to(path.resolve())
            elif path.exists():
                link_file(path, directory / f"old/{index}")
            if source is not None:
                link_file(source, directory / f"new/{index}")

    def switch_version(self, version: str) -> None:
        """Makes all paths read as `version`, which is "old" or "new", at once."""
        if os.readlink(self._directory / "current") == version:
            return
        for index, path in enumerate(self._paths):
            if not self._is_linked(index):
                link = self._clear_temporary_path()
                link.symlink_to(self._get_link_target(index))
                rename_file(link, path)
        rename_file(self._directory / f"{version}.link", self._directory / "current")

    def remove_links(self) -> None:
        """Changes no path's contents."""
        for index, path in enumerate(self._paths):
            if self._is_linked(index):
                source = self._directory / f"current/{index}"
                if os.path.lexists(source):
                    # `source` stays, since a reader may be following the link.
                    link_file(source, self._clear_temporary_path())
                    rename_file(self._directory / "temporary", path)
                else:
                    path.unlink()

    def remove_directory(self) -> None:
        shutil.rmtree(self._directory, ignore_errors=True)

    def undo_changes(self) -> None:
        if (self._directory / "current").is_symlink():
            self.switch_version("old")
            self.remove_links()
        self.remove_directory()

    def take_over(self) -> None:
        """Finishes another writer's transaction. If that writer still runs, it cannot switch."""
        for version in ("old", "new"):
            (self._directory / f"{version}.link").unlink(missing_ok=True)
        self.remove_links()
        self.remove_directory()


def finish_abandoned_transactions(parent: Path, paths: Collection[Path]) -> None:
    """Those in `parent` or behind a link that have one of `paths`."""
    directories = {*parent.glob(f"{TRANSACTION_PREFIX}*"), *map(find_transaction, paths)}
    for directory in filter(None, directories):
        try:
            transaction = Transaction.load_directory(directory.resolve())
        except (OSError, ValueError):
            # No path is a link before the list is complete.
            continue
        if transaction.has_any_path(paths):
            transaction.take_over()


def replace_files(parent: Path, sources: Mapping[Path, Path | None]) -> bool:
    """Gives each path its source's contents, or deletes it. The transaction is in `parent`.

    Returns `False`, with nothing changed, if the file system does not allow a transaction.
    """
    transaction = None
    try:
        transaction = Transaction.create_directory(parent, sources)
        transaction.prepare_versions(sources.values())
        transaction.switch_version("new")
        transaction.remove_links()
    except BaseException as error:
        if transaction is not None:
            transaction.undo_changes()
        if isinstance(error, OSError) and error.errno in UNSUPPORTED_ERRNOS:
            return False
        raise
    transaction.remove_directory()
    return True
