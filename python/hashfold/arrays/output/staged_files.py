"""Builds local NetCDF files beside their destinations, so that a failed write changes nothing."""

import contextlib
import errno
import fcntl
import os
import shutil
from collections.abc import Hashable, Iterator, Mapping, Sequence
from pathlib import Path

from hashfold import _native
from hashfold.arrays.output.open_files import keep_inode, must_keep_inode
from hashfold.arrays.output.staging import Identity, lock_output, read_file_identity

# Each lock takes two file descriptors.
MAX_LOCKED_FILE_COUNT = 64


def describe_inheritance(directory: Path) -> Hashable:
    """Equal for directories whose new files get the same group, mode and ACL."""
    status, attributes = directory.stat(), None
    try:
        names = (name for name in os.listxattr(directory) if not name.startswith("user."))
        attributes = frozenset((name, os.getxattr(directory, name)) for name in names)
    except OSError as error:
        if error.errno not in (errno.ENOTSUP, errno.ENOSYS):
            return directory
    return status.st_dev, status.st_gid, status.st_mode, attributes


@contextlib.contextmanager
def exclude_writers(path: Path, keeps_contents: bool) -> Iterator[None]:
    """Waits for this package's writers. HDF5's are refused, or refuse this one, by their lock."""
    with lock_output(path), contextlib.ExitStack() as stack:
        if must_keep_inode(path):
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


def resolve_output(path: Path) -> Path:
    path = _native.resolve_output(path)
    if not path.parent.is_dir():
        raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), str(path.parent))
    if not os.access(path if path.exists() else path.parent, os.W_OK):
        raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), str(path))
    return path


def read_earlier_file(path: Path, staged_path: Path, keeps_contents: bool) -> dict[Path, Identity]:
    """Returns what the commit expects. The choice of `mode="w"` may depend on an absence."""
    if (identity := read_file_identity(path)) is None:
        return {path: None}
    if not keeps_contents:
        return {}
    shutil.copyfile(path, staged_path)
    return {path: identity}


def commit_files(staged_paths: Mapping[Path, Path], identities: Mapping[Path, Identity]) -> None:
    outputs = [(staged_path, path) for path, staged_path in staged_paths.items()]
    _native.commit_outputs(outputs, [], [], dict(identities)).close()


@contextlib.contextmanager
def stage_files(paths: Sequence[Path], keeps_contents: bool) -> Iterator[list[Path]]:
    """Yields a temporary path for each of `paths`. Those replace `paths` if the block succeeds."""
    paths = [*map(resolve_output, paths)]
    with contextlib.ExitStack() as stack:
        for path in sorted(set(paths))[:MAX_LOCKED_FILE_COUNT]:
            stack.enter_context(exclude_writers(path, keeps_contents))
        # Each takes a file descriptor, so directories whose new files are alike share one.
        directories: dict[Hashable, Path] = {}
        staged_paths: dict[Path, Path] = {}
        identities: dict[Path, Identity] = {}
        for index, path in enumerate(dict.fromkeys(paths)):
            if (key := describe_inheritance(path.parent)) not in directories:
                directories[key], guard = _native.create_staging_directory(path)
                stack.callback(guard.close)
            staged_paths[path] = directories[key] / str(index) / path.name
            staged_paths[path].parent.mkdir(parents=True)
            identities |= read_earlier_file(path, staged_paths[path], keeps_contents)
        yield [staged_paths[path] for path in paths]
        commit_files(staged_paths, identities)
