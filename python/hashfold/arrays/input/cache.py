"""Remembers facts about unchanged files between runs, so that a night's cost follows its new files.

Entries are in `$XDG_CACHE_HOME/hashfold`, which is safe to delete. They include pickles, so the
directory is private to its owner. A cache that cannot be opened or written is skipped.
"""

import contextlib
import functools
import importlib.metadata
import os
import sqlite3
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

from fsspec import AbstractFileSystem

from hashfold import _native
from hashfold.arrays.expressions.storage import StoredFile
from hashfold.arrays.input.file_systems import BucketFileSystem

FILE_NAME = "files-5.sqlite"
MAX_ENTRY_BYTES = 256 << 10
MAX_TOTAL_BYTES = 1 << 30
# SQLite limits the parameters of a query.
QUERY_LENGTH = 500


@functools.cache
def describe_libraries() -> str:
    """Identifies the code that a cached value depends on, including edits to this package."""
    versions = [
        importlib.metadata.version(name) for name in ("cftime", "numpy", "pandas", "xarray")
    ]
    sources = b"".join(
        path.read_bytes() for path in sorted(Path(__file__).parents[1].rglob("*.py"))
    )
    return _native.hash_blob(" ".join(versions).encode() + sources)


def describe_file_system(file_system: AbstractFileSystem) -> str:
    """Names the server, which the environment may select, and the protocol."""
    if isinstance(file_system, BucketFileSystem):
        server = file_system.address["endpoint"]
    elif client := getattr(file_system, "_s3", None):
        server = client.meta.endpoint_url
    else:
        server = getattr(file_system, "account_name", None)
    return f"{server or ''} {file_system.unstrip_protocol('')}"


def get_location(file: StoredFile) -> str:
    """Unique among the files whose versions can be final."""
    is_local = file.file_system is None
    return file.path if is_local else describe_file_system(file.file_system) + file.path


class FileCache:
    """Holds one value for each file and topic, valid until the file's fingerprint changes."""

    def __init__(self, database: sqlite3.Connection, topic: str) -> None:
        self._database = database
        self.topic = topic

    def select_subtopic(self, name: str) -> "FileCache":
        return FileCache(self._database, f"{self.topic}/{name}")

    def find_entry(self, location: str, version: str | None) -> bytes | None:
        query = "SELECT value FROM entries WHERE topic = ? AND location = ? AND version = ?"
        with contextlib.suppress(sqlite3.Error):
            for (value,) in self._database.execute(query, (self.topic, location, version)):
                return bytes(value)
        return None

    def _store_rows(self, rows: Iterable[tuple[str, str, bytes]]) -> None:
        statement = "INSERT OR REPLACE INTO entries VALUES (?, ?, ?, ?)"
        with contextlib.suppress(sqlite3.Error), self._database:
            self._database.execute("BEGIN IMMEDIATE")
            self._database.executemany(statement, ((self.topic, *row) for row in rows))

    def store_entry(self, location: str, version: str, value: bytes, max_bytes: int) -> None:
        if len(value) <= max_bytes:
            self._store_rows([(location, version, value)])

    def find_value(self, file: StoredFile) -> bytes | None:
        return self.find_entry(get_location(file), file.fingerprint)

    def store_value(self, file: StoredFile, value: bytes) -> None:
        if file.fingerprint is not None:
            self.store_entry(get_location(file), file.fingerprint, value, MAX_ENTRY_BYTES)

    def find_version_values(self, files: Sequence[StoredFile]) -> list[bytes | None]:
        """The value of each of `files` that `store_version_values` stored for its version."""
        locations, values = list(map(get_location, files)), {}
        with contextlib.suppress(sqlite3.Error):
            for start in range(0, len(files), QUERY_LENGTH):
                batch = locations[start : start + QUERY_LENGTH]
                query = (
                    "SELECT location, version, value FROM entries "
                    f"WHERE topic = ? AND location IN ({','.join('?' * len(batch))})"
                )
                for location, version, value in self._database.execute(query, [self.topic, *batch]):
                    values[location, version] = value
        return [values.get((at, file.version)) for at, file in zip(locations, files, strict=True)]

    def store_version_values(self, pairs: Iterable[tuple[StoredFile, bytes]]) -> None:
        """The files' versions must be final."""
        self._store_rows((get_location(file), file.version, value) for file, value in pairs)


def connect_database() -> sqlite3.Connection:
    directory = Path(os.getenv("XDG_CACHE_HOME") or Path.home() / ".cache", "hashfold")
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    path = directory / FILE_NAME
    if path.exists() and path.stat().st_size > MAX_TOTAL_BYTES:
        for part in directory.glob(f"{FILE_NAME}*"):
            part.unlink()
    database = sqlite3.connect(path, isolation_level=None)
    # Without a log, each entry would cost two disk synchronizations.
    database.executescript("PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL")
    database.execute(
        "CREATE TABLE IF NOT EXISTS entries "
        "(topic, location, version, value, PRIMARY KEY (topic, location))"
    )
    return database


@contextlib.contextmanager
def open_cache(topic: str) -> Iterator[FileCache]:
    try:
        database = connect_database()
    except (OSError, RuntimeError, sqlite3.Error):
        database = sqlite3.connect(":memory:")
    with contextlib.closing(database):
        yield FileCache(database, topic)
