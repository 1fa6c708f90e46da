"""Runs xarray's Zarr writer on the staged store of a directory, or of a store in this process."""

import contextlib
from collections.abc import Callable, Mapping
from typing import Any

import zarr
from zarr.storage import StorePath

from hashfold.arrays.expressions.storage import set_variable
from hashfold.arrays.output import zarr_output
from hashfold.arrays.output.staged_directory import StagedDirectory
from hashfold.errors import ConcurrentWriteError


def write_staged_store(
    write_store: Callable[..., Any], options: Mapping[str, Any], writes_all_chunks: bool
) -> Any:
    """`options` are those of `to_zarr`. Only a directory may have `compute=False`."""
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
    store, path = zarr_output.stage_store(options.get("store"), options.get("storage_options"))
    overrides = {"store": StorePath(store, path) if path else store, "storage_options": None}
    try:
        if holds_lock:
            store.lock_target()
        writer = zarr_output.ZarrWriter(store, writes_all_chunks)
        writer.writes_template = not options["compute"]
        with set_variable(zarr_output.current_writer, writer):
            result = write_store(**{**options, **overrides})
        writer.finish_writes()
    except BaseException:
        store.abort_changes()
        raise
    finally:
        store.unlock_target()
    if writer.writes_template:
        assert isinstance(store, StagedDirectory)
        return store.defer_commit(result, writer.writes_region)
    store.remove_directory()
    group = result.zarr_group
    result.zarr_group = zarr.Group(
        zarr.AsyncGroup(group.metadata, StorePath(store.target, group.path))
    )
    result._cache_members = False
    return result
