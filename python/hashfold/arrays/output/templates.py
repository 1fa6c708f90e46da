"""Writes with `compute=False`, which create a *template*: an output without its chunked values.

No plain store can show its earlier data to readers and a template to the writers of regions at
once, so only a new store may get a template. Nothing needs to be restored after a crash then.
"""

import contextlib
import functools
import io
import os
import posixpath
import threading
import uuid
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NoReturn

import xarray as xr
from xarray.backends.common import _normalize_path
from zarr.abc.store import Store
from zarr.storage import LocalStore

from hashfold import _native
from hashfold.arrays.compat.xarray_hooks import is_lazy
from hashfold.arrays.compat.zarr_event_loop import sync
from hashfold.arrays.output.computing import compute_object
from hashfold.arrays.output.groups import TIME_KEYS, open_zarr_group
from hashfold.arrays.output.staged_files import resolve_output
from hashfold.arrays.output.staging import lock_output
from hashfold.arrays.output.zarr_output import open_target
from hashfold.errors import ConcurrentWriteError, ExistingStoreError

UPDATE_ADVICE = """\
Omit compute=False, which replaces or updates the output in one atomic step, or write to a new \
path. To defer a change of existing data, use an Icechunk repository:
    repository = icechunk.Repository.open_or_create(icechunk.local_filesystem_storage(NEW_PATH))
    session = repository.writable_session("main")
    dataset.to_zarr(session.store, compute=False, ...).compute()
    session.commit("Describe the change")"""


def create_refusal(output: object) -> ExistingStoreError:
    return ExistingStoreError(
        f"cannot write {output} with compute=False, since it already has data. {UPDATE_ADVICE}"
    )


def check_new_path(path: Path) -> None:
    """An empty file or directory, as from `tempfile`, has no data."""
    if path.exists() and (
        _native.list_output_names(str(path)) if path.is_dir() else path.stat().st_size
    ):
        raise create_refusal(path)


def check_new_netcdf(target: Any) -> None:
    """`target` is that of `to_netcdf`: a path, a `file://` URL, or a binary stream."""
    if isinstance(target := _normalize_path(target), str):
        # The NetCDF library writes a Zarr store for a URL with the fragment `#mode=nczarr`.
        check_new_path(Path(target.removeprefix("file://").partition("#mode=")[0]))
    elif isinstance(target, io.IOBase) and target.seekable():
        position, size = target.tell(), target.seek(0, os.SEEK_END)
        target.seek(position)
        if size > 0:
            raise create_refusal(target)


def locate_group(options: Mapping[str, Any]) -> tuple[Path | Store, str]:
    """The store and the path of the group that `to_zarr` writes with `options`."""
    target, path = open_target(options.get("store"), options.get("storage_options"))
    parts = f"{path}/{options.get('group') or ''}".replace("\\", "/").split("/")
    return target, "/".join(filter(None, parts))


def check_new_store(options: Mapping[str, Any]) -> None:
    """`options` are those of `to_zarr`. A new group of an existing store counts as a new store."""
    target, path = locate_group(options)
    if not isinstance(target, Path):
        if not sync(target.is_empty(path)):
            raise create_refusal(f"{target}/{path}".rstrip("/"))
    else:
        check_new_path(target / path)


def is_creation(options: Mapping[str, Any]) -> bool:
    """Whether the `to_zarr` call with `options` keeps no array of its group."""
    is_update = options.get("append_dim") is not None or options.get("region") is not None
    return options.get("mode") in (None, "w", "w-") and not is_update


@contextlib.contextmanager
def create_file(path: Path) -> Iterator[None]:
    """The block writes a template to `path` itself, since xarray's tasks reopen it by that name."""
    with lock_output(path := resolve_output(path)):
        check_new_path(path)
        was_present = path.exists()
        try:
            yield
        except BaseException:
            if was_present:
                os.truncate(path, 0)
            else:
                path.unlink(missing_ok=True)
            raise


def discard_results(*_: Any) -> None:
    pass


def raise_error(error: Exception) -> NoReturn:
    raise error


class ClientTask:
    """Calls `function` until that has succeeded once, and always in this process.

    A worker process has no Hashfold client. So a scheduler that pickles the task runs it by that,
    and sends only its outcome.
    """

    def __init__(self, function: Callable[[], object]) -> None:
        self._function: Callable[[], object] = function
        self._lock = threading.Lock()

    def __call__(self) -> None:
        with self._lock:
            self._function()
            self._function = discard_results

    def __dask_tokenize__(self) -> int:
        return id(self)

    def __reduce__(self) -> tuple[Any, ...]:
        try:
            self()
        except Exception as error:
            return functools.partial, (raise_error, error)
        return functools.partial, (discard_results,)


def copy_lazy_variables(item: Any) -> Any:
    """With the coordinates. A later assignment to `item` does not change the copy."""
    if isinstance(item, xr.Dataset):
        item = item.drop_vars([name for name in item if not is_lazy(item.variables[name])])
    return item.copy(deep=True)


def read_labels(item: Any, options: Mapping[str, Any]) -> dict[str, xr.Variable]:
    """The stored values and units of the in-memory coordinates of `item`, by their paths."""
    target, path = locate_group(options)
    store = LocalStore(target) if isinstance(target, Path) else target
    nodes = item.subtree_with_keys if isinstance(item, xr.DataTree) else [(".", item)]
    labels = {}
    for key, node in nodes:
        group_path = posixpath.normpath(f"/{path}/{key}").strip("/")
        variables = group.variables if (group := open_zarr_group(store, group_path)) else {}
        for name, coordinate in node.coords.variables.items():
            if name in variables and not is_lazy(coordinate):
                stored = variables[name]
                units = {x: stored.attrs[x] for x in TIME_KEYS if x in stored.attrs}
                labels[f"{group_path}/{name}"] = xr.Variable(stored.dims, stored.values, units)
    return labels


def fill_template(item: Any, options: Mapping[str, Any], labels: Mapping[str, xr.Variable]) -> None:
    """`labels` are from `read_labels`. The write would restore them over another write's."""
    current = read_labels(item, options)
    if names := [x for x in labels if x not in current or not labels[x].identical(current[x])]:
        raise ConcurrentWriteError(
            f"another write changed or deleted the coordinates {names} of the template "
            f"{options['store']}, so it was not filled; repeat the write without compute=False"
        )
    item.to_zarr(**options)


def defer_lazy_arrays(item: Any, options: Mapping[str, Any]) -> Any:
    """A `Delayed` that fills the template of `item.to_zarr(**options)` by one ordinary write."""
    # Importing Dask takes half a second.
    from dask.delayed import delayed

    options = {**options, "mode": "r+", "encoding": None, "compute": True}
    if isinstance(store := options["store"], str | os.PathLike) and "://" not in os.fspath(store):
        # The working directory may change before the computation.
        options["store"] = os.path.abspath(os.path.expanduser(store))
    item = compute_object(item, copy_lazy_variables)
    task = ClientTask(functools.partial(fill_template, item, options, read_labels(item, options)))
    return delayed(task, name=f"fill-template-{uuid.uuid4().hex}", traverse=False)()


def defer_dask_arrays(writes: Sequence[tuple[Any, Any, Any]], options: Mapping[str, Any]) -> Any:
    """As xarray's `Delayed`. Each of `writes` is a source, a Zarr array and a region of that."""
    import dask.array
    from dask.delayed import delayed

    sources, targets, regions = ([write[index] for write in writes] for index in range(3))
    options = {"lock": False, **options, "regions": regions, "compute": False}
    return delayed(discard_results)(dask.array.store(sources, targets, **options))
