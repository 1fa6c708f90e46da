"""Builds local outputs beside their destinations, so that a failed write changes nothing."""

import contextlib
import ctypes
import errno
import hashlib
import os
import shutil
import signal
import tempfile
import threading
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

STAGING_PREFIX = ".hashfold-"
TERMINATION_SIGNALS = (signal.SIGHUP, signal.SIGINT, signal.SIGTERM)
# Linux's values.
AT_FDCWD = -100
RENAME_EXCHANGE = 2


def get_staging_prefix(path: Path) -> str:
    # The whole name must fit in a directory entry.
    digest = hashlib.sha256(os.fsencode(path)).hexdigest()[:16]
    return f"{STAGING_PREFIX}{path.name[:48]}-{digest}-"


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


def copy_permissions(source: Path, destination: Path) -> None:
    """Copies the mode and, as far as this user may, the owner, the group and the ACLs."""
    status = source.stat()
    for ids in ((-1, status.st_gid), (status.st_uid, -1)):
        with contextlib.suppress(OSError):
            os.chown(destination, *ids)
    # Only Linux has `listxattr`.
    with contextlib.suppress(OSError, AttributeError):
        for name in os.listxattr(source):
            with contextlib.suppress(OSError):
                os.setxattr(destination, name, os.getxattr(source, name))
    shutil.copymode(source, destination)


def link_file(source: Path, destination: Path) -> None:
    """Copies the file if the file system has no hard links."""
    try:
        os.link(source, destination)
    except OSError:
        shutil.copy2(source, destination)


def exchange_paths(first: Path, second: Path) -> bool:
    """Swaps two directory entries atomically. Returns `False` if the system cannot, as on NFS."""
    rename = getattr(ctypes.CDLL(None), "renameat2", None)
    arguments = (AT_FDCWD, os.fsencode(first), AT_FDCWD, os.fsencode(second), RENAME_EXCHANGE)
    return rename is not None and rename(*arguments) == 0


@contextlib.contextmanager
def defer_termination() -> Iterator[None]:
    """Delivers `TERMINATION_SIGNALS` after the block. Only the main thread can set handlers."""
    received_signals: list[int] = []
    with contextlib.ExitStack() as stack:
        stack.callback(lambda: [*map(signal.raise_signal, received_signals)])
        if threading.current_thread() is threading.main_thread():
            for number in TERMINATION_SIGNALS:
                # `None` stands for a handler that Python could not restore.
                if (handler := signal.getsignal(number)) not in (None, signal.SIG_IGN):
                    stack.callback(signal.signal, number, handler)
                    signal.signal(number, lambda number, _: received_signals.append(number))
        yield


class Mover:
    """Replaces files and directories by renaming, and can undo that."""

    def __init__(self) -> None:
        # Each destination, with the backup of its earlier contents if it had any.
        self._changes: list[tuple[Path, Path | None]] = []
        self._exchanges: list[tuple[Path, Path]] = []

    def exchange_directory(self, source: Path, path: Path) -> bool:
        """Returns whether `source` has replaced the directory `path` in one step."""
        # An exchange would leave this process in the earlier directory, which is then deleted.
        is_movable = path.is_dir() and not path.is_symlink() and not path.samefile(os.curdir)
        is_exchanged = is_movable and exchange_paths(source, path)
        if is_exchanged:
            self._exchanges.append((source, path))
        return is_exchanged

    def remove_path(self, path: Path, staging_directory: Path) -> None:
        if os.path.lexists(path):
            backup = staging_directory / f"earlier-{len(self._changes)}-{path.name[:48]}"
            self._changes.append((path, backup))
            shutil.move(path, backup)

    def replace_path(self, source: Path, path: Path, staging_directory: Path) -> None:
        """A file that replaces a file is never absent."""
        if source.is_file() and path.is_file():
            backup = staging_directory / f"earlier-{len(self._changes)}-{path.name[:48]}"
            link_file(path, backup)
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
        while self._exchanges:
            if not exchange_paths(*self._exchanges[-1]):
                raise OSError(f"cannot restore {self._exchanges[-1][1]}")
            self._exchanges.pop()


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
                copy_permissions(path, staged_path)
        with defer_termination():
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
