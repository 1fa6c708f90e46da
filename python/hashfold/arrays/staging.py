"""Builds local outputs beside their destinations, so that a failed write changes nothing."""

import contextlib
import errno
import os
import shutil
import tempfile
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

STAGING_PREFIX = ".hashfold-"


def get_staging_prefix(path: Path) -> str:
    # The whole name must fit in a directory entry.
    return f"{STAGING_PREFIX}{path.name[:48]}-"


def create_staging_directory(path: Path) -> Path:
    """A hidden directory on the file system of `path`, if the permissions allow one."""
    candidates = [next(item for item in path.parents if item.exists()), path]
    if os.path.ismount(path):
        candidates.reverse()
    parent = next((item for item in candidates if item.is_dir() and os.access(item, os.W_OK)), None)
    return Path(tempfile.mkdtemp(prefix=get_staging_prefix(path), dir=parent))


def sync_file(path: Path) -> None:
    with path.open("rb") as stream:
        os.fsync(stream.fileno())


class Mover:
    """Replaces files and directories by renaming, and can undo that."""

    def __init__(self) -> None:
        # Each destination, with the backup of its earlier contents if it had any.
        self._changes: list[tuple[Path, Path | None]] = []

    def remove_path(self, path: Path, staging_directory: Path) -> None:
        if os.path.lexists(path):
            backup = staging_directory / f"earlier-{len(self._changes)}-{path.name[:48]}"
            self._changes.append((path, backup))
            shutil.move(path, backup)

    def replace_path(self, source: Path, path: Path, staging_directory: Path) -> None:
        """A file that replaces a file is never absent."""
        if source.is_file() and path.is_file():
            backup = staging_directory / f"earlier-{len(self._changes)}-{path.name[:48]}"
            try:
                os.link(path, backup)
            except OSError:
                shutil.copy2(path, backup)
            self._changes.append((path, backup))
        else:
            self.remove_path(path, staging_directory)
            self._changes.append((path, None))
        shutil.move(source, path)

    def undo_changes(self) -> None:
        while self._changes:
            path, backup = self._changes[-1]
            if backup is None and path.is_dir():
                shutil.rmtree(path)
            elif backup is None:
                path.unlink(missing_ok=True)
            elif os.path.lexists(backup):
                shutil.move(backup, path)
            self._changes.pop()


@contextlib.contextmanager
def stage_files(paths: Sequence[Path], keeps_contents: bool) -> Iterator[list[Path]]:
    """Yields a temporary path for each of `paths`. Those replace `paths` if the block succeeds."""
    paths = [path.resolve() for path in paths]
    staged_paths: dict[Path, Path] = {}
    mover = Mover()
    try:
        for path in dict.fromkeys(paths):
            if not path.parent.is_dir():
                raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), str(path.parent))
            if not os.access(path if path.exists() else path.parent, os.W_OK):
                raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), str(path))
            staged_paths[path] = create_staging_directory(path) / path.name
            if keeps_contents and path.exists():
                shutil.copyfile(path, staged_paths[path])
        yield [staged_paths[path] for path in paths]
        for path, staged_path in staged_paths.items():
            sync_file(staged_path)
            if path.exists():
                shutil.copymode(path, staged_path)
        for path, staged_path in staged_paths.items():
            mover.replace_path(staged_path, path, staged_path.parent)
    except BaseException:
        # If this fails too, the backups remain.
        mover.undo_changes()
        remove_parents(staged_paths.values())
        raise
    remove_parents(staged_paths.values())


def remove_parents(paths: Iterable[Path]) -> None:
    for path in paths:
        shutil.rmtree(path.parent, ignore_errors=True)
