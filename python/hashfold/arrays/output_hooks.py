"""Makes each of xarray's writers leave either the earlier output or the whole new one.

xarray creates an output first and fills it afterwards. Each hook here changes a call only if that
call writes a lazy array or a computed one, or overwrites an array that names a computation.
"""

import contextlib
import functools
import inspect
import os
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextvars import ContextVar
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np
import xarray as xr
import zarr
from xarray.backends import writers
from xarray.backends.common import ArrayWriter, _normalize_path
from xarray.coding.variables import NonStringCoder
from xarray.core.utils import is_remote_uri
from zarr.storage import StorePath

from hashfold.arrays import appending, encodings, relabeling, zarr_output
from hashfold.arrays.array import LazyArray
from hashfold.arrays.manager import describe_object
from hashfold.arrays.planner import Plan
from hashfold.arrays.results import (
    COMPUTATION_ATTRIBUTE,
    find_computation,
    find_variable_computation,
)
from hashfold.arrays.staging import stage_files, unwind_before_termination
from hashfold.arrays.storage import set_variable
from hashfold.arrays.xarray_hooks import Original, install_hook, is_lazy, list_variables
from hashfold.arrays.zarr_merging import ConcurrentWriteError
from hashfold.client import get_default_client
from hashfold.errors import StepFailedError

WRITABLE_TYPES = (xr.Dataset, xr.DataArray, xr.DataTree)
# The keys of an encoding that round values.
ROUNDING_KEYS = {"add_offset", "least_significant_digit", "scale_factor", "significant_digits"}


def list_all_variables(item: Any) -> list[xr.Variable]:
    items = (
        [node.to_dataset() for node in item.subtree] if isinstance(item, xr.DataTree) else [item]
    )
    return [variable for member in items for variable in list_variables(member)]


def has_results(item: Any) -> bool:
    variables = list_all_variables(item)
    return any(is_lazy(variable) or find_computation(variable._data) for variable in variables)


def has_dask_arrays(item: Any) -> bool:
    return any(variable.chunks and not is_lazy(variable) for variable in list_all_variables(item))


def is_deferred(item: Any, options: Mapping[str, Any]) -> bool:
    """Whether Dask writes some variables of `item` after the call has returned."""
    return has_dask_arrays(item) and not options.get("compute", True)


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
    """Other processes cannot write to a staged Zarr store.

    Tasks that are meant for a process pool may not be thread-safe, so they run one at a time.
    """
    if scheduler is None or is_distributed(scheduler):
        return "threads"
    from dask.base import get_scheduler, named_schedulers

    is_threaded = get_scheduler(scheduler=scheduler) is named_schedulers["threads"]
    return scheduler if is_threaded or isinstance(scheduler, ThreadPoolExecutor) else "synchronous"


def label_variables(item: Any, computed: Any, computations: list[str | None]) -> Any:
    """A copy of `computed`, with the computation hashes and the blocks of `item` as its chunks."""
    computed = computed.copy(deep=False)
    triples = zip(list_variables(item), list_variables(computed), computations, strict=True)
    for variable, result, hash in triples:
        if hash is not None:
            result.attrs = result.attrs | {COMPUTATION_ATTRIBUTE: hash}
        if isinstance(variable._data, LazyArray) and variable.ndim > 0 and variable.size > 0:
            # Zarr's chunks. The NetCDF backends ignore this key.
            chunk_shape = tuple(max(lengths) for lengths in variable._data.chunks)
            result.encoding = {"chunks": chunk_shape} | result.encoding
    return computed


def compute_into_memory(item: Any) -> Any:
    computed = item.compute() if is_lazy(item) else item
    computations = [
        find_variable_computation(computed, variable) for variable in list_variables(computed)
    ]
    return label_variables(item, computed, computations)


def compute_on_cluster(item: Any) -> Any:
    """Runs the job of `item.compute()`, and returns a copy whose variables read its tiles."""
    arrays, descriptions = describe_object(item)
    client = get_default_client()
    plan = Plan([array.expression for array in arrays], client, descriptions)
    _, hashes = plan.compute_tiles(client)
    indexes: dict[int, list[int]] = {}
    for index, array in enumerate(arrays):
        indexes.setdefault(id(array), []).append(index)
    computed, computations = item.copy(deep=False), []
    for variable, result in zip(list_variables(item), list_variables(computed), strict=True):
        if isinstance(variable._data, LazyArray):
            index = indexes[id(variable._data)].pop(0)
            result._data = LazyArray(plan.roots[index])
            computations.append(hashes.get(index))
        else:
            computations.append(find_variable_computation(item, variable))
    return label_variables(item, computed, computations)


def compute_object(item: Any, compute: Callable[[Any], Any]) -> Any:
    """A tree takes one job for each node."""
    if not isinstance(item, xr.DataTree):
        return compute(item)
    tree: Any = item.root.copy(deep=False)[item.path]
    for node, original in zip(tree.subtree, item.subtree, strict=True):
        computed = compute(original.to_dataset())
        node.dataset = computed.drop_vars(
            computed.variables.keys()
            - original._node_coord_variables.keys()
            - original.data_vars.keys()
        )
    return tree


def bind_options(original: Original, *args: Any, **options: Any) -> dict[str, Any]:
    """All arguments but the first, by name."""
    signature = inspect.signature(original)
    _, *pairs = signature.bind(*args, **options).arguments.items()
    options = dict(pairs)
    return {**options.pop("kwargs", {}), **options}


def create_result(options: Mapping[str, Any], result: Any) -> Any:
    """The values are written at once even with `compute=False`, as xarray does from memory."""
    if options.get("compute", True):
        return result
    # Importing Dask takes half a second.
    from dask.delayed import delayed

    return delayed(lambda: None)()


@contextlib.contextmanager
def stage_netcdf_files(targets: Sequence[Any], mode: str) -> Iterator[list[Any]]:
    """Replaces those of `targets` that name regular files by temporary paths."""
    paths = {
        index: Path(path)
        for index, path in enumerate(map(_normalize_path, targets))
        if isinstance(path, str) and not is_remote_uri(path) and "#mode=" not in path
        if os.path.isfile(path) or not os.path.exists(path)
    }
    with stage_files(list(paths.values()), keeps_contents=mode != "w") as staged_paths:
        replacements = dict(zip(paths, staged_paths, strict=True))
        yield [replacements.get(index, target) for index, target in enumerate(targets)]


# Set while a hook runs xarray's writer, which may call another hooked one.
_is_staged: ContextVar[bool] = ContextVar("is_staged", default=False)


@install_hook("to_netcdf", *WRITABLE_TYPES)
def write_netcdf(original: Original, item: Any, /, *args: Any, **options: Any) -> Any:
    if _is_staged.get() or not has_results(item):
        return original(item, *args, **options)
    options = bind_options(original, item, *args, **options)
    computed = compute_object(item, compute_into_memory)
    key = "filepath" if isinstance(item, xr.DataTree) else "path"
    if options.get(key) is None or is_deferred(computed, options):
        with set_variable(_is_staged, True):
            return original(computed, **options)
    with (
        stage_netcdf_files([options[key]], options.get("mode", "w")) as [target],
        set_variable(_is_staged, True),
    ):
        original(computed, **options | {key: target, "compute": True})
    return create_result(options, None)


@install_hook("save_mfdataset", xr)
def write_netcdf_files(original: Original, datasets: Any, *args: Any, **options: Any) -> Any:
    if not any(isinstance(item, xr.Dataset) and has_results(item) for item in datasets):
        return original(datasets, *args, **options)
    options = bind_options(original, datasets, *args, **options)
    computed = [
        compute_into_memory(item) if isinstance(item, xr.Dataset) else item for item in datasets
    ]
    with (
        stage_netcdf_files(options["paths"], options.get("mode", "w")) as targets,
        set_variable(_is_staged, True),
    ):
        original(computed, **options | {"paths": targets, "compute": True})
    return create_result(options, None)


@install_hook("to_netcdf", writers)
def write_one_of_netcdf_files(original: Original, item: Any, /, *args: Any, **options: Any) -> Any:
    """For a `save_mfdataset` that was imported by name before this package."""
    if _is_staged.get() or not (options.get("multifile") and has_results(item)):
        return original(item, *args, **options)
    options = bind_options(original, item, *args, **options) | {"compute": True}
    del options["multifile"]
    item.to_netcdf(options.pop("path_or_file"), **options)
    return ArrayWriter(), SimpleNamespace(close=lambda: None, sync=lambda: None)


def is_encoding_exact(variable: xr.Variable, encoding: Mapping[Any, Any]) -> bool:
    """Whether a reader gets the values of `variable` back."""
    is_rounded = any(encoding.get(key) is not None for key in ROUNDING_KEYS) or encoding.get(
        "filters"
    )
    return not is_rounded and np.can_cast(variable.dtype, encoding.get("dtype") or variable.dtype)


def remove_inexact_computations(variables: Mapping[Any, xr.Variable]) -> dict[Any, xr.Variable]:
    """The attribute promises that a replay gives the stored values."""
    variables = dict(variables)
    for name, variable in variables.items():
        if COMPUTATION_ATTRIBUTE in variable.attrs and not is_encoding_exact(
            variable, variable.encoding
        ):
            variables[name] = variable.copy(deep=False)
            del variables[name].attrs[COMPUTATION_ATTRIBUTE]
    return variables


def is_true_on_cluster(condition: xr.Variable) -> bool:
    """Downloads no result: a step fails if it converts a missing value to an integer."""
    checked = condition.astype(np.float64).where(condition).astype(np.int8)
    try:
        compute_on_cluster(xr.Dataset({"range_check": checked}))
    except StepFailedError:
        return False
    return True


def find_unsafe_values(variable: xr.Variable, dtype: np.dtype[Any]) -> xr.Variable | None:
    """Examples of the values of the lazy `variable` that a cast to `dtype` may silently change."""
    if dtype.kind == "b":
        is_complete = variable.notnull().all()
        # The download tells a missing value from another failure of the job.
        if variable.dtype.kind != "f" or is_true_on_cluster(is_complete) or is_complete.compute():
            return None
        return xr.Variable("missing", [np.nan], variable.attrs, variable.encoding)
    # A step fails on a missing integer, but wraps one that is out of range.
    limits = np.iinfo(dtype)
    low, high = (item.astype(np.float64).round() for item in (variable.min(), variable.max()))
    if is_true_on_cluster((low >= float(limits.min)) & (high <= float(limits.max))):
        return None
    return encodings.compute_extremes(variable)


@install_hook("encode", NonStringCoder)
def cast_variable(original: Original, coder: Any, variable: xr.Variable, name: Any = None) -> Any:
    """xarray encodes all variables of a group before it writes any."""
    cast = original(coder, variable, name)
    if (
        (_is_staged.get() or zarr_output.current_writer.get() is not None)
        and variable.size > 0
        and variable.dtype.kind in "iuf"
        and cast.dtype.kind in "biu"
        and not np.can_cast(variable.dtype, cast.dtype)
    ):
        if is_lazy(variable):
            if (examples := find_unsafe_values(variable, cast.dtype)) is not None:
                encodings.check_integer_cast(examples, original(coder, examples, name))
        elif variable.chunks is None:
            encodings.check_integer_cast(variable, cast)
    return cast


@install_hook("store", xr.backends.common.AbstractWritableDataStore)
def store_netcdf_variables(
    original: Original, store: Any, variables: Any, *args: Any, **options: Any
) -> None:
    """xarray keeps the attributes of an existing variable, whose computation this outdates."""
    variables = remove_inexact_computations(variables)
    existing = getattr(getattr(store, "ds", None), "variables", {})
    if existing and _is_staged.get():
        stored_variables = relabeling.open_variables(
            existing, lambda name: store.open_store_variable(name, existing[name])
        )
        relabeling.check_shared_coordinates(stored_variables, variables)
        variables |= relabeling.select_unchanged_times(stored_variables, variables)
    for name, variable in variables.items():
        if name not in existing:
            continue
        stored = store.open_store_variable(name, existing[name])
        if COMPUTATION_ATTRIBUTE in stored.attrs | variable.attrs:
            variables[name] = variable.copy(deep=False)
            if not is_encoding_exact(variable, stored.attrs | {"dtype": stored.dtype}):
                variables[name].attrs.pop(COMPUTATION_ATTRIBUTE, None)
            variables[name].attrs.setdefault(COMPUTATION_ATTRIBUTE, "")
        if _is_staged.get():
            variables[name] = encodings.adopt_stored_encoding(variables[name], stored)
    original(store, variables, *args, **options)


@install_hook("store", xr.backends.ZarrStore)
def store_zarr_variables(
    original: Original, store: Any, variables: Any, attributes: Any, *args: Any, **options: Any
) -> None:
    if (writer := zarr_output.current_writer.get()) is not None and store._mode != "w":
        appending.check_undecoded_times(store, variables)
        if store._append_dim is not None:
            for name in appending.list_static_names(store, variables, attributes):
                path = (store.zarr_group.store_path / str(name)).path
                writer.store.static_paths.add(path)
                if store._write_region is None:
                    writer.store.whole_static_paths.add(path)
            appending.prepare_append(store, variables, attributes)
            variables = appending.omit_ignored_variables(store, variables)
        elif store._write_region is None:
            relabeling.check_shared_coordinates(
                relabeling.open_variables(store.array_keys(), store.open_store_variable),
                variables,
                lambda name: store.members[name].nchunks_initialized > 0,
            )
    variables = remove_inexact_computations(variables)
    existing_names = () if store._mode == "w" else store.array_keys()
    for name, variable in variables.items():
        if name in existing_names and COMPUTATION_ATTRIBUTE in variable.attrs:
            stored = store.open_store_variable(name)
            if not is_encoding_exact(
                variable, stored.encoding | stored.attrs | {"dtype": stored.dtype}
            ):
                variables[name] = variable.copy(deep=False)
                del variables[name].attrs[COMPUTATION_ATTRIBUTE]
    original(store, variables, attributes, *args, **options)


def choose_encodings(
    writer: zarr_output.ZarrWriter, store: Any, variables: Any, explicit_names: Collection[Any]
) -> None:
    """The call's `encoding` has the variables `explicit_names`."""
    zarr_format = store.zarr_group.metadata.zarr_format
    existing_names = () if store._mode == "w" else store.array_keys()
    for name, variable in variables.items():
        if name in existing_names:
            continue
        path = (store.zarr_group.store_path / str(name)).path
        defaults = writer.store.choose_key_encoding(
            path, zarr_format, store._consolidate_on_close, variable.ndim
        )
        # An ancestor's readers decode the new chunks by the metadata of this array.
        earlier = writer.store.get_described_array(path)
        if not variable.encoding.keys() & {"compressor", "compressors"}:
            if earlier is not None:
                defaults["compressors"] = earlier.compressors
            elif is_lazy(variable):
                defaults |= writer.choose_encoding(zarr_format)
        variable.encoding = defaults | variable.encoding
        has_layout = (variable.chunks and not is_lazy(variable)) or (
            name in explicit_names and variable.encoding.keys() & {"chunks", "shards"}
        )
        if earlier is not None and earlier.shape == variable.shape and not has_layout:
            variable.encoding |= {"chunks": earlier.chunks, "shards": earlier.shards}


def keep_manifests_valid(store: Any, variables: Any, existing: Mapping[str, Any]) -> None:
    """For xarray's own write. A chunk that a manifest lists counts as lost if Zarr omits it."""
    listed_arrays = {
        name: existing[name]
        for name, variable in variables.items()
        if name in existing and store._append_dim not in variable.dims
        if COMPUTATION_ATTRIBUTE in existing[name].attrs or zarr_output.has_manifest(existing[name])
    }
    if listed_arrays and store._write_empty is None:
        store._write_empty = True
    for name, array in listed_arrays.items():
        if not store._write_empty and array.shape == variables[name].shape:
            zarr_output.remove_manifests(array)


@install_hook("set_variables", xr.backends.ZarrStore)
def write_zarr_variables(
    original: Original,
    store: Any,
    variables: Any,
    check_encoding_set: Collection[Any],
    *args: Any,
    **options: Any,
) -> None:
    """xarray keeps the attributes of an existing array, whose computation this write outdates."""
    group, writer = store.zarr_group, zarr_output.current_writer.get()
    existing = dict(store.arrays()) if store._mode not in ("w", "w-") else {}
    labeled_names = [
        name
        for name, variable in variables.items()
        if name in existing and COMPUTATION_ATTRIBUTE in {*existing[name].attrs, *variable.attrs}
    ]
    if writer is not None:
        writer.writes_region = store._write_region is not None
        if store._append_dim is None:
            writer.store.overwritten_paths.update(
                existing[name].path for name in variables if name in existing
            )
            # A new variable must have the lengths of the others.
            if not variables.keys() <= existing.keys():
                writer.store.fixed_arrays.update({item.path: item for item in existing.values()})
        if existing:
            appending.check_time_units(store, variables)
        choose_encodings(writer, store, variables, check_encoding_set)
    else:
        keep_manifests_valid(store, variables, existing)
    lazy_variables = {name: item for name, item in variables.items() if is_lazy(item)}
    original(
        store,
        {name: item for name, item in variables.items() if not is_lazy(item)},
        check_encoding_set,
        *args,
        **options,
    )
    if lazy_variables:
        # No two writers share a chunk of these, whatever their blocks.
        checks = store._safe_chunks, store._align_chunks
        store._safe_chunks = store._align_chunks = False
        original(store, lazy_variables, check_encoding_set, *args, **options)
        store._safe_chunks, store._align_chunks = checks
    for name in labeled_names:
        variable = variables[name]
        is_whole = existing[name].shape == variable.shape and store._append_dim not in variable.dims
        hash = variable.attrs.get(COMPUTATION_ATTRIBUTE, "") if is_whole else ""
        change = (existing[name].path, group.metadata.zarr_format, hash)
        if writer is not None and writer.writes_region:
            # An append may change the metadata while the chunks are written.
            writer.attribute_changes.append(change)
        else:
            zarr_output.set_computation(group.store, *change)
    replaces_arrays = existing and store._append_dim is None and store._write_region is None
    # `mode="r+"` promises to change no metadata.
    if writer is not None and replaces_arrays and store._mode != "r+":
        stored = relabeling.open_variables(existing, store.open_store_variable)
        for name, units in relabeling.find_changed_units(stored, variables).items():
            zarr_output.set_attribute(
                group.store, existing[name].path, group.metadata.zarr_format, "units", units
            )


@install_hook("add", ArrayWriter)
def add_array_write(
    original: Original, writer: Any, source: Any, target: Any, region: Any = None
) -> None:
    zarr_writer = zarr_output.current_writer.get()
    if zarr_writer is None or not zarr_writer.add_write(source, target, region):
        original(writer, source, target, region)


def may_omit_chunks(item: Any, options: Mapping[str, Any]) -> bool:
    encodings = list((options.get("encoding") or {}).values())
    if isinstance(item, xr.DataTree):
        encodings = [encoding for group in encodings for encoding in group.values()]
    encodings += [options, *(variable.encoding for variable in list_all_variables(item))]
    return any(encoding.get("write_empty_chunks") is False for encoding in encodings)


@install_hook("to_zarr", *WRITABLE_TYPES)
def write_zarr(original: Original, item: Any, /, *args: Any, **options: Any) -> Any:
    """A large result, or one for a bucket, stays out of memory."""
    if zarr_output.current_writer.get() is not None or not has_results(item):
        return original(item, *args, **options)
    options = bind_options(original, item, *args, **options)
    target, storage_options = options.get("store"), options.get("storage_options")
    url = target if isinstance(target, str) and target.startswith("s3://") else None
    lazy_bytes = sum(variable.nbytes for variable in list_all_variables(item) if is_lazy(variable))
    is_streamed = lazy_bytes > (0 if url else zarr_output.MIN_STREAMED_BYTES)
    computed = compute_object(item, compute_on_cluster if is_streamed else compute_into_memory)
    store_options = options.get("chunkmanager_store_kwargs") or {}
    scheduler = get_dask_scheduler(computed, store_options)
    if not is_streamed and (is_deferred(computed, options) or is_distributed(scheduler)):
        with set_variable(_is_staged, True):
            return original(computed, **options)

    store_options = {**store_options, "scheduler": choose_local_scheduler(scheduler)}
    overrides = {"compute": True, "chunkmanager_store_kwargs": store_options}
    # Other programs fill a template, and may omit chunks.
    writes_all_chunks = options.get("compute", True) and not may_omit_chunks(computed, options)
    if writes_all_chunks:
        overrides["write_empty_chunks"] = True
    write_store = functools.partial(original, computed, **options | overrides)
    write_once = functools.partial(
        write_staged_store,
        write_store,
        target,
        storage_options,
        url if is_streamed else None,
        writes_all_chunks,
        options.get("mode") in ("w", "w-", None) and options.get("region") is None,
    )
    # An append's chunks depend on the store's length.
    if options.get("append_dim") is None:
        with contextlib.suppress(ConcurrentWriteError):
            return create_result(options, write_once(holds_lock=False))
    return create_result(options, write_once(holds_lock=True))


def write_staged_store(
    write_store: Callable[..., Any],
    target: Any,
    storage_options: Any,
    direct_url: str | None,
    writes_all_chunks: bool,
    creates_group: bool,
    holds_lock: bool,
) -> Any:
    """Without `holds_lock`, other writers may be excluded only from the commit."""
    store, path = zarr_output.stage_store(target, storage_options)
    writer, signal_handlers = None, contextlib.ExitStack()
    try:
        if store.writes_chunks_early:
            # A later array of the same name would adopt the chunks that a signal left.
            signal_handlers.enter_context(unwind_before_termination())
        # Two writers that create one group in a bucket would write and delete the same keys.
        if holds_lock or (creates_group and store.writes_chunks_early):
            store.lock_target()
        writer = zarr_output.ZarrWriter(store, direct_url, storage_options or {}, writes_all_chunks)
        with set_variable(zarr_output.current_writer, writer):
            result = write_store(
                store=StorePath(store, path) if path else store, storage_options=None
            )
        writer.finish_writes()
    except BaseException as error:
        store.abort_changes()
        # A deferred signal is raised after the commit, when the earlier attributes are outdated.
        if writer is not None and isinstance(error, Exception):
            # An empty attribute claims nothing, so the write's own error is the one to report.
            with contextlib.suppress(Exception):
                writer.restore_attributes()
        raise
    finally:
        with signal_handlers:
            store.unlock_target()
    store.remove_directory()
    group = result.zarr_group
    result.zarr_group = zarr.Group(
        zarr.AsyncGroup(group.metadata, StorePath(store.target, group.path))
    )
    result._cache_members = False
    return result
