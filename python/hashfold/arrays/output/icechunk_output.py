"""Adds a write to an Icechunk session, whole or not at all. The session's commit publishes it."""

import contextlib
import json
import os
import sys
import uuid
from collections.abc import AsyncIterator
from types import ModuleType, SimpleNamespace
from typing import Any

import fsspec
import xarray as xr

from hashfold import _native
from hashfold.arrays.compat.import_hooks import hook_on_import
from hashfold.arrays.compat.xarray_hooks import Original, install_hook
from hashfold.arrays.compat.zarr_event_loop import sync
from hashfold.arrays.input import icechunk_session
from hashfold.arrays.input.icechunk_session import ChunkObject, RepositoryLocation
from hashfold.arrays.output.computing import has_results
from hashfold.arrays.output.postcondition import check_staged_store
from hashfold.arrays.output.process_locks import lock_name
from hashfold.arrays.output.remote_writer import LazyChunks, RemoteStore, connect_nodes
from hashfold.arrays.output.staged_store import (
    apply_to_keys,
    create_buffer,
    is_metadata,
    rank_key,
    read_bytes,
)
from hashfold.errors import ConcurrentWriteError, InvalidInputError

# The endpoints and buckets that have passed `check_conditional_writes`.
_checked_buckets: set[tuple[str | None, str]] = set()


def check_conditional_writes(location: RepositoryLocation) -> None:
    """On a server that ignores conditions, one of two concurrent commits is silently lost."""
    identity = location.storage_options["endpoint_url"], location.bucket
    if identity in _checked_buckets:
        return
    file_system = fsspec.filesystem("s3", **location.storage_options)
    key = f"{location.prefix}/.hashfold-probe-{uuid.uuid4().hex}".removeprefix("/")
    request = {"Bucket": location.bucket, "Key": key}
    file_system.call_s3("put_object", Body=b"probe", **request)
    try:
        # Icechunk updates a branch under the first, and creates one under the second.
        for header, value in [("If-Match", f'"{"0" * 32}"'), ("If-None-Match", "*")]:
            condition = {header.replace("-", ""): value}
            try:
                file_system.call_s3("put_object", Body=b"probe", **condition, **request)
            except OSError as error:
                response = getattr(error.__cause__, "response", {})
                if response.get("ResponseMetadata", {}).get("HTTPStatusCode") != 412:
                    raise
            else:
                raise InvalidInputError(
                    f"the server of the bucket {location.bucket!r} ignores {header}, so an "
                    "Icechunk commit could replace another one; write a plain Zarr store to a new "
                    "prefix instead"
                )
    finally:
        # The credentials need not allow a deletion.
        with contextlib.suppress(OSError):
            file_system.call_s3("delete_object", **request)
    _checked_buckets.add(identity)


class SessionStore(RemoteStore):
    def __init__(self, target: Any) -> None:
        target._check_writable()
        self._session = target.session
        self._location = icechunk_session.find_location(self._session)
        if self._location is not None:
            check_conditional_writes(self._location)
        super().__init__(target)

    def _acquire_lock(self) -> contextlib.AbstractContextManager[None]:
        """Threads may share a session. Icechunk itself detects conflicts between sessions."""
        return lock_name(self._session.snapshot_id)

    async def is_empty(self, prefix: str) -> bool:
        """Icechunk lists only the prefix of a group or an array."""
        return not await self.exists(f"{prefix.strip('/')}/zarr.json".lstrip("/"))

    async def list_dir(self, prefix: str) -> AsyncIterator[str]:
        """Icechunk would read all of an array's chunk references to list its directory."""
        key = f"{prefix.strip('/')}/zarr.json"
        if not self._is_hidden(key) and is_array_document(self._base_documents.get(key)):
            for name in ("c", "zarr.json"):
                yield name
        else:
            async for name in super().list_dir(prefix):
                yield name

    def connect_nodes(self) -> _native.BucketConnection | None:
        location = self._location and icechunk_session.find_location(self._session)
        if location is None or not location.takes_plain_chunks:
            return None
        return connect_nodes(location.bucket, location.storage_options)

    def _write_node_chunks(self, chunks: LazyChunks) -> dict[str, ChunkObject]:
        """Their IDs are random, like Icechunk's own: its garbage collection goes by their age."""
        if self._location is None:
            return {}
        ids = {key: os.urandom(icechunk_session.CHUNK_ID_BYTES) for key in chunks.node_chunks}
        format_key = self._location.format_chunk_key
        sizes = self._create_objects({format_key(ids[key]): chunks.node_chunks[key] for key in ids})
        return {key: ChunkObject(ids[key], size) for key, size in zip(ids, sizes, strict=True)}

    def _check_documents(self) -> None:
        """Fails if another thread has changed metadata on which this write depends."""
        for key, base in [*self._base_documents.items()]:
            current = read_bytes(self.target, key)
            is_same_group = not is_array_document(current) and current == read_bytes(self, key)
            if current != base and not is_same_group:
                raise ConcurrentWriteError(
                    f"another writer changed {key} in the session during this write; repeat it"
                )

    def _send_key(self, key: str) -> None:
        if key in self._staged_keys:
            sync(self.target.set(key, create_buffer((self._staged.root / key).read_bytes())))
            self._release_chunk(key)
        else:
            sync(self.target.delete(key))

    def _change_session(self, chunks: LazyChunks, objects: dict[str, ChunkObject]) -> None:
        for prefix in self._cleared_prefixes:
            sync(self.target.delete_dir(prefix))
        keys = self._staged_keys | self._deleted_keys
        # Icechunk takes a group before its members, and an array before its chunks.
        for key in sorted(filter(is_metadata, keys), key=rank_key, reverse=True):
            if read_bytes(self._staged, key) != read_bytes(self.target, key):
                self._send_key(key)
        apply_to_keys(self._send_key, [key for key in keys if not is_metadata(key)])
        chunks.stream_chunks(chunks.streamed_chunks, self._send_key)
        if objects:
            icechunk_session.register_chunks(self._session, objects)
            # This fails unless Icechunk finds the objects where the nodes wrote them.
            key = min(objects, key=lambda key: objects[key].size_bytes)
            if len(read_bytes(self.target, key) or b"") != objects[key].size_bytes:
                raise InvalidInputError(f"the session cannot read chunk {key}, which a node wrote")

    def _restore_session(self, earlier_session: Any) -> None:
        # Icechunk 1 remembers a discarded change of an array's shape, and then refuses the merge.
        for key in filter(is_metadata, self._staged_keys):
            earlier = self._base_documents.get(key)
            if earlier is not None and not self._is_hidden(key):
                sync(self.target.set(key, create_buffer(earlier)))
        self._session.discard_changes()
        self._session.merge(earlier_session)

    def publish_changes(self, chunks: LazyChunks) -> None:
        check_staged_store(self)
        objects = self._write_node_chunks(chunks)
        self.lock_target()
        self._check_documents()
        self.check_updated_chunks()
        earlier_session = icechunk_session.copy_session(self._session)
        try:
            self._change_session(chunks, objects)
        except BaseException:
            self._restore_session(earlier_session)
            raise


def is_array_document(contents: bytes | None) -> bool:
    return contents is not None and json.loads(contents).get("node_type") == "array"


class DatasetWriter:
    """Replaces the writer of `icechunk.xarray.to_icechunk`, and passes its work to `to_zarr`."""

    def __init__(self, dataset: xr.Dataset, **options: Any) -> None:
        self._dataset, self._options = dataset, options
        self.writer = SimpleNamespace(targets=[])

    def _open_group(self, **options: Any) -> None:
        self._options |= options

    def write_metadata(self, encoding: Any = None) -> None:
        self._options["encoding"] = encoding

    def write_eager(self) -> None:
        self._dataset.to_zarr(zarr_format=3, consolidated=False, **self._options)

    def write_lazy(self, **_: Any) -> Any:
        """The caller merges the returned session if the dataset has Dask variables."""
        if self._dataset.__dask_graph__() is None:
            return None
        session = self._options["store"].session
        # Icechunk 1 gives this writer a fork, and later versions the user's own session.
        is_fork = sys.modules["icechunk"].__version__.startswith("1.")
        return session if is_fork else icechunk_session.copy_without_changes(session)


def create_writer(original: Original, dataset: xr.Dataset, **options: Any) -> Any:
    return (DatasetWriter if has_results(dataset) else original)(dataset, **options)


def hook_module(module: ModuleType) -> None:
    """A hook of `to_icechunk` itself would miss a program that has already imported that name."""
    install_hook("_XarrayDatasetWriter", module)(create_writer)


hook_on_import("icechunk.xarray", hook_module)
