"""Presents one version of an Icechunk repository as files, which pass through the client."""

import asyncio
import re
import uuid
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from zarr.abc.store import RangeByteRequest
from zarr.buffer import default_buffer_prototype
from zarr.storage import MemoryStore

from hashfold.arrays.compat.zarr_event_loop import collect_aiterator, sync
from hashfold.arrays.expressions.storage import StoredFile
from hashfold.arrays.input.file_systems import NodeFileSystem
from hashfold.arrays.input.icechunk_session import copy_session, is_in_memory
from hashfold.errors import HashfoldError

# The path of the root group.
ROOT_PATH = "repository"
DOWNLOAD_THREAD_COUNT = 16
CHUNK_KEY_PATTERN = re.compile(r"(?P<array_path>.*)/c(?P<coordinates>(/\d+)*)")


def freeze_store(store: Any) -> Any:
    """A store with the present contents of `store`, whatever its session writes afterwards."""
    if store.session.read_only and not store.session.has_uncommitted_changes:
        return store
    if not is_in_memory(store.session):
        return copy_session(store.session).store
    keys = collect_aiterator(store.list())
    return MemoryStore({key: sync(store.get(key, default_buffer_prototype())) for key in keys})


class IcechunkFileSystem(NodeFileSystem):
    """All files have the same `version`, which identifies all in `store` but virtual chunks."""

    protocol = "icechunk"

    def __init__(self, store: Any, version: str) -> None:
        super().__init__()
        self._store, self._version = store, version

    @classmethod
    def from_store(cls, store: Any) -> "IcechunkFileSystem":
        frozen = freeze_store(store)
        session = getattr(frozen, "session", None)
        is_committed = session is not None and not session.has_uncommitted_changes
        return cls(frozen, frozen.session.snapshot_id if is_committed else uuid.uuid4().hex)

    def _describe_keys(self, keys: Sequence[str]) -> list[StoredFile]:
        async def get_sizes() -> list[int]:
            return list(await asyncio.gather(*map(self._store.getsize, keys)))

        pairs = zip(keys, sync(get_sizes()), strict=True)
        return [StoredFile(f"{ROOT_PATH}/{key}", size, self._version, self) for key, size in pairs]

    def _has_node(self, path: str) -> bool:
        return bool(sync(self._store.exists(f"{path}/zarr.json".partition("/")[2])))

    def list_files(self, path: str) -> list[StoredFile]:
        prefix = f"{path}/".partition("/")[2]
        keys = collect_aiterator(self._store.list_prefix(prefix))
        return self._describe_keys([key for key in keys if key.startswith(prefix)])

    def scan_directory(self, path: str, prefix: str = "") -> dict[str, StoredFile | None]:
        """`path` is a group."""
        names = collect_aiterator(self._store.list_dir(path.partition("/")[2]))
        return {
            name: self.find_entry(f"{path}/{name}") for name in names if name.startswith(prefix)
        }

    def find_entry(self, path: str) -> StoredFile | None:
        key = path.partition("/")[2]
        # Icechunk raises an error for a key that is neither metadata nor a chunk.
        is_chunk = CHUNK_KEY_PATTERN.fullmatch(f"/{key}")
        if self._has_node(path):
            return None
        if (is_chunk or path.endswith("/zarr.json")) and sync(self._store.exists(key)):
            return self._describe_keys([key])[0]
        raise FileNotFoundError(self.unstrip_protocol(path))

    def is_immutable(self, file: StoredFile) -> bool:
        """A virtual chunk is a range of another file, which can change without a commit."""
        if (session := getattr(self._store, "session", None)) is None:
            return True
        from icechunk import ChunkType

        if not (match := CHUNK_KEY_PATTERN.fullmatch(file.path.removeprefix(ROOT_PATH))):
            return file.path.endswith("/zarr.json")
        coordinates = list(map(int, match["coordinates"].split("/")[1:]))
        kind = session.chunk_type(match["array_path"] or "/", coordinates)
        return kind in (ChunkType.INLINE, ChunkType.NATIVE)

    def read_range(self, file: StoredFile, start: int, end: int) -> bytes:
        request = None if (start, end) == (0, file.size) else RangeByteRequest(start, end)
        key = file.path.partition("/")[2]
        return bytes(sync(self._store.get(key, default_buffer_prototype(), request)).to_bytes())

    def get(self, paths: Sequence[str], local_paths: Sequence[str]) -> None:
        from icechunk import IcechunkError

        def download_file(path: str, local_path: str) -> None:
            try:
                value = sync(self._store.get(path.partition("/")[2], default_buffer_prototype()))
            except IcechunkError as error:
                raise HashfoldError(f"cannot read {path}: {error}") from error
            Path(local_path).write_bytes(value.to_bytes())

        with ThreadPoolExecutor(DOWNLOAD_THREAD_COUNT) as pool:
            list(pool.map(download_file, paths, local_paths))
