"""Runs xarray's Zarr writer on the staged store of a directory, or of a store in this process."""

import contextlib
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import zarr
from zarr.storage import StorePath

from hashfold.arrays.compat.zarr_event_loop import sync
from hashfold.arrays.expressions.storage import set_variable
from hashfold.arrays.input.icechunk_session import is_icechunk_store
from hashfold.arrays.output import templates, zarr_output
from hashfold.arrays.output.postcondition import check_staged_store
from hashfold.arrays.output.staged_store import StagedStore
from hashfold.arrays.output.value_hooks import is_staged
from hashfold.errors import ConcurrentWriteError


def redirect_options(options: Mapping[str, Any], store: StagedStore, path: str) -> dict[str, Any]:
    """Makes the call with `options` write to `path` in `store`.

    xarray neither reads nor writes consolidated metadata, which may be stale.
    """
    location = StorePath(store, path) if path else store
    options = {**options, "store": location, "storage_options": None, "consolidated": False}
    # Zarr would create a new group, and its ancestors again, in its default format.
    is_in_group = bool(path or (options.get("group") or "").strip("/"))
    has_format_2 = not sync(store.exists("zarr.json")) and not is_icechunk_store(store.target)
    has_format_2 = has_format_2 and sync(store.exists(".zgroup"))
    if is_in_group and has_format_2 and options.get("zarr_format") is None:
        options["zarr_format"] = 2
    return options


def write_unstaged_store(
    write_store: Callable[..., Any], options: Mapping[str, Any], store: StagedStore, path: str
) -> Any:
    """For tasks that must write to the target of `store`. A trial makes any refusal first."""
    with set_variable(is_staged, True):
        try:
            trial_options = redirect_options(options, store, path)
            write_store(**trial_options | {"compute": False})
            check_staged_store(store)
        finally:
            store.abort_changes()
        return write_store(**{**options, "zarr_format": trial_options.get("zarr_format")})


def write_staged_store(
    write_store: Callable[..., Any], options: Mapping[str, Any], writes_all_chunks: bool
) -> Any:
    """`options` are those of `to_zarr`."""
    # An append's chunks depend on the store's length.
    if options.get("append_dim") is None:
        with contextlib.suppress(ConcurrentWriteError):
            return write_once(write_store, options, writes_all_chunks, holds_lock=False)
    return write_once(write_store, options, writes_all_chunks, holds_lock=True)


def write_once(
    write_store: Callable[..., Any],
    options: Mapping[str, Any],
    writes_all_chunks: bool,
    holds_lock: bool,
) -> Any:
    """Without `holds_lock`, other writers are excluded only from the commit."""
    store, path = zarr_output.stage_store(options)
    with abort_on_error(store):
        if holds_lock:
            store.lock_target()
        result = run_writer(
            write_store, options, zarr_output.ZarrWriter(store, writes_all_chunks), path
        )
    group = result.zarr_group
    result.zarr_group = zarr.Group(
        zarr.AsyncGroup(group.metadata, StorePath(store.target, group.path))
    )
    result._cache_members = False
    return result


def write_template(
    write_store: Callable[..., Any], options: Mapping[str, Any], deferred_type: type
) -> list[tuple[Any, Any, Any]]:
    """Commits a new store without the values of `deferred_type`. Returns the omitted writes."""
    store, path = zarr_output.stage_store(options)
    # Other programs fill a template, and may omit chunks.
    writer = zarr_output.ZarrWriter(store, records_regions=False)
    writer.deferred_type = deferred_type
    with abort_on_error(store):
        store.lock_target()
        templates.check_new_store(options)
        run_writer(write_store, options, writer, path)

    def open_committed_array(array: Any) -> Any:
        location = StorePath(store.target, array.path)
        return zarr.Array(zarr.AsyncArray(array.metadata, location, array._async_array._config))

    return [
        (source, open_committed_array(target), region)
        for source, target, region in writer.deferred_writes
    ]


@contextlib.contextmanager
def abort_on_error(store: StagedStore) -> Iterator[None]:
    """Also releases the lock of `store`, and removes its staging directory."""
    try:
        yield
    except BaseException:
        store.abort_changes()
        raise
    finally:
        store.unlock_target()
    store.remove_directory()


def run_writer(
    write_store: Callable[..., Any],
    options: Mapping[str, Any],
    writer: zarr_output.ZarrWriter,
    path: str,
) -> Any:
    """Writes to `path` in the store of `writer`, and commits that."""
    is_update = options.get("mode") == "r+" or (
        options.get("mode") is None and options.get("region") is not None
    )
    if options.get("consolidated") in (None, True) and not is_update:
        writer.consolidated_path = path
    with set_variable(zarr_output.current_writer, writer):
        result = write_store(**redirect_options(options, writer.store, path))
    writer.finish_writes()
    return result
