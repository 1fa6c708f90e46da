"""Writes with `compute=False`, which create a *template*: an output without its chunked values.

No plain store can show its earlier data to readers and a template to the writers of regions at
once, so only a new store may get a template. Nothing needs to be restored after a crash then.
"""

import contextlib
import functools
import os
import threading
import uuid
from collections.abc import Callable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, NoReturn

import xarray as xr

from hashfold import _native
from hashfold.arrays.compat.xarray_hooks import is_lazy
from hashfold.arrays.compat.zarr_event_loop import sync
from hashfold.arrays.output.computing import compute_object
from hashfold.arrays.output.staged_files import resolve_output
from hashfold.arrays.output.staging import lock_output
from hashfold.arrays.output.zarr_output import open_target
from hashfold.errors import ExistingStoreError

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


def check_new_file(path: Path) -> None:
    """An empty file, as from `tempfile`, has no data."""
    if path.exists() and path.stat().st_size > 0:
        raise create_refusal(path)


def check_new_store(options: Mapping[str, Any]) -> None:
    """`options` are those of `to_zarr`. A new group of an existing store counts as a new store."""
    target, path = open_target(options.get("store"), options.get("storage_options"))
    path = "/".join(
        filter(None, f"{path}/{options.get('group') or ''}".replace("\\", "/").split("/"))
    )
    if not isinstance(target, Path):
        if not sync(target.is_empty(path)):
            raise create_refusal(f"{target}/{path}".rstrip("/"))
    elif not (target := target / path).is_dir():
        check_new_file(target)
    elif _native.list_output_names(str(target)):
        raise create_refusal(target)


def is_creation(options: Mapping[str, Any]) -> bool:
    """Whether the `to_zarr` call with `options` keeps no array of its group."""
    is_update = options.get("append_dim") is not None or options.get("region") is not None
    return options.get("mode") in (None, "w", "w-") and not is_update


@contextlib.contextmanager
def create_file(path: Path) -> Iterator[None]:
    """The block writes a template to `path` itself, since xarray's tasks reopen it by that name."""
    with lock_output(path := resolve_output(path)):
        check_new_file(path)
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


def defer_lazy_arrays(item: Any, options: Mapping[str, Any]) -> Any:
    """A `Delayed` that fills the template of `item.to_zarr(**options)` by one ordinary write."""
    # Importing Dask takes half a second.
    from dask.delayed import delayed

    options = {**options, "mode": "r+", "encoding": None, "compute": True}
    if isinstance(store := options["store"], str | os.PathLike) and "://" not in os.fspath(store):
        # The working directory may change before the computation.
        options["store"] = os.path.abspath(os.path.expanduser(store))
    task = ClientTask(
        functools.partial(compute_object(item, copy_lazy_variables).to_zarr, **options)
    )
    return delayed(task, name=f"fill-template-{uuid.uuid4().hex}", traverse=False)()


def defer_dask_arrays(writes: Sequence[tuple[Any, Any, Any]], options: Mapping[str, Any]) -> Any:
    """As xarray's `Delayed`. Each of `writes` is a source, a Zarr array and a region of that."""
    import dask.array
    from dask.delayed import delayed

    sources, targets, regions = ([write[index] for write in writes] for index in range(3))
    options = {"lock": False, **options, "regions": regions, "compute": False}
    return delayed(discard_results)(dask.array.store(sources, targets, **options))
