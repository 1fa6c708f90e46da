"""A write with Dask variables is committed whole, whenever and wherever their tasks run."""

import contextlib
import contextvars
import gc
import itertools
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from unittest.mock import Mock

import dask
import distributed
import hashfold
import netCDF4
import numpy as np
import pytest
import test_output
import xarray as xr
import zarr
from hashfold import _native
from hashfold.arrays.output import group_commit, staged_directory, staged_files
from hashfold.arrays.output.process_locks import lock_name
from test_output import CHUNK_ENCODING, SERIES, load_store, read_files

pytestmark = [pytest.mark.usefixtures("cluster"), pytest.mark.filterwarnings("ignore")]

lazy = test_output.lazy
# The method, its options, and the steps of the earlier output and of the write.
WRITES: dict[str, tuple[str, dict[str, Any], slice, slice]] = {
    "file": ("to_netcdf", {}, slice(6), slice(6)),
    "file update": ("to_netcdf", {"mode": "a"}, slice(6), slice(6)),
    "store": ("to_zarr", {"mode": "w"}, slice(6), slice(6)),
    "arrays": ("to_zarr", {"mode": "r+"}, slice(6), slice(6)),
    "group": ("to_zarr", {"mode": "w", "group": "night"}, slice(6), slice(6)),
    "append": ("to_zarr", {"append_dim": "time"}, slice(4), slice(4, 6)),
    "region": ("to_zarr", {"region": "auto"}, slice(6), slice(2, 6)),
}


@pytest.fixture(scope="module")
def dask_cluster() -> Iterator[Any]:
    options: Any = {"dashboard_address": "127.0.0.1:0", "host": "127.0.0.1"}
    # With several threads, xarray's NetCDF lock is sometimes held until its lease expires.
    with distributed.LocalCluster(n_workers=2, threads_per_worker=1, **options) as workers:
        yield workers


@pytest.fixture
def dask_client(dask_cluster: Any) -> Iterator[Any]:
    with distributed.Client(dask_cluster) as client:
        yield client


@pytest.fixture(
    params=["threads", pytest.param("distributed", marks=pytest.mark.xdist_group("distributed"))]
)
def scheduler(request: pytest.FixtureRequest) -> None:
    if request.param == "distributed":
        request.getfixturevalue("dask_client")


def create_mixed_dataset(lazy: xr.Dataset, steps: slice = slice(6)) -> xr.Dataset:
    return (lazy + 1).assign(pr=SERIES.pr.chunk(time=2) + 1).isel(time=steps)


def replace_blocks(dataset: xr.Dataset, function: Any) -> xr.Dataset:
    data = dataset.pr.data.map_blocks(function, meta=np.zeros((0, 0)))
    return dataset.assign(pr=dataset.pr.copy(data=data))


@pytest.mark.usefixtures("scheduler")
@pytest.mark.parametrize("compute", [False, True])
@pytest.mark.parametrize("name", WRITES)
def test_failed_task_keeps_earlier_output(
    lazy: xr.Dataset, tmp_path: Path, name: str, compute: bool
) -> None:
    method, options, earlier_steps, steps = WRITES[name]
    path, group, is_store = tmp_path / "output", options.get("group"), method == "to_zarr"

    def write_dataset(dataset: xr.Dataset) -> None:
        result = getattr(dataset, method)(path, compute=compute, **options)
        if not compute:
            result.compute()

    earlier = lazy.isel(time=earlier_steps)
    getattr(earlier, method)(path, group=group, encoding=CHUNK_ENCODING if is_store else None)
    files, mixed = read_files(path), create_mixed_dataset(lazy, steps)
    with pytest.raises(ZeroDivisionError):
        write_dataset(replace_blocks(mixed, lambda _: 1 // 0))
    changed_names = {Path(key).name for key, _ in read_files(path).items() ^ files.items()}
    # The call of a deferred region write has cleared the arrays' computation attribute.
    assert changed_names == ({"zarr.json"} if name == "region" and not compute else set())
    write_dataset(mixed)
    written = xr.load_dataset(path, engine="zarr" if is_store else None, group=group)
    xr.testing.assert_equal(written, SERIES + SERIES.time.isin(SERIES.time[steps]))
    assert bool(written.tas.hashfold_computation) == (steps == slice(6))


@pytest.mark.usefixtures("scheduler")
@pytest.mark.parametrize("compute", [False, True])
def test_task_that_omits_a_chunk_deletes_the_earlier_one(
    lazy: xr.Dataset, tmp_path: Path, compute: Any
) -> None:
    SERIES.to_zarr(path := tmp_path / "output", encoding=CHUNK_ENCODING)
    mixed = replace_blocks(create_mixed_dataset(lazy), lambda block: block * np.nan)
    dask.base.compute(mixed.to_zarr(path, mode="r+", write_empty_chunks=False, compute=compute))
    assert load_store(path).pr.isnull().all()
    assert list(tmp_path.iterdir()) == [path]


@pytest.mark.usefixtures("scheduler")
def test_deferred_regions_are_all_stored(lazy: xr.Dataset, tmp_path: Path) -> None:
    # They share the one chunk of `tas`.
    SERIES.to_zarr(path := tmp_path / "output", encoding={"pr": CHUNK_ENCODING["pr"]})
    parts = [create_mixed_dataset(lazy, slice(start, start + 2)) for start in (0, 2, 4)]
    dask.base.compute(*(part.to_zarr(path, region="auto", compute=False) for part in parts))
    xr.testing.assert_equal(load_store(path), SERIES + 1)


@pytest.mark.usefixtures("scheduler")
@pytest.mark.parametrize("method", ["to_netcdf", "to_zarr"])
def test_deferred_groups_are_all_stored(lazy: xr.Dataset, tmp_path: Path, method: str) -> None:
    path, write_dataset = tmp_path / "output", getattr(create_mixed_dataset(lazy), method)
    dask.base.compute([write_dataset(path, mode=mode, group=mode, compute=False) for mode in "wa"])
    tree = xr.load_datatree(path, engine="zarr" if method == "to_zarr" else None)
    for group in "wa":
        xr.testing.assert_equal(tree[group].to_dataset(), SERIES + 1)


@pytest.mark.xdist_group("distributed")
def test_submitted_write_outlives_its_graph(
    lazy: xr.Dataset, tmp_path: Path, dask_client: Any
) -> None:
    future = dask_client.compute(create_mixed_dataset(lazy).to_zarr(tmp_path / "a", compute=False))
    gc.collect()
    future.result()
    xr.testing.assert_equal(load_store(tmp_path / "a"), SERIES + 1)


def test_template_replaces_a_store_and_runs_no_task(lazy: xr.Dataset, tmp_path: Path) -> None:
    SERIES.isel(time=[0]).to_zarr(path := tmp_path / "output")
    template = replace_blocks(create_mixed_dataset(lazy), lambda _: 1 // 0)
    template.to_zarr(path, mode="w", compute=False)
    assert hashfold.open_dataset(path).pr.isnull().all()
    (SERIES[["pr"]] + 1).to_zarr(path, region="auto")
    xr.testing.assert_equal(load_store(path), SERIES + 1)
    gc.collect()
    assert list(tmp_path.iterdir()) == [path]


def test_killed_deferred_write_keeps_earlier_output(lazy: xr.Dataset, tmp_path: Path) -> None:
    SERIES.to_zarr(path := tmp_path / "output")
    files = read_files(path)
    source = """
import os, sys, dask.array, xarray
from hashfold.arrays.output import hooks
hooks.has_results = lambda _: True
values = dask.array.from_delayed(dask.delayed(os._exit)(9), [2], float)
xarray.Dataset({"tas": ("x", values)}).to_zarr(sys.argv[1], mode="w", compute=False).compute()
"""
    assert subprocess.run([sys.executable, "-c", source, path], check=False).returncode == 9
    assert read_files(path) == files
    lazy.to_zarr(path, mode="w")
    assert list(tmp_path.iterdir()) == [path]


def run_during_write(dataset: xr.Dataset, write_other: Any) -> xr.Dataset:
    """A dataset whose first Dask task calls `write_other`."""
    first_task_lock = threading.Lock()

    def compute_block(block: Any) -> Any:
        if first_task_lock.acquire(blocking=False):
            contextvars.Context().run(write_other)
        return block

    return replace_blocks(dataset, compute_block)


@pytest.mark.parametrize(("mode", "name"), [("w", "other"), ("w", "tas"), ("r+", "tas")])
def test_deferred_write_discards_no_later_write(
    lazy: xr.Dataset, tmp_path: Path, mode: Any, name: str
) -> None:
    SERIES.to_zarr(path := tmp_path / "output", encoding=CHUNK_ENCODING)
    later = (lazy.tas + 7).to_dataset(name=name)
    mixed = run_during_write(create_mixed_dataset(lazy), lambda: later.to_zarr(path, mode="a"))
    with pytest.raises(hashfold.HashfoldError, match="another writer"):
        mixed.to_zarr(path, mode=mode, compute=False).compute()
    xr.testing.assert_equal(load_store(path), SERIES.assign({name: SERIES.tas + 7}))


def test_deferred_store_keeps_a_later_group_that_is_committed_first(
    lazy: xr.Dataset, tmp_path: Path
) -> None:
    mixed, path = create_mixed_dataset(lazy), tmp_path / "output"
    first = mixed.to_zarr(path, mode="w", compute=False, consolidated=False)
    second = mixed.to_zarr(path, mode="a", group="night", compute=False, consolidated=False)
    # As `dask.compute(second, first)`, with a fixed order of the last tasks.
    for write in dask.base.optimize(second, first):
        write.compute()
    for group in (None, "night"):
        xr.testing.assert_equal(load_store(path, group=group), SERIES + 1)


@pytest.mark.xdist_group("distributed")
@pytest.mark.parametrize("has_results", [False, True])
def test_append_waits_for_a_submitted_write(
    lazy: xr.Dataset,
    tmp_path: Path,
    dask_client: Any,
    has_results: bool,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    path, event = tmp_path / "output", distributed.Event()
    wait: Any = distributed.wait
    monkeypatch.setattr(distributed, "wait", lambda future: (event.set(), wait(future)))
    first = replace_blocks(
        create_mixed_dataset(lazy, slice(4)), lambda block: (event.wait(), block)[1]
    )
    future = dask_client.compute(first.to_zarr(path, mode="w", compute=False))
    try:
        ((lazy if has_results else SERIES) + 1).isel(time=[4, 5]).to_zarr(path, append_dim="time")
    finally:
        event.set()
    future.result()
    xr.testing.assert_equal(load_store(path), SERIES + 1)


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_region_is_encoded_again_after_a_concurrent_replacement(
    lazy: xr.Dataset, tmp_path: Path, zarr_format: int
) -> None:
    SERIES.to_zarr(path := tmp_path / "output", encoding=CHUNK_ENCODING, zarr_format=zarr_format)
    encoding = {name: {"chunks": (2, 2), "dtype": "f8", "scale_factor": 0.5} for name in SERIES}
    run_during_write(
        create_mixed_dataset(lazy, slice(2)),
        lambda: (lazy + 1).to_zarr(path, mode="w", encoding=encoding, zarr_format=zarr_format),
    ).to_zarr(path, region="auto")
    xr.testing.assert_equal(load_store(path), SERIES + 1)


def test_pending_writes_share_one_descriptor(lazy: xr.Dataset, tmp_path: Path) -> None:
    mixed = create_mixed_dataset(lazy)
    writes = [mixed.to_zarr(tmp_path / str(index), compute=False) for index in range(3)]
    open_paths = [path.resolve() for path in Path("/dev/fd").iterdir()]
    assert sum(path.is_relative_to(tmp_path) for path in open_paths) <= 1
    for index, write in enumerate(writes):
        # This removes the staging directories that are not locked.
        lazy.to_netcdf(tmp_path / "other")
        write.compute()
        xr.testing.assert_equal(load_store(tmp_path / str(index)), SERIES + 1)


def test_deferred_write_replaces_a_store_with_a_broken_link(
    lazy: xr.Dataset, tmp_path: Path
) -> None:
    SERIES.to_zarr(path := tmp_path / "output")
    (path / "link").symlink_to("absent")
    create_mixed_dataset(lazy).to_zarr(path, mode="w", compute=False).compute()
    xr.testing.assert_equal(load_store(path), SERIES + 1)


@pytest.mark.parametrize("method", ["to_netcdf", "to_zarr"])
def test_failed_deferred_write_keeps_an_output_in_a_read_only_directory(method: str) -> None:
    source = """
import os, sys, tempfile, dask.array, pytest, xarray
from hashfold.arrays.output import hooks
hooks.has_results = lambda _: True
dask.config.set(scheduler="synchronous")
def write_values(path, function):
    values = dask.array.ones(2).map_blocks(function, dtype=float)
    dataset = xarray.Dataset({"tas": ("x", values)})
    getattr(dataset, sys.argv[1])(path, mode="w", compute=False).compute()
def read_values(path):
    return list(xarray.load_dataset(path, engine="zarr" if os.path.isdir(path) else None).tas)
# The first pass imports the modules, which another user may be unable to read.
for mode in (0o700, 0o500):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        write_values(path := f"{directory}/output", lambda block: block)
        os.chmod(directory, mode)
        with pytest.raises(ZeroDivisionError):
            write_values(path, lambda _: 1 // 0)
        assert read_values(path) == [1, 1]
        os.chmod(directory, 0o700)
    os.environ["TMPDIR"] = "/dev/shm"
    os.setuid(os.getuid() or 65534)
"""
    subprocess.run([sys.executable, "-c", source, method], check=True)


@pytest.mark.parametrize("mode", ["w", "r+"])
def test_failed_deferred_write_keeps_symbolic_link_targets(
    lazy: xr.Dataset, tmp_path: Path, mode: Any
) -> None:
    SERIES.to_zarr(path := tmp_path / "output", encoding=CHUNK_ENCODING)
    (path / "tas/c/0/0").rename(tmp_path / "chunk")
    (path / "pr").rename(tmp_path / "array")
    link_targets = {
        "tas/c/0/0": "../../../../chunk",
        "pr": "../array/",
        "dangling": "./absent",
        "absolute": str(path / "zarr.json"),
    }
    for name, link_target in link_targets.items():
        (path / name).symlink_to(link_target)
    mixed = replace_blocks(create_mixed_dataset(lazy), lambda _: 1 // 0)
    with pytest.raises(ZeroDivisionError):
        mixed.to_zarr(path, mode=mode, compute=False).compute()
    assert {name: os.readlink(path / name) for name in link_targets} == link_targets
    xr.testing.assert_equal(load_store(path), SERIES)


@pytest.mark.usefixtures("scheduler")
@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf"])
def test_deferred_tree_is_stored(lazy: xr.Dataset, tmp_path: Path, engine: Any) -> None:
    tree = xr.DataTree.from_dict(dict.fromkeys(["/", "night"], create_mixed_dataset(lazy)))
    tree.to_netcdf(path := tmp_path / "output", engine=engine, compute=False).compute()
    expected = xr.DataTree.from_dict(dict.fromkeys(["/", "night"], SERIES + 1))
    xr.testing.assert_equal(xr.load_datatree(path), expected)


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf", "scipy"])
def test_netcdf_template_is_a_complete_file(lazy: xr.Dataset, tmp_path: Path, engine: Any) -> None:
    mixed = create_mixed_dataset(lazy).drop_vars(["time", "x"])
    write = mixed.to_netcdf(path := tmp_path / "output", engine=engine, compute=False)
    template = hashfold.open_dataset(path).compute()
    np.testing.assert_array_equal(template.tas, SERIES.tas + 1)
    assert template.pr.shape == SERIES.pr.shape
    write.compute()
    xr.testing.assert_equal(xr.load_dataset(path), (SERIES + 1).drop_vars(["time", "x"]))


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf"])
def test_deferred_write_with_text_replaces_a_file(
    lazy: xr.Dataset, tmp_path: Path, engine: Any
) -> None:
    names = xr.DataArray(np.array([*"abcdef"], object), dims="time")
    mixed = create_mixed_dataset(lazy).assign(name=names.chunk())
    path = write_earlier_output(tmp_path, "to_netcdf")
    mixed.to_netcdf(path, engine=engine, unlimited_dims="time", compute=False).compute()
    xr.testing.assert_equal(xr.load_dataset(path), (SERIES + 1).assign(name=names))


def test_failed_deferred_write_keeps_a_relative_link_on_another_file_system(
    lazy: xr.Dataset, tmp_path: Path
) -> None:
    SERIES.to_zarr(path := tmp_path / "output", encoding=CHUNK_ENCODING)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        (path / "tas").symlink_to(shutil.move(path / "tas", directory))
        (link := path / "tas/c/0/0").rename(f"{directory}/chunk")
        link.symlink_to("../../../chunk")
        mixed = replace_blocks(create_mixed_dataset(lazy), lambda _: 1 // 0)
        with pytest.raises(ZeroDivisionError):
            mixed.to_zarr(path, mode="r+", compute=False).compute()
        assert os.readlink(link) == "../../../chunk"


@pytest.mark.parametrize(
    ("scenario", "expected_batch_sizes", "expected_failures"),
    [
        ("disjoint", [3], []),
        ("shared chunk", [2, 1], []),
        ("conflict", [2], [0]),
        ("disk error", [3], [0, 1, 2]),
    ],
)
def test_concurrent_deferred_regions_share_a_commit(
    lazy: xr.Dataset,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    scenario: str,
    expected_batch_sizes: list[int],
    expected_failures: list[int],
) -> None:
    SERIES.to_zarr(path := tmp_path / "output", encoding=CHUNK_ENCODING)
    starts = (0, 2, 2) if scenario == "shared chunk" else (0, 2, 4)
    parts = [create_mixed_dataset(lazy, slice(start, start + 2)) for start in starts]
    # `optimize` withdraws the templates.
    writes = dask.base.optimize(
        *(part.to_zarr(path, region="auto", compute=False) for part in parts)
    )
    if scenario == "conflict":
        SERIES.isel(time=slice(2)).to_zarr(path, region="auto")
    barrier = threading.Barrier(len(writes), timeout=60)
    monkeypatch.setattr(group_commit, "lock_name", lambda key: (barrier.wait(), lock_name(key))[1])
    error = OSError("injected failure") if scenario == "disk error" else None
    commit_outputs = Mock(wraps=_native.commit_outputs, side_effect=error)
    monkeypatch.setattr(_native, "commit_outputs", commit_outputs)
    with ThreadPoolExecutor(len(writes)) as pool:
        futures = [pool.submit(write.compute) for write in writes]
    assert [index for index, item in enumerate(futures) if item.exception()] == expected_failures
    assert [len(call.args[0]) for call in commit_outputs.call_args_list] == expected_batch_sizes
    is_written = xr.zeros_like(SERIES.time, dtype=bool)
    for index, start in enumerate(starts):
        is_written[start : start + 2] = index not in expected_failures
    xr.testing.assert_equal(load_store(path), SERIES + is_written)


def test_interrupt_of_a_shared_commit_fails_only_one_write(
    lazy: xr.Dataset, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    SERIES.to_zarr(path := tmp_path / "output", encoding=CHUNK_ENCODING)
    parts = [create_mixed_dataset(lazy, steps) for steps in (slice(2), slice(2, 6))]
    writes = dask.base.optimize(
        *(part.to_zarr(path, region="auto", compute=False) for part in parts)
    )
    barrier = threading.Barrier(len(writes), timeout=60)
    commit_outputs, commit_started = _native.commit_outputs, threading.Event()

    def lock_main_thread_first(key: str) -> Any:
        barrier.wait()
        assert threading.current_thread() is threading.main_thread() or commit_started.wait(60)
        return lock_name(key)

    def interrupt_commit(*args: Any) -> Any:
        commit_started.set()
        guard = commit_outputs(*args)
        signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGINT)
        assert signal_handled.wait(60)
        return guard

    def raise_interrupt(*_: Any) -> None:
        signal_handled.set()
        raise KeyboardInterrupt

    monkeypatch.setattr(group_commit, "lock_name", lock_main_thread_first)
    monkeypatch.setattr(_native, "commit_outputs", interrupt_commit)
    signal_handled = threading.Event()
    previous_handler = signal.signal(signal.SIGINT, raise_interrupt)
    try:
        with ThreadPoolExecutor(1) as pool:
            future = pool.submit(writes[1].compute)
            with pytest.raises(KeyboardInterrupt):
                writes[0].compute(scheduler="synchronous")
    finally:
        signal.signal(signal.SIGINT, previous_handler)
    assert future.exception() is None
    xr.testing.assert_equal(load_store(path), SERIES + 1)


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("failed_index", [0, 1])
def test_region_that_conflicts_in_a_shared_chunk_keeps_none_of_its_values(
    lazy: xr.Dataset, tmp_path: Path, failed_index: int, zarr_format: int
) -> None:
    SERIES.to_zarr(path := tmp_path / "output", encoding=CHUNK_ENCODING, zarr_format=zarr_format)
    parts = [create_mixed_dataset(lazy, steps) for steps in (slice(3), slice(3, 6))]
    writes = [part.to_zarr(path, region="auto", compute=False, safe_chunks=False) for part in parts]
    # As in `dask.compute(*writes)`, all chunks are staged before the first commit.
    commits = []
    for write in dask.base.optimize(*writes):
        graph = dict(write.dask)
        task = graph[write.key]
        commits.append((task, {key: dask.local.get_sync(graph, key) for key in task.dependencies}))
    (failed_task, failed_inputs), (task, inputs) = commits[failed_index], commits[1 - failed_index]
    task(inputs)
    with pytest.raises(hashfold.HashfoldError, match="another writer"):
        failed_task(failed_inputs)
    is_written = SERIES.time.isin(parts[1 - failed_index].time)
    xr.testing.assert_equal(load_store(path), SERIES + is_written)


@pytest.mark.parametrize("later_steps", [slice(2), slice(2, 4)])
def test_failed_region_keeps_exactly_a_later_write_to_its_chunk(
    lazy: xr.Dataset, tmp_path: Path, later_steps: slice
) -> None:
    SERIES.to_zarr(path := tmp_path / "output")
    mixed = replace_blocks(create_mixed_dataset(lazy, slice(2)), lambda _: 1 // 0)
    write = mixed.to_zarr(path, region="auto", compute=False, safe_chunks=False)
    (lazy + 1).isel(time=later_steps).to_zarr(path, region="auto")
    with pytest.raises(ZeroDivisionError):
        write.compute()
    xr.testing.assert_equal(load_store(path), SERIES + SERIES.time.isin(SERIES.time[later_steps]))


@pytest.mark.usefixtures("scheduler")
@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("is_template", [False, True])
@pytest.mark.parametrize(
    ("later_steps", "offset", "has_conflict"),
    [(slice(1, 3), 7, True), (slice(2, 4), 7, True), (slice(3, 5), 7, False), (slice(3), 1, False)],
    ids=["same region", "overlap", "other region", "same values"],
)
def test_deferred_region_is_refused_after_a_write_to_its_part_of_a_shared_chunk(
    lazy: xr.Dataset,
    tmp_path: Path,
    zarr_format: int,
    is_template: bool,
    later_steps: slice,
    offset: int,
    has_conflict: bool,
) -> None:
    options: Any = {"zarr_format": zarr_format, "compute": not is_template}
    SERIES.chunk().to_zarr(path := tmp_path / "output", **options)
    expected = load_store(path)
    mixed = (lazy + 1).assign(pr=SERIES.pr.chunk() + 1).isel(time=slice(1, 3))
    write = mixed.to_zarr(path, region="auto", compute=False, safe_chunks=False)
    (SERIES + offset).isel(time=later_steps).to_zarr(path, region="auto")
    with pytest.raises(hashfold.ConcurrentWriteError) if has_conflict else contextlib.nullcontext():
        write.compute()
    for name in ("tas",) if has_conflict else ("tas", "pr"):
        expected[name][1:3] = SERIES[name][1:3] + 1
    for name in ("tas", "pr"):
        expected[name][later_steps] = SERIES[name][later_steps] + offset
    xr.testing.assert_equal(load_store(path), expected)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="only the values are compared")
def test_deferred_region_keeps_a_later_write_of_the_earlier_values_in_a_shared_chunk(
    lazy: xr.Dataset, tmp_path: Path
) -> None:
    SERIES.chunk().to_zarr(path := tmp_path / "output")
    mixed = (lazy + 1).assign(pr=SERIES.pr.chunk() + 1).isel(time=slice(1, 3))
    write = mixed.to_zarr(path, region="auto", compute=False, safe_chunks=False)
    SERIES.isel(time=slice(1, 3)).to_zarr(path, region="auto")
    with contextlib.suppress(hashfold.ConcurrentWriteError):
        write.compute()
    xr.testing.assert_equal(load_store(path), SERIES)


def test_second_computation_changes_nothing_during_the_commit_of_the_first(
    lazy: xr.Dataset, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    path = tmp_path / "output"
    (write,) = dask.base.optimize(create_mixed_dataset(lazy).to_zarr(path, compute=False))

    def compute_again(key: str) -> Any:
        monkeypatch.undo()
        with pytest.raises(hashfold.HashfoldError, match="another computation"):
            write.compute(scheduler="synchronous")
        return lock_name(key)

    monkeypatch.setattr(group_commit, "lock_name", compute_again)
    write.compute()
    with pytest.raises(hashfold.HashfoldError, match="its write has ended"):
        write.compute()
    xr.testing.assert_equal(load_store(path), SERIES + 1)
    assert list(tmp_path.iterdir()) == [path]


@pytest.mark.parametrize("method", ["to_netcdf", "to_zarr"])
def test_repeated_last_task_does_not_deny_its_own_commit(
    lazy: xr.Dataset, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, method: str
) -> None:
    """`distributed` repeats the task of a worker that was killed after the commit."""
    path = write_earlier_output(tmp_path, method)
    mixed = create_mixed_dataset(lazy)
    (write,) = dask.base.optimize(getattr(mixed, method)(path, mode="w", compute=False))
    task = (graph := dict(write.dask))[write.key]
    inputs = {key: dask.local.get_sync(graph, key) for key in task.dependencies}
    for module in (staged_directory, staged_files):
        monkeypatch.setattr(module, "remove_staging_directory", Mock())
    task(inputs)
    with pytest.raises(hashfold.HashfoldError) as failure:
        task(inputs)
    assert not isinstance(failure.value, hashfold.ConcurrentWriteError)
    xr.testing.assert_equal(hashfold.open_dataset(path).compute(), SERIES + 1)


@pytest.mark.xfail(raises=hashfold.HashfoldError, strict=True, reason="a commit leaves no record")
@pytest.mark.parametrize("method", ["to_netcdf", "to_zarr"])
def test_repeated_last_task_succeeds(lazy: xr.Dataset, tmp_path: Path, method: str) -> None:
    mixed = create_mixed_dataset(lazy)
    (write,) = dask.base.optimize(getattr(mixed, method)(tmp_path / "output", compute=False))
    task = (graph := dict(write.dask))[write.key]
    inputs = {key: dask.local.get_sync(graph, key) for key in task.dependencies}
    task(inputs)
    task(inputs)
    xr.testing.assert_equal(hashfold.open_dataset(tmp_path / "output").compute(), SERIES + 1)


@pytest.mark.parametrize("commit_index", [0, 1], ids=["withdrawal", "last task"])
def test_deferred_write_keeps_a_write_just_before_its_commit(
    lazy: xr.Dataset, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, commit_index: int
) -> None:
    SERIES.to_zarr(path := tmp_path / "output")
    write = create_mixed_dataset(lazy).to_zarr(path, mode="w", compute=False)
    commit_outputs, indexes = _native.commit_outputs, itertools.count()

    def write_and_commit(*args: Any) -> Any:
        if next(indexes) == commit_index:
            zarr.create_array(path / "other", data=np.arange(3))
        return commit_outputs(*args)

    monkeypatch.setattr(_native, "commit_outputs", write_and_commit)
    with pytest.raises(hashfold.ConcurrentWriteError) if commit_index else contextlib.nullcontext():
        write.compute()
    np.testing.assert_array_equal(zarr.open_array(path / "other")[:], np.arange(3))
    np.testing.assert_array_equal(zarr.open_array(path / "pr")[:], SERIES.pr + 1 - commit_index)


@pytest.mark.parametrize("is_region", [False, True])
@pytest.mark.parametrize("later_write", ["store", "template", "values", "labels"])
def test_deferred_write_is_refused_after_its_target_was_replaced(
    lazy: xr.Dataset, tmp_path: Path, is_region: bool, later_write: str
) -> None:
    SERIES.to_zarr(path := tmp_path / "output", encoding=CHUNK_ENCODING)
    options: Any = {"region": "auto"} if is_region else {"mode": "w"}
    mixed, later = create_mixed_dataset(lazy), create_mixed_dataset(SERIES) + 7
    write = mixed.to_zarr(path, compute=False, **options)
    if later_write == "labels":
        later[["tas"]].assign_coords(x=SERIES.x + 1).compute().to_zarr(path, mode="a")
    else:
        options = {"mode": "r+"} if later_write == "values" else {"mode": "w"}
        later.to_zarr(path, **options | {"compute": later_write != "template"})
    files = read_files(path)
    with pytest.raises(hashfold.ConcurrentWriteError):
        write.compute()
    assert read_files(path) == files


@pytest.mark.parametrize("length", [3, 4])
def test_deferred_write_keeps_a_later_append(lazy: xr.Dataset, tmp_path: Path, length: int) -> None:
    write = create_mixed_dataset(lazy, slice(length)).to_zarr(tmp_path, mode="w", compute=False)
    (lazy + 1).isel(time=slice(length, 6)).to_zarr(tmp_path, append_dim="time")
    # The append has changed the last chunk, which the deferred write would pad.
    shares_chunk = length % 2
    with pytest.raises(hashfold.ConcurrentWriteError) if shares_chunk else contextlib.nullcontext():
        write.compute()
    steps = slice(length * shares_chunk, 6)
    xr.testing.assert_equal(load_store(tmp_path).isel(time=steps), SERIES.isel(time=steps) + 1)


def test_deferred_group_is_consolidated_with_a_concurrent_one(
    lazy: xr.Dataset, tmp_path: Path
) -> None:
    (lazy + 1).to_zarr(path := tmp_path / "output", group="first")
    mixed = run_during_write(
        create_mixed_dataset(lazy), lambda: (lazy + 1).to_zarr(path, group="third")
    )
    mixed.to_zarr(path, group="second", compute=False).compute()
    tree = xr.load_datatree(path, engine="zarr", consolidated=True)
    for group in ("first", "second", "third"):
        xr.testing.assert_equal(tree[group].to_dataset(), SERIES + 1)


@pytest.mark.parametrize("consolidated", [False, True])
def test_deferred_append_is_refused_after_a_concurrent_new_variable(
    lazy: xr.Dataset, tmp_path: Path, consolidated: bool
) -> None:
    first = lazy.isel(time=slice(4))
    options: Any = {"consolidated": consolidated}
    first.to_zarr(path := tmp_path / "output", encoding=CHUNK_ENCODING, **options)
    mixed = run_during_write(
        create_mixed_dataset(lazy, slice(4, 6)),
        lambda: (
            first.tas.rename("other").drop_vars(["time", "x"]).to_zarr(path, mode="a", **options)
        ),
    )
    with pytest.raises(hashfold.ConcurrentWriteError):
        mixed.to_zarr(path, append_dim="time", compute=False, **options).compute()
    xr.testing.assert_equal(load_store(path), SERIES.assign(other=SERIES.tas).isel(time=slice(4)))


CRASHING_PROGRAM = """
import os, pickle, signal, sys, numpy, xarray
from hashfold.arrays.output import hooks
hooks.has_results = lambda _: True
path = sys.argv[1]
data = xarray.Dataset({"tas": ("x", numpy.full(4, 2.0)), "pr": ("x", numpy.full(4, 2.0))})
data["pr"] = data.pr.chunk(2)
def kill_program():
    os.killpg(0, signal.SIGKILL)
def kill_watchdog():
    from hashfold.arrays.output.deferred_writes import _latest_outputs
    for earlier in _latest_outputs.values():
        earlier._pending_templates._watchdog.kill()
"""
EARLIER = xr.Dataset({"tas": ("x", np.ones(4)), "pr": ("x", np.ones(4))})


def run_crashing_program(path: Path, *statements: str) -> None:
    """The watchdog inherits the output pipes, so this also waits for it."""
    source = CRASHING_PROGRAM + "\n".join(statements)
    command = [sys.executable, "-Wignore", "-c", source, str(path)]
    process = subprocess.run(command, capture_output=True, check=False, start_new_session=True)
    assert process.returncode in (0, -signal.SIGKILL) or b"ZeroDivisionError" in process.stderr


@pytest.mark.parametrize("ending", ["kill_program()", "1 // 0"])
@pytest.mark.parametrize(
    "calls",
    [
        ["data.to_netcdf(path"],
        ["data.to_zarr(path, mode='w'"],
        ["data.to_zarr(path, append_dim='x'"],
        ["data.to_zarr(path, mode='w'", "data.to_zarr(path, mode='a', group='night'"],
        [
            f"data.isel(x=[{i}, {i + 1}]).to_zarr(path, region=dict(x=slice({i}, {i + 2}))"
            for i in (0, 2)
        ],
    ],
    ids=["file", "store", "append", "groups", "regions"],
)
def test_crash_before_the_computation_keeps_earlier_output(
    tmp_path: Path, calls: list[str], ending: str
) -> None:
    if "to_netcdf" in calls[0]:
        EARLIER.to_netcdf(path := tmp_path / "output")
    else:
        EARLIER.to_zarr(path := tmp_path / "output", encoding={"pr": {"chunks": 2}})
    files = read_files(path)
    statements = (f"write_{index} = {call}, compute=False)" for index, call in enumerate(calls))
    run_crashing_program(path, *statements, ending)
    assert read_files(path) == files


@pytest.mark.parametrize(
    "ending",
    [
        "",
        "del write; kill_program()",
        "pickle.dumps(write); kill_program()",
        "data[['tas']].to_zarr(path, mode='r+'); kill_program()",
        "os.fork() or 1 // 0; os.wait()",
    ],
    ids=["normal exit", "dropped", "pickled", "in use", "crashed child"],
)
def test_final_template_can_be_filled_after_its_program(tmp_path: Path, ending: str) -> None:
    EARLIER.isel(x=[0]).to_zarr(path := tmp_path / "output")
    run_crashing_program(path, "write = data.to_zarr(path, mode='w', compute=False)", ending)
    (EARLIER[["pr"]] + 1).to_zarr(path, region={"x": slice(4)})
    xr.testing.assert_equal(load_store(path), EARLIER + 1)


def write_earlier_output(directory: Path, method: str) -> Path:
    getattr(EARLIER, method)(path := directory / "output")
    return path


def load_backups(directory: Path) -> list[xr.Dataset]:
    paths = directory.glob(".hashfold-earlier-*/0/new")
    return [xr.load_dataset(path, engine="zarr" if path.is_dir() else None) for path in paths]


@pytest.mark.parametrize("method", ["to_netcdf", "to_zarr"])
@pytest.mark.parametrize(
    "ending",
    ["kill_watchdog(); kill_program()", "del write; kill_program()", "del write; 1 // 0"],
    ids=["power loss", "dropped and killed", "dropped before an exception"],
)
def test_template_of_a_crashed_program_is_refused_and_has_a_backup(
    lazy: xr.Dataset, tmp_path: Path, method: str, ending: str
) -> None:
    path = write_earlier_output(tmp_path, method)
    run_crashing_program(path, f"write = data.{method}(path, mode='w', compute=False)", ending)
    # Neither another output nor another variable fills the template.
    lazy.to_netcdf(tmp_path / "other")
    if method == "to_zarr":
        lazy.to_zarr(path, group="night")
        xr.testing.assert_equal(hashfold.open_dataset(path, group="night").compute(), SERIES)
    with pytest.raises(hashfold.InvalidInputError, match=r"What it replaced is in .*-earlier-"):
        hashfold.open_dataset(path)
    [backup] = load_backups(tmp_path)
    xr.testing.assert_equal(backup, EARLIER)
    getattr(lazy, method)(path, mode="w")
    assert not load_backups(tmp_path)


@pytest.mark.parametrize("method", ["to_netcdf", "to_zarr"])
def test_backup_outlasts_a_normal_exit_and_a_failed_rerun(
    lazy: xr.Dataset, tmp_path: Path, method: str
) -> None:
    path = write_earlier_output(tmp_path, method)
    run_crashing_program(path, f"data.{method}(path, mode='w', compute=False)", "sys.exit()")
    assert hashfold.open_dataset(path).pr.isnull().all()
    mixed = create_mixed_dataset(lazy)
    with pytest.raises(ZeroDivisionError):
        getattr(replace_blocks(mixed, lambda _: 1 // 0), method)(
            path, mode="w", compute=False
        ).compute()
    [backup] = load_backups(tmp_path)
    xr.testing.assert_equal(backup, EARLIER)
    getattr(mixed, method)(path, mode="w", compute=False).compute()
    assert not load_backups(tmp_path)


def test_template_of_a_crashed_program_opens_once_it_is_filled(tmp_path: Path) -> None:
    path = write_earlier_output(tmp_path, "to_zarr")
    run_crashing_program(path, "data.to_zarr(path, mode='w', compute=False)", "kill_program()")
    (EARLIER[["pr"]] + 1).to_zarr(path, region={"x": slice(4)})
    xr.testing.assert_equal(hashfold.open_dataset(path).compute(), EARLIER + 1)


@pytest.mark.parametrize(("ending", "expected"), [("pass", 2), ("sys.exit()", 2), ("1 // 0", 1)])
def test_forked_worker_keeps_its_template_unless_it_fails(
    tmp_path: Path, ending: str, expected: int
) -> None:
    run_crashing_program(
        path := write_earlier_output(tmp_path, "to_zarr"),
        "import multiprocessing; writes = []",
        "def write_template():",
        f"    writes.append(data.to_zarr(path, mode='w', compute=False)); {ending}",
        "multiprocessing.get_context('fork').Process(target=write_template).start()",
    )
    assert (hashfold.open_dataset(path).tas == expected).all()


@pytest.mark.parametrize("method", ["to_netcdf", "to_zarr"])
def test_next_template_removes_the_backup_of_a_filled_one(
    lazy: xr.Dataset, tmp_path: Path, method: str
) -> None:
    path = write_earlier_output(tmp_path, method)
    for run_index in range(3):
        getattr(create_mixed_dataset(lazy), method)(path, mode="w", compute=False)
        gc.collect()
        if method == "to_zarr":
            zarr.open_array(path / "pr")[:] = run_index
        else:
            with netCDF4.Dataset(path, "a") as file:
                file["pr"][:] = run_index
    [backup] = load_backups(tmp_path)
    assert (backup.pr == 1).all()
    assert backup.pr.shape == SERIES.pr.shape


def test_unfilled_template_keeps_no_backup_of_another_group(
    lazy: xr.Dataset, tmp_path: Path
) -> None:
    for group in ("unfilled", "filled"):
        EARLIER.to_zarr(path := tmp_path / "output", group=group)
        create_mixed_dataset(lazy).to_zarr(path, group=group, mode="w", compute=False)
    gc.collect()
    SERIES.to_zarr(path, group="filled", mode="r+")
    assert [item.name for item in tmp_path.glob(".hashfold-earlier-*/0/new/*filled")] == [
        "unfilled"
    ]


def test_backup_outlasts_the_templates_that_replace_its_own(
    lazy: xr.Dataset, tmp_path: Path
) -> None:
    path = write_earlier_output(tmp_path, "to_zarr")
    for _ in range(3):
        create_mixed_dataset(lazy).to_zarr(path, mode="w", compute=False)
        gc.collect()
    lazy.to_zarr(path, group="night")
    assert any(backup.equals(EARLIER) for backup in load_backups(tmp_path))


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("change", ["attribute", "append", "append of results"])
def test_template_of_a_crashed_program_stays_unfilled_after_another_change(
    lazy: xr.Dataset, tmp_path: Path, zarr_format: int, change: str
) -> None:
    path = write_earlier_output(tmp_path, "to_zarr")
    call = f"data.to_zarr(path, mode='w', compute=False, zarr_format={zarr_format})"
    run_crashing_program(path, call, "kill_program()")
    EARLIER.to_netcdf(tmp_path / "input.nc")
    if change == "attribute":
        zarr.open_array(path / "pr").attrs["comment"] = "checked"
        xr.Dataset(attrs={"title": "output"}).to_zarr(path, mode="a")
    else:
        later = EARLIER if change == "append" else hashfold.open_dataset(tmp_path / "input.nc")
        with pytest.raises(hashfold.InvalidInputError, match="What it replaced is in"):
            later.to_zarr(path, append_dim="x")
    with pytest.raises(hashfold.InvalidInputError, match="What it replaced is in"):
        hashfold.open_dataset(path)
    [backup] = load_backups(tmp_path)
    xr.testing.assert_equal(backup, EARLIER)


def test_missing_values_replace_the_template_of_a_crashed_program(
    lazy: xr.Dataset, tmp_path: Path
) -> None:
    path = write_earlier_output(tmp_path, "to_zarr")
    run_crashing_program(path, "data.to_zarr(path, mode='w', compute=False)", "kill_program()")
    (lazy * np.nan).to_zarr(path, mode="w", write_empty_chunks=False)
    assert hashfold.open_dataset(path).pr.isnull().all()
    assert not load_backups(tmp_path)


@pytest.mark.parametrize(
    ("call", "options"),
    [
        ("data.to_netcdf(path", {}),
        ("data.to_netcdf(path, mode='a'", {}),
        ("data.to_netcdf(path, unlimited_dims='x'", {"engine": "h5netcdf"}),
        ("data.to_netcdf(path", {"engine": "scipy"}),
        ("data.to_netcdf(path", {"format": "NETCDF3_CLASSIC"}),
        ("data.pr.rename(None).to_netcdf(path, group='night'", {}),
        ("xarray.DataTree.from_dict({'night/early': data}).to_netcdf(path", {}),
    ],
    ids=["file", "update", "h5netcdf", "scipy", "classic", "array in a group", "tree"],
)
def test_netcdf_template_of_a_crashed_program_is_refused_after_a_new_variable(
    lazy: xr.Dataset, tmp_path: Path, call: str, options: dict[str, Any]
) -> None:
    path = write_earlier_output(tmp_path, "to_netcdf")
    run_crashing_program(path, f"{call}, compute=False, **{options})", "kill_program()")
    results = lazy[["tas"]].drop_vars(["time", "x"]).rename(x="y")
    mixed = results.assign(copy=results.tas.compute().chunk())

    def add_attribute() -> None:
        with netCDF4.Dataset(path, "a") as file:
            file.title = "output"

    changes: list[Any] = [
        lambda: EARLIER.tas.rename("other").to_netcdf(path, mode="a", **options),
        lambda: results.rename(tas="result").to_netcdf(path, mode="a", **options),
        lambda: (
            mixed.rename(tas="mixed").to_netcdf(path, mode="a", compute=False, **options).compute()
        ),
        add_attribute,
    ]
    for change_file in changes:
        change_file()
        with pytest.raises(hashfold.InvalidInputError, match="What it replaced is in"):
            hashfold.open_dataset(path)
    [backup] = load_backups(tmp_path)
    xr.testing.assert_equal(backup, EARLIER)


@pytest.mark.parametrize("file_format", ["NETCDF4", "NETCDF3_CLASSIC"])
@pytest.mark.parametrize("mode", ["w", "a"])
@pytest.mark.parametrize(
    "remedy", ["fill", "write", "deferred write", "template", "other file", "move back"]
)
def test_netcdf_template_of_a_crashed_program_opens_after_each_remedy(
    tmp_path: Path, file_format: Any, mode: Any, remedy: str
) -> None:
    for name in ("input", "output"):
        EARLIER.to_netcdf(path := tmp_path / name, format=file_format)
    options: Any = {"mode": mode, "format": file_format}
    call = f"data.to_netcdf(path, compute=False, **{options})"
    run_crashing_program(path, call, "kill_program()")
    # The values of `pr` are those that it has in the template.
    expected = (EARLIER + 1).assign(pr=EARLIER.pr * (np.nan if mode == "w" else 1))
    mixed = (hashfold.open_dataset(tmp_path / "input") + 1).assign(pr=expected.pr.chunk())
    if remedy == "fill":
        with netCDF4.Dataset(path, "a") as file:
            file["pr"][:] = 2
        expected = EARLIER + 1
    elif remedy == "write":
        mixed.to_netcdf(path, **options)
    elif remedy == "deferred write":
        mixed.to_netcdf(path, compute=False, **options).compute()
    elif remedy == "template":
        run_crashing_program(path, call)
    elif remedy == "other file":
        (expected := EARLIER[["tas"]]).to_netcdf(path)
    else:
        next(tmp_path.glob(".hashfold-earlier-*/0/new")).replace(path)
        expected = EARLIER
    xr.testing.assert_equal(hashfold.open_dataset(path).compute(), expected)
    if remedy == "deferred write":
        assert not load_backups(tmp_path)


def test_append_of_a_crashed_program_is_refused_until_it_is_filled(tmp_path: Path) -> None:
    EARLIER.to_zarr(path := tmp_path / "output", encoding={"pr": {"chunks": 2}})
    call = "write = data.to_zarr(path, append_dim='x', compute=False)"
    run_crashing_program(path, call, "kill_watchdog(); kill_program()")
    with pytest.raises(hashfold.InvalidInputError, match="What it replaced is in"):
        hashfold.open_dataset(path)
    (EARLIER[["pr"]] + 1).to_zarr(path, region={"x": slice(4, 8)})
    expected = xr.concat([EARLIER, EARLIER + 1], "x")
    xr.testing.assert_equal(hashfold.open_dataset(path).compute(), expected)
    assert not list(tmp_path.glob(".hashfold-earlier-*"))


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("chunk_length", [2, 3, 16])
@pytest.mark.parametrize("remedy", ["fill", "move back"])
def test_append_of_a_crashed_program_stays_unfilled_after_a_write_to_earlier_steps(
    tmp_path: Path, zarr_format: Any, chunk_length: int, remedy: str
) -> None:
    encoding = {"pr": {"chunks": chunk_length}}
    EARLIER.to_zarr(path := tmp_path / "output", encoding=encoding, zarr_format=zarr_format)
    call = "data.to_zarr(path, append_dim='x', compute=False, safe_chunks=False)"
    run_crashing_program(path, call, "kill_program()")
    (EARLIER[["pr"]] + 2).to_zarr(path, region={"x": slice(4)})
    with pytest.raises(hashfold.InvalidInputError, match="What it replaced is in"):
        hashfold.open_dataset(path)
    if remedy == "fill":
        (EARLIER[["pr"]] + 1).to_zarr(path, region={"x": slice(4, 8)})
        assert not list(tmp_path.glob(".hashfold-earlier-*"))
    else:
        [backup] = tmp_path.glob(".hashfold-earlier-*/0/new")
        for file in [item for item in backup.rglob("*") if item.is_file()]:
            file.replace(path / file.relative_to(backup))
    expected = [3] * 4 + [2] * 4 * (remedy == "fill")
    assert hashfold.open_dataset(path).pr.values.tolist() == expected


NEW_OUTPUT_CALLS = {
    "file": "data.to_netcdf(path",
    "store": "data.to_zarr(path",
    "variable": "data[['tas']].to_zarr(path); write = data[['pr']].to_zarr(path, mode='a'",
}


@pytest.mark.parametrize("kind", NEW_OUTPUT_CALLS)
@pytest.mark.parametrize(
    "ending", ["kill_watchdog(); kill_program()", "del write; import gc; gc.collect(); 1 // 0"]
)
def test_new_output_of_a_crashed_program_is_refused_until_it_is_filled(
    tmp_path: Path, kind: str, ending: str
) -> None:
    path = tmp_path / "output"
    run_crashing_program(path, f"write = {NEW_OUTPUT_CALLS[kind]}, compute=False)", ending)
    write_output = xr.Dataset.to_netcdf if kind == "file" else xr.Dataset.to_zarr
    for name in ("tas", "pr"):
        with pytest.raises(hashfold.InvalidInputError, match="Repeat the write, or fill"):
            hashfold.open_dataset(path)
        write_output(EARLIER[[name]], path, mode="a")
    xr.testing.assert_equal(hashfold.open_dataset(path).compute(), EARLIER)


@pytest.mark.parametrize("kind", NEW_OUTPUT_CALLS)
@pytest.mark.parametrize("ending", ["", "del write", "write.compute()"])
def test_new_output_has_no_record_after_a_normal_exit(
    tmp_path: Path, kind: str, ending: str
) -> None:
    path = tmp_path / "output"
    run_crashing_program(path, f"write = {NEW_OUTPUT_CALLS[kind]}, compute=False)", ending)
    assert not list(tmp_path.glob(".hashfold-earlier-*"))
    assert (hashfold.open_dataset(path).tas == 2).all()


@pytest.mark.parametrize(
    ("method", "group"), [("to_netcdf", None), ("to_zarr", None), ("to_zarr", "night")]
)
def test_template_of_a_crashed_program_is_not_stored(
    tmp_path: Path, method: str, group: str | None
) -> None:
    getattr(EARLIER, method)(path := tmp_path / "output", group=group)
    call = f"data.{method}(path, mode='w', group={group!r}, compute=False)"
    run_crashing_program(path, call, "kill_program()")
    with pytest.raises(hashfold.InvalidInputError, match="What it replaced is in"):
        hashfold.store_dataset(path)


@pytest.mark.parametrize("kind", NEW_OUTPUT_CALLS)
@pytest.mark.parametrize(
    "has_crashed",
    [
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                raises=hashfold.InvalidInputError, reason="the exit does not find a moved record"
            ),
        ),
        True,
    ],
)
def test_template_in_a_renamed_directory_is_refused_only_after_a_crash(
    tmp_path: Path, kind: str, has_crashed: bool
) -> None:
    staging, published = tmp_path / "staging", tmp_path / "published"
    staging.mkdir()
    run_crashing_program(
        staging / "output",
        f"write = {NEW_OUTPUT_CALLS[kind]}, compute=False)",
        f"os.rename({str(staging)!r}, {str(published)!r})",
        "1 // 0" if has_crashed else "",
    )
    if has_crashed:
        with pytest.raises(hashfold.InvalidInputError, match="ended abnormally"):
            hashfold.open_dataset(published / "output")
    else:
        assert (hashfold.open_dataset(published / "output").tas == 2).all()


@pytest.mark.xfail(raises=hashfold.InvalidInputError, reason="a pool ends its workers by SIGTERM")
def test_template_of_a_pool_task_is_read_after_a_clean_exit(tmp_path: Path) -> None:
    run_crashing_program(
        path := tmp_path / "output",
        "import multiprocessing",
        "def write_template(): data.to_zarr(path, compute=False)",
        "with multiprocessing.get_context('fork').Pool(1) as pool: pool.apply(write_template)",
    )
    assert (hashfold.open_dataset(path).tas == 2).all()
