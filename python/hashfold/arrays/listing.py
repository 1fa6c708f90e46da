"""Finds the files that paths, URLs and glob patterns name, with their versions."""

import fnmatch
import importlib.util
import os
import re
import stat
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from glob import has_magic
from typing import Any, NamedTuple

import fsspec
from fsspec import AbstractFileSystem
from fsspec.implementations.local import LocalFileSystem, make_path_posix

from hashfold.arrays.collector import pause_collector
from hashfold.arrays.file_systems import (
    BucketFileSystem,
    NodeFileSystem,
    TreeFileSystem,
    create_bucket_file_system,
)
from hashfold.arrays.storage import StoredFile
from hashfold.client import has_default_client
from hashfold.errors import ForbiddenError, InvalidInputError, UnavailableError
from hashfold.graph import StrPath, format_file_version

HASH_PATTERN = re.compile("[0-9a-fA-F]{64}")
ZARR_GROUP_NAMES = (".zgroup", "zarr.json")
# Listing a bucket's directory takes fewer requests than describing this many of its objects.
MIN_SCANNED_URL_COUNT = 64
LOCAL_FILE_SYSTEM = LocalFileSystem()


class Match(NamedTuple):
    file_system: AbstractFileSystem
    path: str
    # `None` for a directory.
    file: StoredFile | None


def get_remote_version(details: dict[str, Any]) -> str:
    tags = (details.get(key) for key in ("ETag", "etag", "LastModified", "mtime", "created"))
    tag = next((tag for tag in tags if tag), None)
    if tag is None:
        raise InvalidInputError(
            f"{details['name']} has no ETag or modification time to detect changes by"
        )
    # Servers differ in whether a listing quotes the ETag as a HEAD response does.
    return f"{details['size']}:{tag}".replace('"', "")


def find_local_entry(path: str) -> StoredFile | None:
    status = os.stat(path)
    is_directory = stat.S_ISDIR(status.st_mode)
    return None if is_directory else StoredFile(path, status.st_size, format_file_version(status))


def find_entry(
    file_system: AbstractFileSystem, path: str, details: dict[str, Any] | None = None
) -> StoredFile | None:
    """Returns `None` for a directory."""
    if isinstance(file_system, LocalFileSystem):
        return find_local_entry(path)
    details = details or file_system.info(path)
    is_link = details["type"] not in ("file", "directory")
    if details["type"] == "directory" or (is_link and file_system.isdir(path)):
        return None
    file: StoredFile | None = details.get("file")
    return file or StoredFile(path, details["size"], get_remote_version(details), file_system)


def list_files(file_system: AbstractFileSystem, path: str) -> Iterator[StoredFile]:
    """Yields every file under `path`, or raises.

    fsspec's generic `find` omits a directory that it cannot list, and follows no symbolic link.
    An object store, which has `split_path`, replaces it with one flat listing.
    """
    if isinstance(file_system, BucketFileSystem):
        yield from file_system.list_files(path)
    elif hasattr(file_system, "split_path"):
        listing = file_system.find(path, detail=True).items()
        yield from filter(None, (find_entry(file_system, *item) for item in listing))
    else:
        for details in file_system.ls(path, detail=True):
            name = details["name"].rstrip("/")
            if file := find_entry(file_system, name, details):
                yield file
            elif name != path:
                yield from list_files(file_system, name)


def match_names(file_system: AbstractFileSystem, directory: str, pattern: str) -> list[Match]:
    """Like `glob` in one directory, but with one system call or listing entry for each file."""
    if isinstance(file_system, NodeFileSystem):
        entries = file_system.scan_directory(directory, re.split(r"[*?[]", pattern)[0])
        names = [pattern] if pattern in entries else sorted(fnmatch.filter(entries, pattern))
        return [Match(file_system, f"{directory}/{name}", entries[name]) for name in names]
    listed = os.listdir(directory or "/") if os.path.isdir(directory or "/") else []
    names = [pattern] if pattern in listed else sorted(fnmatch.filter(listed, pattern))
    paths = [f"{directory}/{name}" for name in names]
    return [Match(file_system, path, find_local_entry(path)) for path in paths]


def match_pattern(file_system: AbstractFileSystem, path: str) -> list[Match]:
    directory, _, name = path.rpartition("/")
    is_flat = has_magic(name) and not has_magic(directory) and "**" not in name
    if is_flat and isinstance(file_system, LocalFileSystem | NodeFileSystem):
        return match_names(file_system, directory, name)
    file_system.invalidate_cache()
    if not has_magic(path) or file_system.exists(path):
        return [Match(file_system, path, find_entry(file_system, path))]
    listing = sorted(file_system.glob(path, detail=True).items())
    return [Match(file_system, item[0], find_entry(file_system, *item)) for item in listing]


def match_datasets(file_system: TreeFileSystem, path: str) -> Iterator[Match]:
    """The files and Zarr stores under `path`, other than hidden ones."""
    entries = file_system.scan_directory(path)
    if any(name in entries for name in ZARR_GROUP_NAMES):
        yield Match(file_system, path, None)
        return
    for name, file in entries.items():
        if name.startswith("."):
            continue
        if file is None:
            yield from match_datasets(file_system, f"{path}/{name}")
        else:
            yield Match(file_system, file.path, file)


class Matcher:
    """Lists buckets through the nodes if a client is open and the operator allows the endpoint."""

    def __init__(self, patterns: list[str], storage_options: Mapping[str, Any]) -> None:
        self._storage_options = storage_options
        self._trees = TreeFileSystem()
        self._buckets = create_bucket_file_system(storage_options) if has_default_client() else None
        self._url_counts = Counter(item.rpartition("/")[0] for item in patterns if "://" in item)
        self._scans: dict[str, dict[str, StoredFile | None]] = {}

    def _match_bucket_url(self, file_system: BucketFileSystem, url: str) -> list[Match]:
        path = url.partition("://")[2].rstrip("/")
        directory, _, name = path.rpartition("/")
        if self._url_counts[url.rpartition("/")[0]] >= MIN_SCANNED_URL_COUNT:
            if directory not in self._scans:
                self._scans[directory] = file_system.scan_directory(directory)
            if name in self._scans[directory]:
                return [Match(file_system, path, self._scans[directory][name])]
        return match_pattern(file_system, path)

    def _match_stored_path(self, path: str) -> list[Match]:
        matches: list[Match] = []
        for match in match_pattern(self._trees, path.rstrip("/")):
            matches += [match] if match.file else match_datasets(self._trees, match.path)
        return matches

    def find_matches(self, pattern: str) -> list[Match]:
        if HASH_PATTERN.fullmatch(pattern) and not os.path.exists(pattern):
            return self._match_stored_path(pattern)
        if pattern.startswith("hashfold://"):
            return self._match_stored_path(pattern.removeprefix("hashfold://"))
        if ":" not in pattern:
            return match_pattern(LOCAL_FILE_SYSTEM, make_path_posix(pattern).rstrip("/") or "/")
        if self._buckets is not None and pattern.startswith(("s3://", "s3a://")):
            try:
                return self._match_bucket_url(self._buckets, pattern)
            except (ForbiddenError, UnavailableError):
                if importlib.util.find_spec("s3fs") is None:
                    raise
                self._buckets = None
        file_system, path = fsspec.url_to_fs(pattern, **self._storage_options)
        return match_pattern(file_system, path.rstrip("/"))


@pause_collector()
def expand_paths(
    paths: StrPath | Iterable[StrPath], storage_options: Mapping[str, Any] | None
) -> list[Match]:
    patterns = [
        os.fspath(item) for item in ([paths] if isinstance(paths, str | os.PathLike) else paths)
    ]
    if not patterns:
        raise FileNotFoundError("paths is empty")
    matcher, matches = Matcher(patterns, storage_options or {}), []
    for pattern in patterns:
        if not (found := matcher.find_matches(pattern)):
            raise FileNotFoundError(f"no file matches {pattern!r}")
        matches += found
    return matches
