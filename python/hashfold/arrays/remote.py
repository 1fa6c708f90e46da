"""Finds files through fsspec, remembers their hashes, and copies remote ones into the cluster."""

import contextlib
import functools
import os
import tempfile
import time
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.implementations.local import LocalFileSystem

from hashfold import _native
from hashfold.arrays.cache import FileCache, open_cache
from hashfold.arrays.storage import StoredFile
from hashfold.client import Client, get_default_client
from hashfold.errors import InvalidInputError
from hashfold.graph import get_file_version

# Objects pass through the temporary directory in batches of about this size.
BATCH_BYTES = 1 << 30
BATCH_LENGTH = 1024
# A file can change again without a new version while its timestamp is current. FAT's unit is 2 s.
MIN_FILE_AGE_SECONDS = 3.0
# A write to a mapped page that is still dirty changes no timestamp. Linux cleans one within 35 s.
MAX_DIRTY_AGE_SECONDS = 60.0
# These never clean a page, so no write through a mapping is sure to change a timestamp.
MEMORY_FILE_SYSTEMS = ("devtmpfs", "hugetlbfs", "ramfs", "rootfs", "tmpfs")
# A file whose version is not final is identified by its hash, if it has at most this size.
MAX_FINGERPRINTED_BYTES = 256 << 20


def get_remote_version(details: dict[str, Any]) -> str:
    tags = (details.get(key) for key in ("ETag", "etag", "LastModified", "mtime", "created"))
    tag = next((tag for tag in tags if tag), None)
    if tag is None:
        raise InvalidInputError(
            f"{details['name']} has no ETag or modification time to detect changes by"
        )
    # Servers differ in whether a listing quotes the ETag as a HEAD response does.
    return f"{details['size']}:{tag}".replace('"', "")


def describe_file(
    file_system: AbstractFileSystem, path: str, details: dict[str, Any] | None = None
) -> StoredFile:
    if isinstance(file_system, LocalFileSystem):
        return StoredFile(path, os.path.getsize(path), get_file_version(path))
    details = details or file_system.info(path)
    return StoredFile(path, details["size"], get_remote_version(details), file_system)


def list_files(file_system: AbstractFileSystem, path: str) -> Iterator[StoredFile]:
    """Yields every file under `path`, or raises.

    fsspec's generic `find` omits a directory that it cannot list, and follows no symbolic link.
    An object store, which has `split_path`, replaces it with one flat listing.
    """
    if hasattr(file_system, "split_path"):
        for name, details in file_system.find(path, detail=True).items():
            yield describe_file(file_system, name, details)
        return
    for details in file_system.ls(path, detail=True):
        name = details["name"].rstrip("/")
        is_link = details["type"] not in ("file", "directory")
        if details["type"] == "directory" or (is_link and file_system.isdir(name)):
            yield from list_files(file_system, name) if name != path else ()
        else:
            yield describe_file(file_system, name, details)


def split_into_batches(files: Sequence[StoredFile]) -> Iterator[list[StoredFile]]:
    """Each batch is from one file system."""
    batch: list[StoredFile] = []
    size = 0
    for file in files:
        is_full = size + file.size > BATCH_BYTES or len(batch) == BATCH_LENGTH
        if batch and (is_full or file.file_system is not batch[0].file_system):
            yield batch
            batch, size = [], 0
        batch.append(file)
        size += file.size
    if batch:
        yield batch


def copy_batch(files: list[StoredFile], client: Client) -> list[str]:
    file_system = files[0].file_system
    assert file_system is not None
    with tempfile.TemporaryDirectory(prefix="hashfold-") as directory:
        paths = [os.path.join(directory, str(index)) for index in range(len(files))]
        file_system.get([file.path for file in files], paths)
        file_system.invalidate_cache()
        for file in files:
            if describe_file(file_system, file.path) != file:
                raise InvalidInputError(f"{file.path} changed after it was opened; open it again")
        return client._connection.put_paths(paths, is_input=True)


def find_stored_hashes(files: Sequence[StoredFile], client: Client) -> dict[StoredFile, str]:
    """The hashes of those of `files` that were hashed in this version, and that the tenant has."""
    if not files:
        return {}
    with open_cache("hash") as cache:
        values = {file: cache.find_value(trust_version(file)) for file in files}
    hashes = {file: value.decode() for file, value in values.items() if value}
    missing_hashes = client.find_missing_objects(hashes.values(), counts_inputs=True)
    return {file: hash for file, hash in hashes.items() if hash not in missing_hashes}


def save_hashes(hashes: Mapping[StoredFile, str]) -> None:
    if hashes:
        with open_cache("hash") as cache:
            for file, hash in hashes.items():
                cache.store_value(trust_version(file), hash.encode())


@functools.cache
def is_memory_device(device: int) -> bool:
    try:
        lines = Path("/proc/self/mountinfo").read_text(errors="replace").splitlines()
    except OSError:
        return False
    number = f"{os.major(device)}:{os.minor(device)}"
    types = (line.partition(" - ")[2].split()[0] for line in lines if line.split()[2] == number)
    return any(name in MEMORY_FILE_SYSTEMS for name in types)


def sync_file(path: str) -> None:
    """Cleans the file's pages, so that the next write through a mapping changes its timestamps."""
    with open(path, "rb") as stream:
        os.fsync(stream.fileno())


def is_version_final(file: StoredFile) -> bool:
    """Whether any later change to the local `file` will give it another version. It may sync it."""
    try:
        status = os.stat(file.path)
        age_seconds = time.time() - status.st_ctime
        if MIN_FILE_AGE_SECONDS <= age_seconds < MAX_DIRTY_AGE_SECONDS:
            sync_file(file.path)
        return age_seconds >= MIN_FILE_AGE_SECONDS and not is_memory_device(status.st_dev)
    except OSError:
        return False


def trust_version(file: StoredFile) -> StoredFile:
    return replace(file, fingerprint=file.version)


def hash_file(path: str) -> str:
    return _native.hash_blob(Path(path).read_bytes())


def add_fingerprint(file: StoredFile, cache: FileCache) -> StoredFile:
    """Call it before reading the file. An entry for its version proves that it is final."""
    trusted = trust_version(file)
    if file.file_system is not None or cache.find_value(trusted) or is_version_final(file):
        return trusted
    if file.size <= MAX_FINGERPRINTED_BYTES:
        return replace(file, fingerprint=hash_file(file.path))
    with contextlib.suppress(OSError):
        sync_file(file.path)
    return file


def get_content_hash(file: StoredFile) -> str | None:
    """The hash that the file had when it was opened, if its version could not identify it."""
    return None if file.fingerprint == file.version else file.fingerprint


def upload_remote_files(
    files: Sequence[StoredFile], client: Client | None
) -> dict[StoredFile, str]:
    """Stores those of `files` that the tenant lacks, and returns the hashes of all."""
    if not files:
        return {}
    client = client or get_default_client()
    hashes = find_stored_hashes(files, client)
    for batch in split_into_batches([file for file in files if file not in hashes]):
        new_hashes = dict(zip(batch, copy_batch(batch, client), strict=True))
        save_hashes(new_hashes)
        hashes |= new_hashes
    return hashes
