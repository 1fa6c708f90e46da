"""Writes a plain Zarr store to an object store, once.

xarray writes as if to an empty store. `_native.export_tree` then decides whether the prefix may
take that tree, and in which order its files are written. This module only sends the requests.
"""

import contextlib
import hashlib
import json
import posixpath
import uuid
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np
import zarr
from zarr.abc.store import Store
from zarr.storage import FsspecStore, MemoryStore

from hashfold import _native
from hashfold.arrays.compat.zarr_event_loop import collect_aiterator, sync
from hashfold.arrays.input.file_systems import wait_for_interrupted_writes
from hashfold.arrays.output.remote_writer import LazyChunks, RemoteStore, connect_nodes
from hashfold.arrays.output.staged_store import (
    apply_to_keys,
    create_buffer,
    is_metadata,
    list_prefixes,
    read_bytes,
)
from hashfold.errors import ExistingStoreError, UnavailableError

UPDATE_ADVICE = """\
A plain Zarr store in a bucket is written once, by one call. Write to a new prefix, or first \
delete all objects under this one. To append, to write regions or groups, or to rewrite, use an \
Icechunk repository:
    repository = icechunk.Repository.open_or_create(icechunk.s3_storage(bucket=..., prefix=NEW))
    session = repository.writable_session("main")
    hashfold.open_dataset({url!r}).to_zarr(session.store)  # once, to copy an existing store
    dataset.to_zarr(session.store, ...)
    session.commit("Describe the change")"""
# The codes with which a server may refuse a conditional write that it does not implement.
UNSUPPORTED_CONDITION_CODES = ("InvalidArgument", "InvalidRequest", "NotImplemented", "501")


def create_refusal(url: str, cause: str) -> ExistingStoreError:
    return ExistingStoreError(f"cannot write {url}: {cause}. {UPDATE_ADVICE.format(url=url)}")


def get_error_code(error: OSError) -> str | None:
    code: str | None = getattr(error.__cause__, "response", {}).get("Error", {}).get("Code")
    return code


def decode_chunk(array: Any, contents: bytes) -> bytes:
    """The values of one of `array`'s chunks."""
    metadata = array.metadata.update_shape(array.shards or array.chunks)
    store = MemoryStore({metadata.encode_chunk_key((0,) * array.ndim): create_buffer(contents)})
    values = np.asarray(zarr.Array(zarr.AsyncArray(metadata, zarr.storage.StorePath(store)))[...])
    return repr(values.tolist()).encode() if values.dtype.kind in "OT" else values.tobytes()


class StoreObjects:
    """The objects of any Zarr store, which shows nothing outside itself."""

    def __init__(self, store: Any) -> None:
        self.store = store
        self.prefix = ""

    def list_keys(self, prefix: str) -> list[str]:
        return list(collect_aiterator(self.store.list_prefix(prefix)))

    def has_contents(self, key: str) -> bool:
        return bool(sync(self.store.exists(key)) and sync(self.store.getsize(key)))

    def read_object(self, key: str) -> bytes | None:
        return read_bytes(self.store, key)

    def put_if_absent(self, key: str, contents: bytes) -> bool:
        """Returns `False` if `key` may have other contents."""
        sync(self.store.set_if_not_exists(key, create_buffer(contents)))
        return False


class FileSystemObjects(StoreObjects):
    """Keys are relative to the first component of the store's path, such as its bucket."""

    def __init__(self, store: FsspecStore) -> None:
        super().__init__(store)
        self.root, _, self.prefix = store.fs._strip_protocol(store.path).rstrip("/").partition("/")
        self._has_refused_probe = False

    def list_keys(self, prefix: str) -> list[str]:
        self.store.fs.invalidate_cache()
        paths = sync(self.store.fs._find(f"{self.root}/{prefix}"))
        self.store.fs.invalidate_cache()
        return [path.partition("/")[2] for path in paths if not path.endswith("/")]

    def has_contents(self, key: str) -> bool:
        self.store.fs.invalidate_cache()
        with contextlib.suppress(FileNotFoundError, PermissionError):
            details = sync(self.store.fs._info(f"{self.root}/{key}"))
            return bool(details["type"] == "file" and details["size"])
        return False

    def read_object(self, key: str) -> bytes | None:
        with contextlib.suppress(FileNotFoundError):
            return bytes(sync(self.store.fs._cat_file(f"{self.root}/{key}")))
        return None

    def _refuses_conditions(self, key: str) -> bool:
        """Whether the server refuses to create an unused key beside `key` only with a condition."""
        if self._has_refused_probe:
            return True
        name = f"{_native.PENDING_NAME_PREFIX}{uuid.uuid4().hex}"
        path = posixpath.join(self.root, posixpath.dirname(key), name)
        try:
            sync(self.store.fs._pipe_file(path, b"probe", mode="create"))
        except OSError as error:
            if get_error_code(error) not in UNSUPPORTED_CONDITION_CODES:
                raise
            sync(self.store.fs._pipe_file(path, b"probe"))
            self._has_refused_probe = True
        finally:
            # The credentials need not allow a deletion.
            with contextlib.suppress(OSError):
                sync(self.store.fs._rm_file(path))
        return self._has_refused_probe

    def put_if_absent(self, key: str, contents: bytes) -> bool:
        try:
            sync(self.store.fs._pipe_file(f"{self.root}/{key}", contents, mode="create"))
        except OSError as error:
            code = get_error_code(error)
            if isinstance(error, FileExistsError) or code in ("PreconditionFailed", "412"):
                return False
            if code == "ConditionalRequestConflict":
                raise UnavailableError(f"another request interfered with {key!r}") from error
            if code not in UNSUPPORTED_CONDITION_CODES or not self._refuses_conditions(key):
                raise
            if self.has_contents(key):
                return False
            sync(self.store.fs._pipe_file(f"{self.root}/{key}", contents))
        return True


class ExportStore(RemoteStore):
    """Its keys are under `path` in `destination`. With `s3_options`, the nodes may write chunks."""

    takes_manifests = True

    def __init__(
        self, destination: Store, path: str, url: str, s3_options: Mapping[str, Any] | None
    ) -> None:
        super().__init__(MemoryStore())
        self._url, self._s3_options = url, s3_options
        self._objects = (
            FileSystemObjects(destination)
            if isinstance(destination, FsspecStore)
            else StoreObjects(destination)
        )
        self._prefix = "/".join(filter(None, [self._objects.prefix, path]))
        self._chunks = LazyChunks([], uses_nodes=False)
        self._listed_keys: set[str] = set()
        # By path. gzip records the time, so equal values give different bytes.
        self._gzip_arrays: dict[str, Any] = {}

    def __str__(self) -> str:
        return self._url

    def connect_nodes(self) -> _native.BucketConnection | None:
        if self._s3_options is None or not isinstance(self._objects, FileSystemObjects):
            return None
        return connect_nodes(self._objects.root, self._s3_options)

    def _format_key(self, name: str) -> str:
        return f"{self._prefix}/{name}" if self._prefix else name

    def _identify_contents(self, name: str, contents: bytes) -> str:
        """A text that is equal in each repetition of the write."""
        paths = self._gzip_arrays.keys() & list_prefixes(name)
        if is_metadata(name):
            contents = json.dumps(json.loads(contents), sort_keys=True).encode()
        elif paths:
            contents = decode_chunk(self._gzip_arrays[paths.pop()], contents)
        return hashlib.sha256(contents).hexdigest()

    def publish_changes(self, chunks: LazyChunks) -> None:
        for key in filter(is_metadata, self._staged_keys):
            document, path = read_bytes(self._staged, key) or b"", key.rpartition("/")[0]
            if b'gzip"' in document and {"shape", "zarr_format"} <= json.loads(document).keys():
                self._gzip_arrays[path] = zarr.open_array(self._staged, path=path, mode="r")
        self._chunks, files = chunks, chunks.identify_chunks()

        def identify_file(name: str) -> None:
            files[name] = self._identify_contents(name, (self._staged.root / name).read_bytes())

        apply_to_keys(identify_file, sorted(self._staged_keys, key=is_metadata))
        if self._s3_options is not None and isinstance(self._objects, FileSystemObjects):
            # The nodes may still be writing an export whose objects were deleted since.
            wait_for_interrupted_writes(self._objects.root, self._s3_options)
        if (cause := _native.export_tree(self, self._prefix, files)) is not None:
            raise create_refusal(self._url, cause)

    def list_keys(self, prefix: str) -> Sequence[str]:
        self._listed_keys = set(self._objects.list_keys(prefix))
        return sorted(self._listed_keys)

    def find_object(self, keys: Sequence[str]) -> str | None:
        return next(filter(self._objects.has_contents, keys), None)

    def _find_other_contents(self, key: str, contents: bytes) -> bytes | None:
        """Creates `key` unless it exists, and returns its contents if they differ."""
        if key not in self._listed_keys and self._objects.put_if_absent(key, contents):
            return None
        stored = self._objects.read_object(key)
        return None if stored == contents else stored or b""

    def create_object(self, key: str, text: str) -> bool:
        return self._find_other_contents(key, text.encode()) is None

    def _upload_file(self, name: str) -> None:
        # Zarr may omit a streamed chunk that has only the fill value.
        if name not in self._staged_keys:
            return
        key, contents = self._format_key(name), (self._staged.root / name).read_bytes()
        if (stored := self._find_other_contents(key, contents)) is None:
            return
        # Each codec raises its own error type for foreign bytes.
        with contextlib.suppress(Exception):
            if self._identify_contents(name, stored) == self._identify_contents(name, contents):
                return
        raise create_refusal(self._url, f"another writer has changed the object {key!r}")

    def write_files(self, names: Sequence[str]) -> None:
        chunks, selected_names = self._chunks, set(names)
        node_names = [name for name in names if name in chunks.node_chunks]
        self._create_objects(
            {self._format_key(name): chunks.node_chunks[name] for name in node_names}
        )

        def send_chunk(name: str) -> None:
            if name in selected_names:
                self._upload_file(name)
            self._release_chunk(name)

        chunks.stream_chunks(names, send_chunk)
        staged_names = selected_names - chunks.node_chunks.keys() - chunks.streamed_chunks.keys()
        apply_to_keys(self._upload_file, sorted(staged_names, key=is_metadata))
