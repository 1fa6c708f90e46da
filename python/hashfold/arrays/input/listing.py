"""Finds the files that paths, URLs and glob patterns name, with their versions."""

import contextlib
import errno
import fnmatch
import functools
import importlib.util
import os
import re
import stat
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping
from glob import has_magic
from pathlib import Path
from typing import Any, NamedTuple

import fsspec
import pandas as pd
from fsspec import AbstractFileSystem
from fsspec.implementations.local import LocalFileSystem, make_path_posix
from zarr.abc.store import Store

from hashfold import _native
from hashfold.arrays.expressions.storage import TIME_VERSION_MARK, StoredFile
from hashfold.arrays.input.file_systems import (
    BucketFileSystem,
    NodeFileSystem,
    TreeFileSystem,
    create_bucket_file_system,
)
from hashfold.arrays.input.icechunk_input import ROOT_PATH, IcechunkFileSystem
from hashfold.arrays.input.icechunk_session import is_icechunk_store
from hashfold.arrays.planning.collector import pause_collector
from hashfold.arrays.planning.results import METADATA_NAME
from hashfold.client import has_default_client
from hashfold.errors import (
    FilePermissionError,
    ForbiddenError,
    HashfoldError,
    InvalidInputError,
    MissingFileError,
    UnavailableError,
    UnreadableFileError,
)
from hashfold.graph import StrPath, format_file_version
from hashfold.refs import get_ref

SKELETON_NAME = "hashfold-dataset.nc"
HASH_PATTERN = re.compile("[0-9a-fA-F]{64}")
ZARR_GROUP_NAMES = (".zgroup", "zarr.json")
# Listing a bucket's directory takes fewer requests than describing this many of its objects.
MIN_SCANNED_URL_COUNT = 64
LOCAL_FILE_SYSTEM = LocalFileSystem()
FILE_ERRORS = {
    FileNotFoundError: MissingFileError,
    PermissionError: FilePermissionError,
    OSError: UnreadableFileError,
}
# s3fs reports a busy or failing server by these.
TRANSIENT_ERRNOS = (errno.EBUSY, getattr(errno, "EREMOTEIO", errno.EBUSY))


class Match(NamedTuple):
    file_system: AbstractFileSystem
    path: str
    # `None` for a directory.
    file: StoredFile | None


@contextlib.contextmanager
def convert_read_errors() -> Iterator[None]:
    """Turns the errors of file systems and format libraries into this package's."""
    try:
        yield
    except (HashfoldError, MemoryError, Warning):
        raise
    except OSError as error:
        if isinstance(error, ConnectionError | TimeoutError) or error.errno in TRANSIENT_ERRNOS:
            raise UnavailableError(str(error)) from error
        error_types = (item for base, item in FILE_ERRORS.items() if isinstance(error, base))
        raise next(error_types)(str(error)) from error
    except Exception as error:
        is_invalid = isinstance(error, ArithmeticError | LookupError | TypeError | ValueError)
        message = f"{type(error).__name__}: {error}"
        raise (InvalidInputError if is_invalid else HashfoldError)(message) from error


def get_remote_version(details: dict[str, Any]) -> str:
    # Servers differ in whether a listing quotes the ETag as a HEAD response does.
    if tag := str(details.get("ETag") or details.get("etag") or "").replace('"', ""):
        return f"{details['size']}:{tag}"
    key = next((key for key in ("LastModified", "mtime", "created") if details.get(key)), None)
    if key is None:
        raise InvalidInputError(
            f"{details['name']} has no ETag or modification time to detect changes by"
        )
    time = details[key]
    seconds = time if isinstance(time, int | float) else pd.Timestamp(time).timestamp()
    # A HEAD response has only whole seconds.
    return (
        f"{details['size']}{TIME_VERSION_MARK}{int(seconds) if key == 'LastModified' else seconds}"
    )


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
    if isinstance(file_system, BucketFileSystem | IcechunkFileSystem):
        yield from file_system.list_files(path)
    elif isinstance(file_system, LocalFileSystem):
        yield from map(StoredFile, *_native.list_local_files(path))
    elif hasattr(file_system, "split_path"):
        listing = file_system.find(path, detail=True).items()
        yield from filter(None, (find_entry(file_system, *item) for item in listing))
    else:
        for details in file_system.ls(path, detail=True):
            name = details["name"].rstrip("/")
            if details.get("islink") and _native.is_absent_entry(name):
                continue
            if file := find_entry(file_system, name, details):
                yield file
            elif name != path:
                yield from list_files(file_system, name)


def select_names(names: Collection[str], pattern: str) -> list[str]:
    """As in `glob`, a wildcard matches no leading dot. A literal match takes precedence."""
    if pattern in names:
        return [pattern]
    matches = fnmatch.filter(names, pattern)
    matches_hidden = pattern[0] == "."
    return sorted(name for name in matches if matches_hidden or not name.startswith("."))


def match_local_names(directory: str, pattern: str, skips_loops: bool) -> list[Match]:
    matches, names = [], [pattern]
    if has_magic(pattern):
        names = select_names(_native.list_output_names(directory or "/"), pattern)
    for name in names:
        path = f"{directory}/{name}"
        try:
            matches.append(Match(LOCAL_FILE_SYSTEM, path, find_local_entry(path)))
        except OSError as error:
            if error.errno not in (errno.ENOENT, errno.ELOOP):
                raise
            if skips_loops and error.errno == errno.ELOOP:
                continue
            # A broken link stands for a lost file or directory, unless a killed write left it.
            if os.path.islink(path) and not _native.is_absent_entry(path):
                raise
    return matches


def match_names(
    file_system: AbstractFileSystem, directory: str, pattern: str, skips_loops: bool = False
) -> list[Match]:
    """Like `glob` in one directory, but with one system call or listing entry for each file."""
    if isinstance(file_system, LocalFileSystem):
        return match_local_names(directory, pattern, skips_loops)
    if isinstance(file_system, NodeFileSystem):
        entries = file_system.scan_directory(directory, re.split(r"[*?[]", pattern)[0])
        names = select_names(entries, pattern)
        return [Match(file_system, f"{directory}/{name}", entries[name]) for name in names]
    listing = {item["name"].rstrip("/"): item for item in file_system.ls(directory, detail=True)}
    paths = {path.rpartition("/")[2]: path for path in listing if path != directory}
    return [
        Match(file_system, paths[name], find_entry(file_system, paths[name], listing[paths[name]]))
        for name in select_names(paths, pattern)
    ]


def is_cycle(path: str) -> bool:
    """Whether `path` is a link to a directory on the way to it."""
    return os.path.islink(path) and any(parent.samefile(path) for parent in Path(path).parents)


def is_searched(match: Match) -> bool:
    """Whether a pattern continues below `match`."""
    return match.file is None


def remove_aliases(matches: Iterable[Match]) -> Iterable[Match]:
    """Keeps the path with the fewest links to each local directory, and to each file in one."""
    describe_directory = functools.cache(
        lambda path: (os.path.realpath(path), sum(map(os.path.islink, [path, *Path(path).parents])))
    )
    entries: dict[tuple[str, str], list[tuple[int, str, Match]]] = {}
    for match in matches:
        is_directory = match.file is None
        directory, name = (match.path, "") if is_directory else os.path.split(match.path)
        real_path, link_count = describe_directory(directory)
        entries.setdefault((real_path, name), []).append((link_count, match.path, match))
    return [min(aliases, key=lambda alias: alias[:2])[2] for aliases in entries.values()]


def remove_links_to_matches(matches: list[Match]) -> list[Match]:
    """Omits a path through a link, such as `latest`, to a directory that matches itself."""
    directories = [
        item.path if item.file is None else os.path.dirname(item.path) for item in matches
    ]
    distinct_directories = set(directories)
    if len(distinct_directories) < 2:
        return matches
    base = os.path.commonpath(directories)
    real_base = os.path.realpath(base)
    own_paths = {
        item: os.path.join(real_base, os.path.relpath(item, base)) for item in distinct_directories
    }
    own_paths = {item: os.path.normpath(path) for item, path in own_paths.items()}
    targets = {item: os.path.realpath(item) for item in distinct_directories}
    unlinked_paths = {targets[item] for item in targets if targets[item] == own_paths[item]}
    return [
        match
        for match, item in zip(matches, directories, strict=True)
        if targets[item] == own_paths[item] or targets[item] not in unlinked_paths
    ]


def match_components(
    file_system: AbstractFileSystem, directory: str, patterns: list[str]
) -> Iterator[Match]:
    """fsspec's `glob` omits a directory that it cannot list, and matches hidden names."""
    pattern, *rest = patterns
    if pattern == "**":
        yield from match_components(file_system, directory, rest or ["*"])
        is_local = isinstance(file_system, LocalFileSystem)
        for match in match_names(file_system, directory, "*", skips_loops=True):
            if is_searched(match) and not (is_local and is_cycle(match.path)):
                yield from match_components(file_system, match.path, patterns)
        return
    for match in match_names(file_system, directory, pattern):
        if not rest:
            yield match
        elif is_searched(match):
            yield from match_components(file_system, match.path, rest)


def match_pattern(file_system: AbstractFileSystem, path: str) -> list[Match]:
    file_system.invalidate_cache()
    components = path.split("/")
    # In an HTTP URL, `?` starts the query.
    if not has_magic(path) or path.startswith(("http://", "https://")):
        return [Match(file_system, path, find_entry(file_system, path))]
    index = next(index for index, item in enumerate(components) if has_magic(item))
    patterns = list(filter(None, components[index:]))
    matches: Iterable[Match] = match_components(file_system, "/".join(components[:index]), patterns)
    if "**" in patterns and isinstance(file_system, LocalFileSystem):
        matches = remove_aliases(matches)
    elif isinstance(file_system, LocalFileSystem):
        matches = remove_links_to_matches(list(matches))
    return sorted({match.path: match for match in matches}.values(), key=lambda match: match.path)


def is_result_tree(file_system: AbstractFileSystem | None, path: str) -> bool:
    """Whether `path` is a published dataset, or the result of one variable."""
    if not isinstance(file_system, TreeFileSystem):
        return False
    names = file_system.scan_directory(path).keys()
    is_variable = METADATA_NAME in names and any(name.partition(".")[0] == "tile" for name in names)
    return is_variable or SKELETON_NAME in names


def resolve_ref(path: str) -> str:
    """Replaces `NAME` or the start of `NAME@VERSION/PATTERN` by the hash of that version."""
    if HASH_PATTERN.fullmatch(path.partition("/")[0]):
        return path
    name, separator, rest = path.rstrip("/").partition("@")
    version, _, pattern = rest.partition("/")
    return f"{get_ref(name + separator + version).hash}/{pattern}"


def match_datasets(file_system: TreeFileSystem, path: str) -> Iterator[Match]:
    """The files and Zarr stores under `path`, other than hidden ones."""
    entries = file_system.scan_directory(path)
    if any(name in entries for name in ZARR_GROUP_NAMES) or is_result_tree(file_system, path):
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
        # The order of the pattern that was stored.
        return sorted(matches, key=lambda item: item.path)

    def find_matches(self, pattern: str) -> list[Match]:
        if HASH_PATTERN.fullmatch(pattern) and not os.path.exists(pattern):
            return self._match_stored_path(pattern)
        if pattern.startswith("hashfold://"):
            return self._match_stored_path(resolve_ref(pattern.removeprefix("hashfold://")))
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
@convert_read_errors()
def expand_paths(
    paths: StrPath | Iterable[StrPath] | Store, storage_options: Mapping[str, Any] | None
) -> list[Match]:
    if isinstance(paths, Store):
        if not is_icechunk_store(paths):
            raise InvalidInputError(f"paths is {paths!r}, expected paths or an Icechunk store")
        return [Match(IcechunkFileSystem.from_store(paths), ROOT_PATH, None)]
    patterns = [
        os.fspath(item) for item in ([paths] if isinstance(paths, str | os.PathLike) else paths)
    ]
    if not patterns:
        raise MissingFileError("paths is empty")
    matcher, matches = Matcher(patterns, storage_options or {}), []
    for pattern in patterns:
        if not (found := matcher.find_matches(pattern)):
            raise MissingFileError(f"no file matches {pattern!r}")
        matches += found
    return matches
