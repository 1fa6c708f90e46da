"""Reads a Zarr store so that its metadata, coordinates and chunk listings are of one version."""

import asyncio
import posixpath
from collections.abc import AsyncIterator
from typing import Any

from fsspec import AbstractFileSystem
from zarr.abc.buffer import Buffer
from zarr.abc.store import OffsetByteRequest, RangeByteRequest, Store, SuffixByteRequest

from hashfold.arrays.expressions.storage import StoredFile, plan_listings
from hashfold.arrays.input.listing import find_entry, list_files, match_names
from hashfold.arrays.input.versions import check_version, create_change_error, read_version
from hashfold.arrays.output.staging import INTERNAL_PREFIXES
from hashfold.arrays.planning.collector import pause_collector
from hashfold.errors import InvalidInputError, UnsupportedFormatError

METADATA_NAMES = (".zarray", ".zattrs", ".zgroup", "zarr.json")


class SnapshotStore(Store):
    """Each key keeps the version in which it was first seen, or reading it is an error."""

    supports_writes = supports_deletes = False
    supports_listing = True

    def __init__(self, file_system: AbstractFileSystem, path: str) -> None:
        super().__init__(read_only=True)
        self.file_system, self.path = file_system, path
        self._token = object()
        # `None` for a key that is absent.
        self._files: dict[str, StoredFile | None] = {}
        self._listings: dict[str, dict[str, StoredFile]] = {}
        # Zarr and xarray read each document several times.
        self._documents: dict[str, bytes] = {}

    def __eq__(self, other: object) -> bool:
        return self is other

    def __repr__(self) -> str:
        return self.path

    def _get_path(self, key: str) -> str:
        """The store's path is empty at the root of an archive."""
        return "/".join(filter(None, [self.path, key]))

    @pause_collector()
    def _list_files(self, prefix: str) -> dict[str, StoredFile]:
        path = self._get_path(prefix)
        directory = path.lstrip("/")
        return {
            file.path.lstrip("/").removeprefix(directory).lstrip("/"): file
            for file in list_files(self.file_system, path)
        }

    def check_absence(self, name: str, inner_key: str) -> None:
        """Fails if a chunk of the array `name` was written since. Each plan lists it once."""
        if (listings := plan_listings.get()) is not None:
            if (self._token, name) not in listings:
                self.file_system.invalidate_cache()
                listings[self._token, name] = self._list_files(name)
            if file := listings[self._token, name].get(inner_key):
                raise create_change_error(file)

    def list_array_files(self, name: str) -> dict[str, StoredFile]:
        """By their paths in the directory of the array `name`."""
        if name not in self._listings:
            files = self._list_files(name)
            for key, file in [*self._files.items()]:
                array_name, _, inner_key = key.partition("/")
                if array_name == name and files.get(inner_key) != file:
                    raise InvalidInputError(
                        f"{self.path}/{key} changed while it was opened; open it again"
                    )
            self._listings[name] = files
        return self._listings[name]

    def _find_file(self, key: str) -> StoredFile | None:
        name, _, inner_key = key.partition("/")
        if name in self._listings:
            return self._listings[name].get(inner_key)
        if key not in self._files:
            try:
                file = find_entry(self.file_system, self._get_path(key))
            except (FileNotFoundError, NotADirectoryError):
                file = None
            self._files.setdefault(key, file)
        return self._files[key]

    def read_key(self, key: str, start: int = 0, end: int | None = None) -> bytes | None:
        if (file := self._find_file(key)) is None:
            return None
        if key.rpartition("/")[2] not in METADATA_NAMES:
            return read_version(file, start, end)
        if key not in self._documents:
            self._documents[key] = read_version(file)
        return self._documents[key][start:end]

    def check_metadata(self) -> None:
        """Call it after the last listing. A writer that replaces an array replaces its metadata."""
        for file in filter(None, map(self._find_file, self._documents)):
            check_version(file)

    async def get(self, key: str, prototype: Any, byte_range: Any = None) -> Buffer | None:
        bounds: tuple[int, ...] = ()
        match byte_range:
            case RangeByteRequest():
                bounds = (byte_range.start, byte_range.end)
            case OffsetByteRequest():
                bounds = (byte_range.offset,)
            case SuffixByteRequest():
                bounds = (-byte_range.suffix,)
        contents = await asyncio.to_thread(self.read_key, key, *bounds)
        return None if contents is None else prototype.buffer.from_bytes(contents)

    async def get_partial_values(self, prototype: Any, key_ranges: Any) -> list[Buffer | None]:
        return [await self.get(key, prototype, byte_range) for key, byte_range in key_ranges]

    async def exists(self, key: str) -> bool:
        return await asyncio.to_thread(self._find_file, key) is not None

    async def set(self, key: str, value: Buffer) -> None:
        self._check_writable()

    async def delete(self, key: str) -> None:
        self._check_writable()

    async def list_dir(self, prefix: str) -> AsyncIterator[str]:
        """Only the directories, since nothing else can be a member of a group."""
        path = self._get_path(prefix.strip("/"))
        for pattern in ("*", ".*"):
            for match in await asyncio.to_thread(match_names, self.file_system, path, pattern):
                name = match.path.rpartition("/")[2]
                if match.file is None and not name.startswith(INTERNAL_PREFIXES):
                    # Zarr would look for it with a slash instead, and omit it.
                    if "\\" in name:
                        raise UnsupportedFormatError(
                            f"Zarr cannot open {match.path}, whose name has a backslash; rename it"
                        )
                    yield name

    async def list_prefix(self, prefix: str) -> AsyncIterator[str]:
        for key in await asyncio.to_thread(self._list_files, prefix.strip("/")):
            yield posixpath.join(prefix, key)

    def list(self) -> AsyncIterator[str]:
        return self.list_prefix("")
