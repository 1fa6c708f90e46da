"""Decides when a file's version identifies its contents, so that facts about it may be cached.

A write through a memory mapping changes a file's timestamps only if its page was clean, and on some
file systems never. So a version is *final* only after the file was synced on one that tracks them.
"""

import contextlib
import functools
import itertools
import mmap
import os
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from hashfold import _native
from hashfold.arrays.cache import FileCache
from hashfold.arrays.storage import StoredFile

# A file can change again without a new version while its timestamp is current. FAT's unit is 2 s.
MIN_FILE_AGE_SECONDS = 3.0
# Any other type of file system is probed.
TRACKING_FILE_SYSTEMS = ("btrfs", "ext3", "ext4", "lustre", "nfs", "nfs4", "xfs")
MEMORY_FILE_SYSTEMS = ("devtmpfs", "hugetlbfs", "ramfs", "rootfs", "tmpfs")
# The version of an object whose server gives only a modification time, in whole seconds.
TIME_VERSION_MARK = ":time:"
SYNC_THREAD_COUNT = 16

_verdicts_by_device: dict[int, bool] = {}


@functools.cache
def find_file_system_type(device: int) -> str | None:
    try:
        lines = Path("/proc/self/mountinfo").read_text(errors="replace").splitlines()
    except OSError:
        return None
    number = f"{os.major(device)}:{os.minor(device)}"
    types = (line.partition(" - ")[2].split()[0] for line in lines if line.split()[2] == number)
    return next(types, None)


def probe_mapped_writes(directory: str) -> bool:
    """Whether a write through a mapping changes the timestamp of a synced file in `directory`."""
    with contextlib.suppress(OSError), tempfile.TemporaryFile(buffering=0, dir=directory) as stream:
        stream.write(b"0")
        with mmap.mmap(stream.fileno(), 0) as mapping:
            mapping[0] += 1
            os.fsync(stream.fileno())
            os.utime(stream.fileno(), (0, 0))
            mapping[0] += 1
            return os.fstat(stream.fileno()).st_mtime != 0
    return False


def tracks_mapped_writes(path: str, device: int) -> bool:
    if device not in _verdicts_by_device:
        kind = find_file_system_type(device)
        _verdicts_by_device[device] = kind not in MEMORY_FILE_SYSTEMS and bool(
            kind in TRACKING_FILE_SYSTEMS
            or (kind != "overlay" and os.statvfs(path).f_flag & os.ST_RDONLY)
            or probe_mapped_writes(os.path.dirname(os.path.realpath(path)))
        )
    return _verdicts_by_device[device]


def is_version_final(file: StoredFile) -> bool:
    """Whether any later change to `file` will give it another version. It syncs a local file."""
    if file.file_system is not None:
        _, mark, seconds = file.version.partition(TIME_VERSION_MARK)
        # The server's clock may differ from this one.
        return not mark or time.time() - int(seconds) > 3600
    try:
        with open(file.path, "rb", buffering=0) as stream:
            status = os.fstat(stream.fileno())
            is_old = time.time() - status.st_ctime >= MIN_FILE_AGE_SECONDS
            if not (is_old and tracks_mapped_writes(file.path, status.st_dev)):
                return False
            if not os.fstatvfs(stream.fileno()).f_flag & os.ST_RDONLY:
                os.fsync(stream.fileno())
            return True
    except OSError:
        return False


def set_fingerprint(file: StoredFile, fingerprint: str | None) -> StoredFile:
    return StoredFile(file.path, file.size, file.version, file.file_system, fingerprint)


def trust_version(file: StoredFile) -> StoredFile:
    return set_fingerprint(file, file.version)


def select_final_files(files: Sequence[StoredFile]) -> list[StoredFile]:
    """Call it before the files are read. Syncs wait for the disk, so they run in parallel."""
    with ThreadPoolExecutor(SYNC_THREAD_COUNT) as pool:
        return list(itertools.compress(files, pool.map(is_version_final, files)))


def add_fingerprints(files: Sequence[StoredFile], cache: FileCache) -> list[StoredFile]:
    """Call it before the files are read. An entry for a version proves that it is final."""
    unproven_files = [file for file in files if not cache.find_value(trust_version(file))]
    mutable_files = set(unproven_files).difference(select_final_files(unproven_files))
    return [
        set_fingerprint(file, None if file.file_system else _native.hash_file(file.path))
        if file in mutable_files
        else trust_version(file)
        for file in files
    ]


def get_content_hash(file: StoredFile) -> str | None:
    """The hash that the file had when it was opened, if its version could not identify it."""
    return None if file.fingerprint == file.version else file.fingerprint
