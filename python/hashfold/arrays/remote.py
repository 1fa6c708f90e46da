"""Finds files through fsspec, and copies those of an object store into the cluster."""

import os
import sqlite3
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import closing
from pathlib import Path
from typing import Any

from fsspec import AbstractFileSystem
from fsspec.implementations.local import LocalFileSystem

from hashfold.arrays.storage import StoredFile
from hashfold.client import Client, get_default_client
from hashfold.errors import InvalidInputError
from hashfold.graph import get_file_version

# Objects pass through the temporary directory in batches of about this size.
BATCH_BYTES = 1 << 30
BATCH_LENGTH = 1024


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


def open_hash_cache() -> sqlite3.Connection:
    """A table of the hashes of remote objects, so that the next night downloads only new ones."""
    directory = Path(os.getenv("XDG_CACHE_HOME") or Path.home() / ".cache", "hashfold")
    directory.mkdir(parents=True, exist_ok=True)
    cache = sqlite3.connect(directory / "remote-hashes-1.sqlite")
    cache.execute(
        "CREATE TABLE IF NOT EXISTS hashes (url TEXT PRIMARY KEY, version TEXT, hash TEXT)"
    )
    return cache


def get_cache_key(file: StoredFile) -> str:
    assert file.file_system is not None
    options = file.file_system.storage_options
    endpoint = options.get("endpoint_url") or options.get("client_kwargs", {}).get("endpoint_url")
    return f"{endpoint or ''} {file.file_system.unstrip_protocol(file.path)}"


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
        return client.put_paths(paths)


def upload_remote_files(
    files: Sequence[StoredFile], client: Client | None
) -> dict[StoredFile, str]:
    """Stores those of `files` that the tenant lacks, and returns the hashes of all."""
    if not files:
        return {}
    client = client or get_default_client()
    with closing(open_hash_cache()) as cache:
        query = "SELECT hash FROM hashes WHERE url = ? AND version = ?"
        hashes = {
            file: row[0]
            for file in files
            for row in cache.execute(query, (get_cache_key(file), file.version))
        }
        missing_hashes = client.find_missing_objects(hashes.values())
        pending = [file for file in files if file not in hashes or hashes[file] in missing_hashes]
        for batch in split_into_batches(pending):
            hashes.update(zip(batch, copy_batch(batch, client), strict=True))
            with cache:
                rows = [(get_cache_key(file), file.version, hashes[file]) for file in batch]
                cache.executemany("INSERT OR REPLACE INTO hashes VALUES (?, ?, ?)", rows)
    return hashes
