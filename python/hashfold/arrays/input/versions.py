"""Decides when a file's version identifies its contents, so that facts about it may be cached.

A write through a memory mapping changes a file's timestamps only if its page was clean, and on some
file systems never. So a version is *final* only after the file was synced on one that tracks them.
Any other version is final only if its file system proves that.
"""

import contextlib
import functools
import itertools
import mmap
import os
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import IO

from fsspec import AbstractFileSystem

from hashfold import _native
from hashfold.arrays.expressions.storage import TIME_VERSION_MARK, StoredFile
from hashfold.arrays.input.cache import FileCache
from hashfold.arrays.input.file_systems import NodeFileSystem
from hashfold.arrays.input.listing import find_entry, find_local_entry
from hashfold.errors import InvalidInputError
from hashfold.graph import format_file_version

# A file can change again without a new version while its timestamp is current. FAT's unit is 2 s.
MIN_FILE_AGE_SECONDS = 3.0
# Any other type of file system is probed.
TRACKING_FILE_SYSTEMS = ("btrfs", "ext3", "ext4", "lustre", "nfs", "nfs4", "xfs")
MEMORY_FILE_SYSTEMS = ("devtmpfs", "hugetlbfs", "ramfs", "rootfs", "tmpfs")
# Their server keeps the timestamps, however they are mounted.
NETWORK_FILE_SYSTEMS = ("lustre", "nfs", "nfs4")
SYNC_THREAD_COUNT = 16
# Their servers assign the versions. In an archive, or through SFTP, a writer sets the modification
# time, and a file system that wraps another may return other bytes than its version stands for.
VERSIONED_PROTOCOLS = {"abfs", "gs", "http", "s3"}
WEAK_TAG_MARK = ":W/"

_verdicts_by_device: dict[int, bool] = {}


def describe_mount(device: int) -> list[str]:
    """The file system's type, source and options, or nothing if they are unknown."""
    try:
        lines = Path("/proc/self/mountinfo").read_text(errors="replace").splitlines()
    except OSError:
        return []
    number = f"{os.major(device)}:{os.minor(device)}"
    return next(
        (line.partition(" - ")[2].split() for line in lines if line.split()[2] == number), []
    )


def find_file_system_type(device: int) -> str | None:
    return next(iter(describe_mount(device)), None)


def is_image(device: int) -> bool:
    """For a read-only mount. Another image with equal timestamps may be mounted there later."""
    fields = describe_mount(device)
    return not fields or (fields[0] not in NETWORK_FILE_SYSTEMS and "ro" in fields[-1].split(","))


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
        kind, directory = find_file_system_type(device), os.path.dirname(os.path.realpath(path))
        _verdicts_by_device[device] = kind not in MEMORY_FILE_SYSTEMS and bool(
            kind in TRACKING_FILE_SYSTEMS
            # The device differs for a file in an overlay's layer on another file system.
            or (os.stat(directory).st_dev == device and probe_mapped_writes(directory))
        )
    return _verdicts_by_device[device]


@functools.cache
def is_overlay(device: int) -> bool:
    return find_file_system_type(device) == "overlay"


def may_be_in_foreign_layer(status: os.stat_result) -> bool:
    """With `xino`, the bits above 31 number a lower file system, which may be an image."""
    return status.st_ino >= 1 << 32 and is_overlay(status.st_dev)


def is_remote_version_final(file_system: AbstractFileSystem, file: StoredFile) -> bool:
    # A caching file system's instance has the protocol of its target.
    protocol = type(file_system).protocol
    protocols = {protocol} if isinstance(protocol, str) else set(protocol)
    _, mark, seconds = file.version.partition(TIME_VERSION_MARK)
    if mark:
        # The server's clock may differ from this one.
        return "s3" in protocols and time.time() - float(seconds) > 3600
    if isinstance(file_system, NodeFileSystem):
        return file_system.is_immutable(file)
    return bool(protocols & VERSIONED_PROTOCOLS) and WEAK_TAG_MARK not in file.version


def is_version_final(file: StoredFile) -> bool:
    """Whether any later change to `file` will give it another version. It syncs a local file."""
    if file.file_system is not None:
        return is_remote_version_final(file.file_system, file)
    try:
        with open(file.path, "rb", buffering=0) as stream:
            status = os.fstat(stream.fileno())
            is_old = time.time() - status.st_ctime >= MIN_FILE_AGE_SECONDS
            if not (is_old and tracks_mapped_writes(file.path, status.st_dev)):
                return False
            if may_be_in_foreign_layer(status):
                return False
            if os.fstatvfs(stream.fileno()).f_flag & os.ST_RDONLY and is_image(status.st_dev):
                return False
            # Also on a read-only mount, since another mount of the file system may be writable.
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


def create_change_error(file: StoredFile) -> InvalidInputError:
    return InvalidInputError(f"{file.path} changed after it was opened; open it again")


def check_version(file: StoredFile, local_path: str | None = None) -> None:
    """`local_path` is another path of a local file."""
    try:
        if file.file_system is None:
            current = find_local_entry(local_path or file.path)
        else:
            file.file_system.invalidate_cache()
            current = find_entry(file.file_system, file.path)
    except FileNotFoundError:
        current = None
    if current is None or current.version != file.version:
        raise create_change_error(file)


def check_content_hash(file: StoredFile) -> None:
    """Call it after `file` was read, and before a fact about it is cached."""
    if (content_hash := get_content_hash(file)) and content_hash != _native.hash_file(file.path):
        raise InvalidInputError(f"{file.path} changed while it was opened; open it again")


@contextlib.contextmanager
def open_version(file: StoredFile) -> Iterator[IO[bytes]]:
    """Raises at the end of the block unless all that was read is of the version `file`."""
    if isinstance(file.file_system, NodeFileSystem):
        with file.file_system.open_file(file) as stream:
            yield stream
        return
    # A library that opens the stream's `name` is then unaffected by a link that moves.
    path = None if file.file_system else os.path.realpath(file.path)
    try:
        with open(path, "rb") if path else file.file_system.open(file.path) as stream:  # type: ignore[union-attr]
            if path and format_file_version(os.fstat(stream.fileno())) != file.version:
                raise create_change_error(file)
            yield stream
    finally:
        check_version(file, path)


def read_version(file: StoredFile, start: int = 0, end: int | None = None) -> bytes:
    start, end, _ = slice(start, end).indices(file.size)
    if isinstance(file.file_system, NodeFileSystem):
        return file.file_system.read_range(file, start, end) if start < end else b""
    with open_version(file) as stream:
        stream.seek(start)
        return stream.read(max(0, end - start))
