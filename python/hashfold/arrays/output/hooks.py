"""Makes each of xarray's writers leave either the earlier output or the whole new one.

xarray creates an output first and fills it afterwards. Each hook here changes a call only if that
call writes a lazy array or a computed one, or overwrites an array that names a computation.
"""

import contextlib
import functools
import importlib
import inspect
import os
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import xarray as xr
from xarray.backends import CachingFileManager, writers
from xarray.backends.common import ArrayWriter, _normalize_path
from xarray.backends.h5netcdf_ import H5NetCDFArrayWrapper
from xarray.core.utils import is_remote_uri

from hashfold.arrays.array import LazyArray
from hashfold.arrays.compat.xarray_hooks import Original, install_hook, is_lazy
from hashfold.arrays.expressions.storage import set_variable
from hashfold.arrays.output import (
    remote_targets,
    templates,
    zarr_hooks,  # noqa: F401 (a hook)
    zarr_output,
)
from hashfold.arrays.output.computing import (
    compute_into_memory,
    compute_object,
    compute_on_cluster,
    has_results,
    is_dask_variable,
    label_chunks,
    list_all_variables,
)
from hashfold.arrays.output.encodings import widen_encodings
from hashfold.arrays.output.legacy_backups import check_templates
from hashfold.arrays.output.local_zarr import (
    write_staged_store,
    write_template,
    write_unstaged_store,
)
from hashfold.arrays.output.staged_files import stage_files
from hashfold.arrays.output.value_hooks import is_checked, is_staged

WRITABLE_TYPES = (xr.Dataset, xr.DataArray, xr.DataTree)


def has_dask_arrays(item: Any) -> bool:
    return any(map(is_dask_variable, list_all_variables(item)))


def is_deferred(item: Any, options: Mapping[str, Any]) -> bool:
    """Whether xarray would write some variables of `item` after the call has returned."""
    is_chunked = any(variable.chunks is not None for variable in list_all_variables(item))
    return is_chunked and not options.get("compute", True)


def get_dask_scheduler(item: Any, store_options: Mapping[str, Any]) -> Any:
    """The scheduler that the user has selected for the Dask variables of `item`, or `None`."""
    if not has_dask_arrays(item):
        return None
    import dask

    return store_options.get("scheduler") or dask.config.get("scheduler", None)


def is_distributed(scheduler: Any) -> bool:
    is_client = "Client" in type(getattr(scheduler, "__self__", scheduler)).__name__
    return is_client or scheduler in ("dask.distributed", "distributed")


def choose_local_scheduler(scheduler: Any) -> Any:
    """For a write that only this process can stage.

    Tasks that are meant for a process pool may not be thread-safe, so they run one at a time.
    """
    if scheduler is None or is_distributed(scheduler):
        return "threads"
    from dask.base import get_scheduler, named_schedulers

    is_threaded = get_scheduler(scheduler=scheduler) is named_schedulers["threads"]
    return scheduler if is_threaded or isinstance(scheduler, ThreadPoolExecutor) else "synchronous"


def bind_options(original: Original, *args: Any, **options: Any) -> dict[str, Any]:
    """All arguments but the first, by name."""
    signature = inspect.signature(original)
    _, *pairs = signature.bind(*args, **options).arguments.items()
    options = dict(pairs)
    return {**options.pop("kwargs", {}), **options}


def create_result(options: Mapping[str, Any], result: Any) -> Any:
    """Of a call that has written all values, as xarray does from memory with `compute=False`."""
    if options.get("compute", True):
        return result
    # Importing Dask takes half a second.
    from dask.delayed import delayed

    return delayed(lambda: None)()


def find_local_file(target: Any) -> Path | None:
    """The regular file that the `target` of `to_netcdf` names. It need not exist."""
    path = _normalize_path(target)
    if not isinstance(path, str) or is_remote_uri(path) or "#mode=" in path:
        return None
    return Path(path) if os.path.isfile(path) or not os.path.exists(path) else None


@contextlib.contextmanager
def stage_netcdf_files(targets: Sequence[Any], mode: str) -> Iterator[list[Any]]:
    """Replaces those of `targets` that name regular files by temporary paths."""
    paths = {index: path for index, path in enumerate(map(find_local_file, targets)) if path}
    with stage_files(list(paths.values()), keeps_contents=mode != "w") as staged_paths:
        replacements = dict(zip(paths, staged_paths, strict=True))
        yield [replacements.get(index, target) for index, target in enumerate(targets)]


@install_hook("_dataset_concat", importlib.import_module("xarray.structure.concat"))
def concatenate_datasets(original: Original, datasets: Any, *args: Any, **options: Any) -> Any:
    """A later write would round each coordinate to the encoding of its first part."""
    combined = original(datasets := list(datasets), *args, **options)
    return widen_encodings(combined, datasets) if has_results(combined) else combined


@install_hook("to_netcdf", *WRITABLE_TYPES)
def write_netcdf(original: Original, item: Any, /, *args: Any, **options: Any) -> Any:
    if is_staged.get() or not has_results(item):
        return original(item, *args, **options)
    options = bind_options(original, item, *args, **options)
    key = "filepath" if isinstance(item, xr.DataTree) else "path"
    path = find_local_file(options.get(key))
    if is_deferred(item, options):
        templates.check_new_netcdf(options.get(key))
    computed = compute_object(item, compute_into_memory)

    def write_file(target: Any, **overrides: Any) -> Any:
        with set_variable(is_staged, True):
            return original(computed, **options | {key: target} | overrides)

    if path is None:
        return write_file(options.get(key))
    if is_deferred(computed, options):
        with templates.create_file(path):
            return write_file(path)
    with stage_files([path], keeps_contents=options.get("mode", "w") != "w") as [staged_path]:
        if is_deferred(item, options):
            templates.check_new_path(path)
        write_file(staged_path, compute=True)
    return create_result(options, None)


class FlushedArray(H5NetCDFArrayWrapper):
    """HDF5 writes a dataset's buffer when that is closed, and h5py only prints an error there."""

    def __setitem__(self, key: Any, value: Any) -> None:
        with self.datastore.lock:
            variable = self.get_array(needs_lock=False)  # type: ignore[no-untyped-call]
            # This reference keeps the dataset open until it is flushed.
            dataset = variable._h5ds
            variable[key] = value
            dataset.flush()
            if self.datastore.autoclose:
                self.datastore.close(needs_lock=False)


@install_hook("prepare_variable", xr.backends.H5NetCDFStore)
def prepare_flushed_variable(
    original: Original, store: Any, name: str, *args: Any, **options: Any
) -> Any:
    target, source = original(store, name, *args, **options)
    if is_staged.get():
        target = FlushedArray(name, store)  # type: ignore[no-untyped-call]
    return target, source


@install_hook("delayed_close_after_writes", writers)
def close_deferred_store(original: Original, writes: Any, store: Any) -> Any:
    """Closes a file that xarray reopens when a task needs it.

    Other programs can then read the template, and HDF5's lock excludes no worker.
    """
    if is_staged.get() and isinstance(getattr(store, "_manager", None), CachingFileManager):
        store.close()
    return original(writes, store)


@install_hook("save_mfdataset", xr)
def write_netcdf_files(original: Original, datasets: Any, *args: Any, **options: Any) -> Any:
    if not any(isinstance(item, xr.Dataset) and has_results(item) for item in datasets):
        return original(datasets, *args, **options)
    options = bind_options(original, datasets, *args, **options)
    if any(is_deferred(item, options) for item in datasets if isinstance(item, xr.Dataset)):
        for target in options["paths"]:
            templates.check_new_netcdf(target)
    computed = [
        compute_into_memory(item) if isinstance(item, xr.Dataset) else item for item in datasets
    ]
    with (
        stage_netcdf_files(options["paths"], options.get("mode", "w")) as targets,
        set_variable(is_staged, True),
    ):
        original(computed, **options | {"paths": targets, "compute": True})
    return create_result(options, None)


@install_hook("to_netcdf", writers)
def write_one_of_netcdf_files(original: Original, item: Any, /, *args: Any, **options: Any) -> Any:
    """For a `save_mfdataset` that was imported by name before this package."""
    if is_staged.get() or not (options.get("multifile") and has_results(item)):
        return original(item, *args, **options)
    options = bind_options(original, item, *args, **options)
    target, _ = options.pop("path_or_file"), options.pop("multifile")
    if is_deferred(item, options):
        templates.check_new_netcdf(target)
    item.to_netcdf(target, **options | {"compute": True})
    return ArrayWriter(), SimpleNamespace(close=lambda: None, sync=lambda: None)


def may_omit_chunks(item: Any, options: Mapping[str, Any]) -> bool:
    encodings = list((options.get("encoding") or {}).values())
    if isinstance(item, xr.DataTree):
        encodings = [encoding for group in encodings for encoding in group.values()]
    encodings += [options, *(variable.encoding for variable in list_all_variables(item))]
    return any(encoding.get("write_empty_chunks") is False for encoding in encodings)


def count_lazy_bytes(item: Any) -> int:
    return sum(variable.nbytes for variable in list_all_variables(item) if is_lazy(variable))


def write_remote_zarr(
    original: Original, item: Any, options: dict[str, Any], target: remote_targets.RemoteTarget
) -> Any:
    """A result for a bucket stays on the nodes. Dask's tasks run at once, in this process."""
    defers_dask_arrays = is_deferred(item, options) and has_dask_arrays(item)
    target.check_options(options, defers_dask_arrays)
    lazy_bytes = count_lazy_bytes(item)
    is_large = lazy_bytes > zarr_output.MIN_STREAMED_BYTES
    defers_lazy_arrays = is_deferred(item, options) and not defers_dask_arrays
    if target.is_session() and defers_lazy_arrays and templates.is_creation(options):
        template = compute_object(item, label_chunks)
        write_store = functools.partial(original, template, **options | {"compute": True})
        target.write_dataset(remote_targets.ZarrCall(write_store, options, False, True, LazyArray))
        return templates.defer_lazy_arrays(item, options)
    if target.is_session() and defers_dask_arrays and not is_large:
        # The caller commits the session, after the tasks or, for a template, without them.
        computed = compute_object(item, compute_into_memory)
        write_store = functools.partial(original, computed)
        return write_unstaged_store(write_store, options, *target.stage_session())
    is_streamed = is_large or (lazy_bytes > 0 and target.is_in_bucket())
    computed = compute_object(item, compute_on_cluster if is_streamed else compute_into_memory)
    store_options = dict(options.get("chunkmanager_store_kwargs") or {})
    store_options["scheduler"] = choose_local_scheduler(get_dask_scheduler(computed, store_options))
    overrides = {"compute": True, "chunkmanager_store_kwargs": store_options}
    writes_all_chunks = options.get("compute", True) and not may_omit_chunks(computed, options)
    if writes_all_chunks:
        overrides["write_empty_chunks"] = True
    write_store = functools.partial(original, computed, **options | overrides)
    call = remote_targets.ZarrCall(write_store, options, writes_all_chunks, is_streamed)
    return create_result(options, target.write_dataset(call))


def check_appended_store(options: Mapping[str, Any], path: Path) -> None:
    """The new chunks would count as filling the template of an earlier release at `path`."""
    if options.get("append_dim") is not None:
        check_templates([], [f"{path}/{options.get('group') or ''}"])


def write_zarr_template(original: Original, item: Any, options: dict[str, Any]) -> Any:
    """xarray defers one kind of chunked array, so lazy ones are written at once beside Dask's."""
    templates.check_new_store(options)
    options = options | {"compute": True}
    if not has_dask_arrays(item):
        write_store = functools.partial(original, compute_object(item, label_chunks))
        write_template(write_store, options, LazyArray)
        return templates.defer_lazy_arrays(item, options)
    from dask.array import Array

    is_streamed = count_lazy_bytes(item) > zarr_output.MIN_STREAMED_BYTES
    computed = compute_object(item, compute_on_cluster if is_streamed else compute_into_memory)
    writes = write_template(functools.partial(original, computed), options, Array)
    return templates.defer_dask_arrays(writes, options.get("chunkmanager_store_kwargs") or {})


@install_hook("to_zarr", *WRITABLE_TYPES)
def write_zarr(original: Original, item: Any, /, *args: Any, **options: Any) -> Any:
    """A large result stays out of memory."""
    options = bind_options(original, item, *args, **options)
    is_nested = is_checked()
    if is_nested or not (has_results(item) or remote_targets.is_repository_url(options)):
        path = None if is_nested else _normalize_path(options.get("store"))
        if isinstance(path, str) and not is_remote_uri(path):
            check_appended_store(options, Path(path))
        return original(item, **options)
    target, storage_options = options.get("store"), options.get("storage_options")
    if (remote := remote_targets.find_target(target, storage_options)) is not None:
        return write_remote_zarr(original, item, options, remote)
    if is_deferred(item, options):
        return write_zarr_template(original, item, options)
    location, inner_path = zarr_output.open_target(target, storage_options)
    if isinstance(location, Path):
        check_appended_store(options, location / inner_path)
    is_streamed = count_lazy_bytes(item) > zarr_output.MIN_STREAMED_BYTES
    computed = compute_object(item, compute_on_cluster if is_streamed else compute_into_memory)
    store_options = options.get("chunkmanager_store_kwargs") or {}
    scheduler = get_dask_scheduler(computed, store_options)
    write_store = functools.partial(original, computed)
    if is_streamed or not is_distributed(scheduler):
        store_options = {**store_options, "scheduler": choose_local_scheduler(scheduler)}
    elif not isinstance(location, Path):
        return write_unstaged_store(write_store, options, *zarr_output.stage_store(options))
    overrides = {"compute": True, "chunkmanager_store_kwargs": store_options}
    writes_all_chunks = not may_omit_chunks(computed, options)
    if writes_all_chunks:
        overrides["write_empty_chunks"] = True
    result = write_staged_store(write_store, options | overrides, writes_all_chunks)
    return create_result(options, result)
