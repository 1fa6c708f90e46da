"""Gives an open file, such as a `NamedTemporaryFile`, the output that is written to its path."""

import contextlib
import fcntl
import gc
import io
import os
import shutil
import signal
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from hashfold import _native
from hashfold.errors import HashfoldError


def list_descriptors(status: os.stat_result) -> list[int]:
    descriptors = []
    for descriptor in map(int, os.listdir("/dev/fd")):
        with contextlib.suppress(OSError):
            if os.path.samestat(os.fstat(descriptor), status):
                descriptors.append(descriptor)
    return descriptors


def is_open_elsewhere(descriptor: int) -> bool:
    """Linux refuses a write lease if any process has opened the file again."""
    try:
        # The default signal for a broken lease would end this process.
        fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_UNLCK)
    except OSError as error:
        return isinstance(error, BlockingIOError) or len(list_descriptors(os.fstat(descriptor))) > 1
    return False


def is_mapped(descriptor: int) -> bool:
    name = os.readlink(b"/proc/self/fd/%d" % descriptor)
    return b" " + name + b"\n" in Path("/proc/self/maps").read_bytes()


def has_open_dataset(descriptor: int) -> bool:
    """Whether h5py or SciPy uses a file object of `descriptor`. No system call shows that."""

    def is_own_stream(item: Any) -> bool:
        with contextlib.suppress(AttributeError, OSError, ValueError):
            return os.path.sameopenfile(item.fileno(), descriptor)
        return False

    objects = gc.get_objects()
    stream_types = (io.BufferedRandom, io.BufferedReader, io.FileIO, tempfile._TemporaryFileWrapper)
    if h5py := sys.modules.get("h5py"):
        # h5py names a file by the `repr` of its file object.
        names = {file.name for file in h5py.h5f.get_obj_ids(types=h5py.h5f.OBJ_FILE)}
        streams = (item for item in objects if type(item) in stream_types and is_own_stream(item))
        if names and any(repr(item).encode("ascii", "replace") in names for item in streams):
            return True
    scipy_type = getattr(sys.modules.get("scipy.io"), "netcdf_file", ())
    return any(
        issubclass(type(item), scipy_type) and is_own_stream(getattr(item, "fp", None))
        for item in objects
    )


def is_in_use(descriptor: int) -> bool:
    return is_open_elsewhere(descriptor) or is_mapped(descriptor) or has_open_dataset(descriptor)


def must_keep_inode(path: Path) -> bool:
    """Whether the program has `path` open in order to read the output. Raises if that is unsafe."""
    # Other hard links keep the earlier contents.
    if not path.exists() or (status := path.stat()).st_nlink > 1:
        return False
    modes = (os.O_RDWR,) if status.st_size > 0 else (os.O_RDWR, os.O_WRONLY)
    for descriptor in list_descriptors(status):
        # An inheritable one is the NetCDF library's, which would overwrite the output when closed.
        is_library = status.st_size > 0 and os.get_inheritable(descriptor)
        if is_library or fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE not in modes:
            continue
        if status.st_size == 0:
            return not is_locked(path)
        if is_in_use(descriptor):
            # An unreachable dataset keeps its file open until it is collected.
            gc.collect()
            if is_in_use(descriptor):
                raise HashfoldError(
                    f"{path} is open for writing, so it must be overwritten in place, but a "
                    "dataset, a memory mapping or another process uses it; close that first"
                )
        return True
    return False


def is_locked(path: Path) -> bool:
    """HDF5 locks the files that it has open."""
    try:
        with path.open("rb") as stream:
            fcntl.flock(stream, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


@contextlib.contextmanager
def keep_inode(path: Path) -> Iterator[None]:
    """After the block has replaced `path`, its earlier inode gets the new contents and the name.

    So `path` never names a partial file.
    """
    link, guard = _native.create_staging_directory(path)
    with contextlib.closing(guard), path.open("r+b") as earlier:
        _native.link_tree(path, link)
        yield
        if not os.path.samestat(os.fstat(earlier.fileno()), path.stat()):
            with path.open("rb") as output:
                shutil.copyfileobj(output, earlier)
            earlier.truncate()
            _native.commit_outputs([(link, path)], [], [], {}).close()
