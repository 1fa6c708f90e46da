"""Builds local outputs beside their destinations, so that a failed write changes nothing."""

import contextlib
import ctypes
import errno
import fcntl
import hashlib
import os
import shutil
import signal
import tempfile
import threading
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import BinaryIO

from hashfold.arrays.output.transactions import (
    finish_abandoned_transactions,
    link_file,
    replace_files,
)
from hashfold.errors import HashfoldError

STAGING_PREFIX = ".hashfold-"
TERMINATION_SIGNALS = (signal.SIGHUP, signal.SIGINT, signal.SIGTERM)
# Each lock takes two file descriptors.
MAX_LOCKED_FILE_COUNT = 64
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


def remove_lock_file(path: Path) -> None:
    with contextlib.suppress(OSError):
        path.unlink()


@contextlib.contextmanager
def lock_output(path: Path) -> Iterator[None]:
    """Holds a lock file beside `path`, if the permissions and the file system allow one."""
    lock_path = path.with_name(f"{get_staging_prefix(path)}lock")
    stream: BinaryIO
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError):
            while True:
                # NFS locks only a writable file, and another user's is not.
                try:
                    stream = stack.enter_context(lock_path.open("ab"))
                except PermissionError:
                    stream = stack.enter_context(lock_path.open("rb"))
                # Without locks, the file is only created and deleted.
                with contextlib.suppress(OSError):
                    fcntl.flock(stream, fcntl.LOCK_EX)
                # The previous holder has deleted the file that it locked.
                with contextlib.suppress(FileNotFoundError):
                    if os.path.samestat(os.fstat(stream.fileno()), lock_path.stat()):
                        break
                stream.close()
            stack.callback(remove_lock_file, lock_path)
        yield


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


@contextlib.contextmanager
def unwind_before_termination() -> Iterator[None]:
    """A termination signal without a handler raises `SystemExit`, and is delivered after the block.

    A second signal of the same number has its default action.
    """
    received_signals: list[int] = []

    def raise_system_exit(number: int, _: object) -> None:
        signal.signal(number, signal.SIG_DFL)
        received_signals.append(number)
        raise SystemExit(128 + number)

    with contextlib.ExitStack() as stack:
        stack.callback(lambda: [*map(signal.raise_signal, received_signals)])
        if threading.current_thread() is threading.main_thread():
            for number in TERMINATION_SIGNALS:
                if signal.getsignal(number) == signal.SIG_DFL:
                    stack.callback(signal.signal, number, signal.SIG_DFL)
                    signal.signal(number, raise_system_exit)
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


def read_file_identity(path: Path) -> tuple[int, int, int] | None:
    try:
        status = path.stat()
    except FileNotFoundError:
        return None
    return status.st_ino, status.st_size, status.st_mtime_ns


def is_open_empty_file(path: Path) -> bool:
    """Whether `path` is empty, has one link, and is open for writing here, but not by HDF5."""
    with contextlib.suppress(OSError), path.open("rb") as stream:
        status = os.fstat(stream.fileno())
        # A reader or a writer of earlier contents need not hold a lock.
        if status.st_size > 0 or status.st_nlink > 1:
            return False
        for descriptor in map(int, os.listdir("/dev/fd")):
            with contextlib.suppress(OSError):
                access_mode = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE
                if access_mode != os.O_RDONLY and os.path.samestat(os.fstat(descriptor), status):
                    fcntl.flock(stream, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    return True
    return False


@contextlib.contextmanager
def keep_inode(path: Path) -> Iterator[None]:
    """After the block has replaced `path`, its earlier inode gets the new contents and the name.

    So an open `NamedTemporaryFile` has the output, and `path` never names a partial file.
    """
    link = create_staging_directory(path) / path.name
    try:
        with contextlib.suppress(OSError):
            os.link(path, link)
        yield
        if link.exists():
            with defer_termination():
                shutil.copyfile(path, link)
                sync_file(link)
                link.replace(path)
    finally:
        remove_parents([link])


@contextlib.contextmanager
def exclude_writers(path: Path, keeps_contents: bool) -> Iterator[None]:
    """Waits for this package's writers. HDF5's are refused, or refuse this one, by their lock."""
    with lock_output(path), contextlib.ExitStack() as stack:
        if is_open_empty_file(path):
            stack.enter_context(keep_inode(path))
        if keeps_contents and path.exists():
            try:
                fcntl.flock(stack.enter_context(path.open("rb")), fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                raise BlockingIOError(errno.EAGAIN, "it is open for writing", str(path)) from None
            except OSError:
                # The file system has no locks.
                pass
        yield


@contextlib.contextmanager
def stage_files(paths: Sequence[Path], keeps_contents: bool) -> Iterator[list[Path]]:
    """Yields a temporary path for each of `paths`. Those replace `paths` if the block succeeds."""
    if paths:
        finish_abandoned_transactions(paths[0].parent, paths)
    paths = [path.resolve() for path in paths]
    with contextlib.ExitStack() as stack:
        for path in sorted(set(paths))[:MAX_LOCKED_FILE_COUNT]:
            stack.enter_context(exclude_writers(path, keeps_contents))
        yield stack.enter_context(stage_locked_files(paths, keeps_contents))


@contextlib.contextmanager
def stage_locked_files(paths: Sequence[Path], keeps_contents: bool) -> Iterator[list[Path]]:
    identities = {path: read_file_identity(path) for path in paths if keeps_contents}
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
        for path, identity in identities.items():
            if read_file_identity(path) != identity:
                raise HashfoldError(f"another writer changed {path} during this write; repeat it")
        with defer_termination():
            if len(staged_paths) < 2 or not replace_files(paths[0].parent, staged_paths):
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
