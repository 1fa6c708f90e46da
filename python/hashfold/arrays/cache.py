"""Remembers facts about unchanged files between runs, so that a night's cost follows its new files.

Entries are in `$XDG_CACHE_HOME/hashfold`, which is safe to delete. They include pickles, so the
directory is private to its owner. A cache that cannot be opened or written is skipped.
"""

import contextlib
import os
import sqlite3
from collections.abc import Iterator
from pathlib import Path

from hashfold.arrays.storage import StoredFile

FILE_NAME = "files-2.sqlite"
MAX_ENTRY_BYTES = 256 << 10
MAX_TOTAL_BYTES = 1 << 30


def get_location(file: StoredFile) -> str:
    if file.file_system is None:
        return file.path
    options = file.file_system.storage_options
    endpoint = options.get("endpoint_url") or options.get("client_kwargs", {}).get("endpoint_url")
    return f"{endpoint or ''} {file.file_system.unstrip_protocol(file.path)}"


class FileCache:
    """Holds one value for each file and topic, valid until the file's fingerprint changes."""

    def __init__(self, database: sqlite3.Connection, topic: str) -> None:
        self._database = database
        self._topic = topic

    def select_subtopic(self, name: str) -> "FileCache":
        return FileCache(self._database, f"{self._topic}/{name}")

    def find_value(self, file: StoredFile) -> bytes | None:
        query = "SELECT value FROM entries WHERE topic = ? AND location = ? AND version = ?"
        with contextlib.suppress(sqlite3.Error):
            for (value,) in self._database.execute(
                query, (self._topic, get_location(file), file.fingerprint)
            ):
                return bytes(value)
        return None

    def store_value(self, file: StoredFile, value: bytes) -> None:
        if file.fingerprint is not None and len(value) <= MAX_ENTRY_BYTES:
            row = (self._topic, get_location(file), file.fingerprint, value)
            with contextlib.suppress(sqlite3.Error):
                self._database.execute("INSERT OR REPLACE INTO entries VALUES (?, ?, ?, ?)", row)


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
