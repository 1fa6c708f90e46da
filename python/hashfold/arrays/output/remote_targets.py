"""Writes to Zarr stores that other machines share: by an Icechunk transaction, or by an export."""

import contextlib
import itertools
import uuid
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple

import fsspec
import zarr
from xarray.backends.zarr import _get_mappers
from xarray.core.utils import is_remote_uri
from zarr.storage import FsspecStore, ObjectStore, StorePath, WrapperStore
from zarr.storage._common import make_store_path

from hashfold.arrays.compat.zarr_event_loop import sync
from hashfold.arrays.expressions.storage import set_variable
from hashfold.arrays.input import icechunk_session
from hashfold.arrays.input.file_systems import has_outdated_endpoint
from hashfold.arrays.input.icechunk_session import is_icechunk_store
from hashfold.arrays.output.export import ExportStore, FileSystemObjects, create_refusal
from hashfold.arrays.output.icechunk_output import SessionStore
from hashfold.arrays.output.remote_writer import RemoteStore, RemoteWriter
from hashfold.arrays.output.zarr_output import current_writer
from hashfold.errors import ConcurrentWriteError, ExistingStoreError, InvalidInputError

# No other machine writes to these file systems of fsspec, and stores of obstore.
LOCAL_PROTOCOLS = {"file", "local", "memory", "zip"}
LOCAL_OBJECT_STORES = ("LocalStore", "MemoryStore")
# Options of an s3fs instance that change none of its requests.
INSTANCE_OPTIONS = {"asynchronous", "skip_instance_cache", "use_listings_cache"}
MAX_REGION_ATTEMPT_COUNT = 8
# In a commit's metadata.
WRITE_ID_KEY = "hashfold_write_id"


class ZarrCall(NamedTuple):
    """A call of `to_zarr`."""

    # xarray's own method, which takes `options` unless they are overridden.
    write_store: Callable[..., Any]
    options: Mapping[str, Any]
    writes_all_chunks: bool
    has_lazy_arrays: bool
    # A template omits the values of arrays of this type.
    deferred_type: type | None = None


def list_protocols(file_system: Any) -> set[str]:
    protocol = file_system.protocol
    return {protocol} if isinstance(protocol, str) else set(protocol)


def unwrap_store(store: Any) -> Any:
    return unwrap_store(store._store) if isinstance(store, WrapperStore) else store


def is_remote_store(store: Any) -> bool:
    if isinstance(store, FsspecStore):
        file_system = getattr(store.fs, "sync_fs", store.fs)
        # A cache or a directory view wraps another file system.
        while isinstance(inner := vars(file_system).get("fs"), fsspec.AbstractFileSystem):
            file_system = inner
        return not list_protocols(file_system) & LOCAL_PROTOCOLS
    return isinstance(store, ObjectStore) and type(store.store).__name__ not in LOCAL_OBJECT_STORES


def run_writer(call: ZarrCall, store: RemoteStore, path: str, **overrides: Any) -> Any:
    try:
        writer = RemoteWriter(store, call.writes_all_chunks, call.has_lazy_arrays)
        writer.deferred_type = call.deferred_type
        with set_variable(current_writer, writer):
            staged = StorePath(store, path) if path else store
            result = call.write_store(store=staged, storage_options=None, **overrides)
        writer.finish_writes()
        return result
    finally:
        store.unlock_target()
        store.abort_changes()


def redirect_result(result: Any, location: StorePath) -> Any:
    """Makes xarray's store object, which `to_zarr` returns, refer to the published store."""
    group = result.zarr_group
    result.zarr_group = zarr.Group(zarr.AsyncGroup(group.metadata, location / group.path))
    result._cache_members = False
    return result


def write_session(call: ZarrCall, location: StorePath) -> Any:
    def write_once(holds_lock: bool) -> Any:
        store = SessionStore(location.store)
        if holds_lock:
            store.lock_target()
        # A snapshot has all metadata in one object already.
        result = run_writer(call, store, location.path, consolidated=False)
        return redirect_result(result, StorePath(location.store))

    with contextlib.suppress(ConcurrentWriteError):
        return write_once(holds_lock=False)
    return write_once(holds_lock=True)


def commit_session(repository: Any, session: Any, solver: Any) -> None:
    """After a lost reply, Icechunk repeats its request, which conflicts with its own commit."""
    base_id, write_id = session.snapshot_id, uuid.uuid4().hex
    try:
        session.commit("Write a dataset", {WRITE_ID_KEY: write_id}, rebase_with=solver)
    except Exception:
        snapshots = repository.ancestry(branch="main")
        later_snapshots = itertools.takewhile(lambda item: item.id != base_id, snapshots)
        if not any(item.metadata.get(WRITE_ID_KEY) == write_id for item in later_snapshots):
            raise


def commit_to_repository(call: ZarrCall, repository: Any, url: str) -> Any:
    import icechunk

    # Many writers may each fill a region, in any order. Any other write depends on its whole group.
    is_region = call.options.get("region") is not None and call.options.get("mode") in (None, "r+")
    for _ in range(MAX_REGION_ATTEMPT_COUNT if is_region else 1):
        session = repository.writable_session("main")
        result = write_session(call, StorePath(session.store))
        with contextlib.suppress(icechunk.ConflictError, icechunk.RebaseFailedError):
            if session.has_uncommitted_changes:
                solver = icechunk.ConflictDetector() if is_region else None
                commit_session(repository, session, solver)
            return result
    raise ConcurrentWriteError(
        f"another writer committed to {url} during this write, which changed nothing; open the "
        "repository again, and repeat the write"
    )


class RemoteTarget:
    def __init__(self, location: StorePath) -> None:
        self._location, store = location, location.store
        self._url = str(location)
        self._s3_options: dict[str, Any] | None = None
        if isinstance(store, FsspecStore):
            self._url = store.fs.unstrip_protocol(f"{store.path}/{location.path}".rstrip("/"))
            if "s3" in list_protocols(store.fs) and hasattr(store.fs, "call_s3"):
                options = store.fs.storage_options
                self._s3_options = {key: options[key] for key in options.keys() - INSTANCE_OPTIONS}

    def is_session(self) -> bool:
        return is_icechunk_store(self._location.store)

    def stage_session(self) -> tuple[SessionStore, str]:
        return SessionStore(self._location.store), self._location.path

    def is_in_bucket(self) -> bool:
        store: Any = self._location.store
        if self.is_session():
            return icechunk_session.find_location(store.session) is not None
        return self._s3_options is not None

    def _has_repository(self, path: str) -> bool:
        store: Any = self._location.store
        keys = (f"{path}/{key}".partition("/")[2] for key in icechunk_session.REPOSITORY_KEYS)
        return any(map(FileSystemObjects(store).has_contents, keys))

    def find_repository(self) -> Any:
        path = self._url.partition("://")[2]
        if self._s3_options is None or not self._has_repository(path):
            return None
        return icechunk_session.open_repository(path, self._s3_options)

    def _check_enclosing_prefixes(self) -> None:
        """No reader of a repository would see an export under its prefix."""
        parts = self._url.partition("://")[2].split("/")
        for length in range(1, len(parts)) if self._s3_options is not None else ():
            path, group = "/".join(parts[:length]), "/".join(parts[length:])
            if self._has_repository(path) and not self._has_repository(f"{path}/{group}"):
                raise ExistingStoreError(
                    f"cannot write {self._url}: it is inside the Icechunk repository s3://{path}. "
                    f"Write to that URL with group={group!r}, or to a prefix outside it"
                )

    def check_options(self, options: Mapping[str, Any], is_deferred: bool) -> None:
        """Refuses a write before its job runs."""
        self._check_enclosing_prefixes()
        if is_deferred and self.find_repository():
            raise InvalidInputError(
                f"compute=False with Dask variables cannot be one commit to {self._url}; write to "
                "the store of a session of that repository, and commit the session"
            )
        updates = [name for name in ("append_dim", "region") if options.get(name) is not None]
        updates += ["mode"] if options.get("mode") == "r+" else []
        if updates and not self.is_session() and not self.find_repository():
            cause = f"{updates[0]}={options[updates[0]]!r} would change an existing store"
            raise create_refusal(self._url, cause)

    def write_dataset(self, call: ZarrCall) -> Any:
        location = self._location
        if self.is_session():
            return write_session(call, location)
        if repository := self.find_repository():
            return commit_to_repository(call, repository, self._url)
        store = ExportStore(location.store, location.path, self._url, self._s3_options)
        return redirect_result(run_writer(call, store, ""), location)


def find_target(store: Any, storage_options: Mapping[str, Any] | None) -> RemoteTarget | None:
    """The arguments are those of `to_zarr`. Returns `None` for a store of this machine."""
    store = _get_mappers(storage_options=storage_options, store=store)[1]
    if isinstance(store, fsspec.FSMap) or (isinstance(store, str) and is_remote_uri(store)):
        options = None if storage_options is None else dict(storage_options)
        location = sync(make_store_path(store, storage_options=options))
        file_system: Any = getattr(location.store, "fs", None)
        if isinstance(store, str) and has_outdated_endpoint(file_system):
            # The nodes would write the chunks to one server, and s3fs the metadata to another.
            file_system.clear_instance_cache()
            location = sync(make_store_path(store, storage_options=options))
        store = location
    store, path = (store.store, store.path) if isinstance(store, StorePath) else (store, "")
    if is_icechunk_store(unwrap_store(store)):
        store._check_writable()
        return RemoteTarget(StorePath(unwrap_store(store), path))
    if not is_remote_store(unwrap_store(store)):
        return None
    store._check_writable()
    return RemoteTarget(StorePath(store, path))


def is_repository_url(options: Mapping[str, Any]) -> bool:
    """`options` are those of `to_zarr`. xarray alone would delete a repository with `mode="w"`."""
    store = options.get("store")
    if not (isinstance(store, str) and store.startswith(("s3://", "s3a://"))):
        return False
    target = find_target(store, options.get("storage_options"))
    return target is not None and target.find_repository() is not None
