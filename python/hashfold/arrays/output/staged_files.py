"""Builds local NetCDF files beside their destinations, so that a failed write changes nothing."""

import contextlib
import errno
import fcntl
import os
import shutil
import weakref
from collections.abc import Callable, Collection, Hashable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from hashfold import _native
from hashfold.arrays.output import deferred_writes
from hashfold.arrays.output.open_files import keep_inode, must_keep_inode
from hashfold.arrays.output.retained_outputs import (
    record_written_variables,
    remove_obsolete_backups,
)
from hashfold.arrays.output.staging import (
    Identity,
    lock_output,
    read_file_identity,
    remove_staging_directory,
)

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


def resolve_output(path: Path, keeps_contents: bool) -> Path:
    """Also completes an earlier deferred write whose variables this one keeps."""
    path = _native.resolve_output(path)
    if not path.parent.is_dir():
        raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), str(path.parent))
    if not os.access(path if path.exists() else path.parent, os.W_OK):
        raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), str(path))
    if keeps_contents:
        finish_deferred_write(path)
    else:
        deferred_writes.wait_for_submitted_writes(path)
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
def stage_files(
    paths: Sequence[Path], keeps_contents: bool, variable_paths: Collection[str] = ()
) -> Iterator[list[Path]]:
    """Yields a temporary path for each of `paths`. Those replace `paths` if the block succeeds.

    `variable_paths` are the NetCDF variables that the block is known to write.
    """
    paths = [resolve_output(path, keeps_contents) for path in paths]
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
        record_written_variables(staged_paths, variable_paths if keeps_contents else None)
    if not keeps_contents:
        remove_obsolete_backups(paths)


class DeferredFile:
    """A file that Dask's tasks fill at `staged_path`. See `deferred_writes`."""

    def __init__(self, path: Path, dask_paths: Collection[str]) -> None:
        self._path, self._dask_paths = path, dask_paths
        self.staged_path, self.guard = _native.create_staging_directory(path)
        self._earlier: deferred_writes.EarlierOutput | None = None
        self._identity: Identity = None
        self.writes: Any = None

    def __getstate__(self) -> dict[str, Any]:
        return self.__dict__ | {"guard": None, "_earlier": None, "writes": None}

    def _commit_copy(self, identities: Mapping[Path, Identity]) -> None:
        copy = self.staged_path.with_name("copy")
        shutil.copyfile(self.staged_path, copy)
        earlier = self._earlier
        with earlier.retain_copy(copy, self._dask_paths) if earlier else contextlib.nullcontext():
            commit_files({self._path: copy}, identities)
        copy.unlink(missing_ok=True)

    def publish_template(
        self, write_file: Callable[[Path], Any], keeps_contents: bool
    ) -> Callable[[], None]:
        """Returns the function that makes the template final."""
        path = self._path
        keeps_inode = must_keep_inode(path)
        with exclude_writers(path, keeps_contents):
            identities = read_earlier_file(path, self.staged_path, keeps_contents)
            self.writes = write_file(self.staged_path)
            # A file that is overwritten in place has no earlier inode to return to.
            if not keeps_inode:
                has_values = path.exists() and path.stat().st_size > 0
                self._earlier = deferred_writes.EarlierOutput(path, [path], [""], has_values)
            self._commit_copy(identities)
            if self._earlier is not None:
                self._earlier.record_template([path])
            self._identity = read_file_identity(path)
            return self._earlier.register_template() if self._earlier else lambda: None

    def begin_writes(self) -> None:
        if _deferred_files.get(self._path) is self:
            del _deferred_files[self._path]
        earlier, self._earlier = self._earlier, None
        if earlier is not None:
            with lock_output(self._path):
                if earlier.withdraw_template():
                    self._identity = read_file_identity(self._path)

    def finish_early(self) -> None:
        """The staged file stays for the user's graph, which then has nothing left to commit."""
        if self.staged_path.exists() and read_file_identity(self._path) == self._identity:
            self.begin_writes()
            self.writes.compute()
            with exclude_writers(self._path, keeps_contents=False):
                self._commit_copy({self._path: self._identity})
                record_written_variables([self._path], self._dask_paths)
            self.staged_path.with_name("committed").touch()

    def commit_output(self) -> None:
        if not self.staged_path.exists():
            raise deferred_writes.create_missing_directory_error(self.staged_path.parent)
        if not self.staged_path.with_name("committed").exists():
            with (
                exclude_writers(self._path, keeps_contents=False),
                deferred_writes.record_commit_attempt(self.staged_path.parent),
            ):
                commit_files({self._path: self.staged_path}, {self._path: self._identity})
                record_written_variables([self._path], self._dask_paths)
        remove_staging_directory(self.staged_path, self.guard)
        remove_obsolete_backups([self._path])


# Those whose graphs have not been computed.
_deferred_files: weakref.WeakValueDictionary[Path, DeferredFile] = weakref.WeakValueDictionary()


def finish_deferred_write(path: Path) -> None:
    """Two staged versions of one file cannot be merged, so an append computes the earlier one."""
    deferred_writes.wait_for_submitted_writes(path := path.resolve())
    if file := _deferred_files.pop(path, None):
        file.finish_early()


def defer_file(
    path: Path, keeps_contents: bool, write_file: Callable[[Path], Any], dask_paths: Collection[str]
) -> Any:
    """`write_file` returns xarray's `Delayed`, and this function the one that also commits."""
    path = resolve_output(path, keeps_contents)
    if not keeps_contents:
        remove_obsolete_backups([path])
    file = DeferredFile(path, dask_paths)
    try:
        keep_template = file.publish_template(write_file, keeps_contents)
    except BaseException:
        file.guard.close()
        raise
    _deferred_files[path] = file
    task = deferred_writes.CommitTask(file.commit_output, file.staged_path.parent, file.guard)
    return deferred_writes.defer_commit(file.writes, file.begin_writes, keep_template, task, path)
