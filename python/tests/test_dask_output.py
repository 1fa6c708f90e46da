"""A write with Dask variables is committed whole, and `compute=False` only creates new outputs."""

import contextvars
import gc
import os
import signal
import subprocess
import sys
import tempfile
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import dask
import distributed
import hashfold
import icechunk
import numpy as np
import pytest
import test_output
import xarray as xr
import zarr
from hashfold.arrays.output import computing, hooks, zarr_output
from hashfold.arrays.planning import planner
from test_output import CHUNK_ENCODING, SERIES, WRITERS, load_store, read_files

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


def create_deferred_dataset(lazy: xr.Dataset, kind: str, steps: slice = slice(6)) -> xr.Dataset:
    """It has the values of `SERIES + 1`. With `kind` "computed", only Dask's are deferred."""
    if kind == "lazy":
        return (lazy + 1).isel(time=steps).chunk(time=2)
    mixed = create_mixed_dataset(lazy, steps)
    return mixed if kind == "mixed" else mixed.assign(tas=mixed.tas.compute())


def write_earlier_output(lazy: xr.Dataset, path: Any, name: str) -> None:
    method, options, steps, _ = WRITES[name]
    encoding = CHUNK_ENCODING if method == "to_zarr" else None
    getattr(lazy.isel(time=steps), method)(path, group=options.get("group"), encoding=encoding)


@pytest.mark.usefixtures("scheduler")
@pytest.mark.parametrize("name", WRITES)
def test_failed_task_keeps_earlier_output(lazy: xr.Dataset, tmp_path: Path, name: str) -> None:
    method, options, _, steps = WRITES[name]
    write_earlier_output(lazy, path := tmp_path / "output", name)
    files, mixed = read_files(path), create_mixed_dataset(lazy, steps)
    with pytest.raises(ZeroDivisionError):
        getattr(replace_blocks(mixed, lambda _: 1 // 0), method)(path, **options)
    assert read_files(path) == files
    getattr(mixed, method)(path, **options)
    engine = "zarr" if method == "to_zarr" else None
    written = xr.load_dataset(path, engine=engine, group=options.get("group"))
    xr.testing.assert_equal(written, SERIES + SERIES.time.isin(SERIES.time[steps]))
    assert bool(written.tas.hashfold_computation) == (steps == slice(6))


@pytest.mark.usefixtures("scheduler")
def test_task_that_omits_a_chunk_deletes_the_earlier_one(lazy: xr.Dataset, tmp_path: Path) -> None:
    SERIES.to_zarr(path := tmp_path / "output", encoding=CHUNK_ENCODING)
    mixed = replace_blocks(create_mixed_dataset(lazy), lambda block: block * np.nan)
    mixed.to_zarr(path, mode="r+", write_empty_chunks=False)
    assert load_store(path).pr.isnull().all()
    assert list(tmp_path.iterdir()) == [path]


def run_during_write(dataset: xr.Dataset, write_other: Any) -> xr.Dataset:
    """A dataset whose first Dask task calls `write_other`."""
    first_task_lock = threading.Lock()

    def compute_block(block: Any) -> Any:
        if first_task_lock.acquire(blocking=False):
            contextvars.Context().run(write_other)
        return block

    return replace_blocks(dataset, compute_block)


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


@pytest.mark.xdist_group("distributed")
def test_submitted_write_outlives_its_graph(
    lazy: xr.Dataset, tmp_path: Path, dask_client: Any
) -> None:
    future = dask_client.compute(create_mixed_dataset(lazy).to_zarr(tmp_path / "a", compute=False))
    gc.collect()
    future.result()
    xr.testing.assert_equal(load_store(tmp_path / "a"), SERIES + 1)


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


@pytest.mark.parametrize("kind", ["lazy", "mixed", "computed"])
@pytest.mark.parametrize("name", WRITES)
def test_deferred_write_over_existing_data_is_refused_before_any_job(
    lazy: xr.Dataset, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, name: str, kind: str
) -> None:
    method, options, _, steps = WRITES[name]
    dataset = create_deferred_dataset(lazy, kind, steps)
    paths = [tmp_path / "output", *[f"memory://{tmp_path}/other"] * (method == "to_zarr")]
    for path in paths:
        write_earlier_output(lazy, path, name)
    files = [read_files(path) for path in (tmp_path, *paths)]
    monkeypatch.delattr(planner.Plan, "compute_tiles")
    monkeypatch.delattr(planner.Plan, "compute_arrays")
    for path in paths:
        with pytest.raises(hashfold.ExistingStoreError, match="Icechunk"):
            getattr(dataset, method)(path, compute=False, **options)
    assert [read_files(path) for path in (tmp_path, *paths)] == files


@pytest.mark.parametrize("name", [name for name in WRITERS if "DataTree" not in name])
def test_each_writer_defers_only_a_new_output(lazy: xr.Dataset, tmp_path: Path, name: str) -> None:
    WRITERS[name](lazy, path := tmp_path / "output", compute=False).compute()
    files = read_files(tmp_path)
    with pytest.raises(hashfold.ExistingStoreError, match="Icechunk"):
        WRITERS[name](lazy + 1, path, compute=False)
    assert read_files(tmp_path) == files
    written = xr.load_dataset(path, engine="zarr" if path.is_dir() else None)
    xr.testing.assert_equal(written.tas, SERIES.tas)


@pytest.mark.parametrize("kind", ["lazy", "mixed"])
@pytest.mark.parametrize("method", ["to_netcdf", "to_zarr"])
def test_template_keeps_an_output_that_appears_during_its_call(
    lazy: xr.Dataset, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, method: str, kind: str
) -> None:
    path, compute_object = tmp_path / "output", computing.compute_object

    def write_and_compute(*args: Any) -> Any:
        getattr(SERIES, method)(path)
        return compute_object(*args)

    monkeypatch.setattr(hooks, "compute_object", write_and_compute)
    with pytest.raises(hashfold.ExistingStoreError):
        getattr(create_deferred_dataset(lazy, kind), method)(path, mode="w", compute=False)
    xr.testing.assert_equal(hashfold.open_dataset(path).compute(), SERIES)


def test_deferred_write_without_results_is_left_to_xarray(tmp_path: Path) -> None:
    SERIES.to_zarr(path := tmp_path / "output")
    write = (SERIES.chunk() + 1).to_zarr(path, mode="w", compute=False)
    assert load_store(path).tas.isnull().all()
    write.compute()
    xr.testing.assert_equal(load_store(path), SERIES + 1)


@pytest.mark.usefixtures("scheduler")
@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("kind", ["lazy", "mixed", "computed"])
def test_computation_fills_a_template(
    lazy: xr.Dataset,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    kind: str,
    is_streamed: bool,
    zarr_format: Any,
) -> None:
    monkeypatch.setattr(zarr_output, "MIN_STREAMED_BYTES", 0 if is_streamed else 1 << 20)
    monkeypatch.chdir(tmp_path)
    dataset = create_deferred_dataset(lazy, kind)
    options: Any = {"zarr_format": zarr_format, "encoding": CHUNK_ENCODING, "compute": False}
    write = dataset.to_zarr("output", **options)
    monkeypatch.chdir(tmp_path.parent)
    path = tmp_path / "output"
    assert load_store(path).pr.isnull().all()
    assert load_store(path).tas.isnull().all() == (kind == "lazy")
    write.compute()
    xr.testing.assert_equal(written := load_store(path), SERIES + 1)
    assert written.tas.hashfold_computation
    assert list(tmp_path.iterdir()) == [path]


@pytest.mark.parametrize("kind", ["lazy", "mixed"])
def test_regions_fill_a_template(lazy: xr.Dataset, tmp_path: Path, kind: str) -> None:
    create_deferred_dataset(lazy, kind).to_zarr(path := tmp_path / "output", compute=False)
    (lazy + 1).isel(time=slice(2)).to_zarr(path, region="auto")
    assert hashfold.open_dataset(path).pr.isnull().sum() == 8
    (SERIES + 1).isel(time=slice(2, 6)).to_zarr(path, region="auto")
    xr.testing.assert_equal(hashfold.open_dataset(path).compute(), SERIES + 1)


def test_template_of_lazy_arrays_runs_no_job(
    lazy: xr.Dataset, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delattr(planner.Plan, "__init__")
    lazy.chunk(time=3).to_zarr(path := tmp_path / "output", compute=False)
    assert zarr.open_array(path / "tas").chunks == (3, 2)
    assert load_store(path).tas.isnull().all()


@pytest.mark.usefixtures("scheduler")
def test_failed_computation_leaves_the_template(lazy: xr.Dataset, tmp_path: Path) -> None:
    write = lazy.where(lazy.tas > 0).astype("int32").to_zarr(tmp_path / "output", compute=False)
    files = read_files(tmp_path)
    with pytest.raises(hashfold.StepFailedError):
        write.compute()
    assert read_files(tmp_path) == files


def test_computation_writes_only_the_deferred_values_of_the_call(
    lazy: xr.Dataset, tmp_path: Path
) -> None:
    dataset = (lazy + 1).assign(pr=SERIES.pr)
    write = dataset.to_zarr(path := tmp_path / "output", compute=False)
    dataset.tas[0] = 0
    (SERIES[["pr"]] + 1).to_zarr(path, mode="r+")
    write.compute()
    xr.testing.assert_equal(load_store(path), SERIES + 1)


@pytest.mark.parametrize("kind", ["dataset", "group", "tree"])
def test_computation_keeps_a_store_whose_labels_changed(
    lazy: xr.Dataset, tmp_path: Path, kind: str
) -> None:
    item = xr.DataTree.from_dict({"night": lazy + 1}) if kind == "tree" else lazy + 1
    options: Any = {"group": "night"} if kind == "group" else {}
    write = item.to_zarr(path := tmp_path / "output", compute=False, **options)
    replacement = SERIES.assign_coords(time=SERIES.time.to_numpy()[::-1])
    replacement.to_zarr(path, mode="w", group=None if kind == "dataset" else "night")
    files = read_files(path)
    with pytest.raises(hashfold.ConcurrentWriteError, match="time"):
        write.compute()
    assert read_files(path) == files


def test_unfilled_template_names_no_computation(lazy: xr.Dataset, tmp_path: Path) -> None:
    (lazy + 1).to_zarr(tmp_path / "source")
    source = hashfold.open_dataset(tmp_path / "source")
    assert "hashfold_computation" in source.tas.attrs
    write = source.to_zarr(path := tmp_path / "output", compute=False)
    assert "hashfold_computation" not in load_store(path).tas.attrs
    write.compute()
    assert load_store(path).tas.attrs["hashfold_computation"]


def test_deferred_netcdf_write_keeps_a_stream_or_a_zarr_store_with_data(
    lazy: xr.Dataset, tmp_path: Path
) -> None:
    SERIES.to_netcdf(tmp_path / "file")
    SERIES.to_zarr(tmp_path / "store", zarr_format=2)
    files = read_files(tmp_path)
    with (tmp_path / "file").open("r+b") as stream:
        targets: list[Any] = [stream, f"file://{tmp_path}/store#mode=nczarr,file"]
        for target in targets:
            with pytest.raises(hashfold.ExistingStoreError, match="Icechunk"):
                lazy.to_netcdf(target, compute=False)
    assert read_files(tmp_path) == files


@pytest.mark.parametrize("kind", ["lazy", "mixed"])
def test_new_groups_and_trees_have_templates(lazy: xr.Dataset, tmp_path: Path, kind: str) -> None:
    dataset, names = create_deferred_dataset(lazy, kind), ["first", "second"]
    tree = xr.DataTree.from_dict(dict.fromkeys(names, dataset))
    writes = [dataset.to_zarr(tmp_path / "groups", group=name, compute=False) for name in names]
    dask.base.compute(*writes, tree.to_zarr(tmp_path / "tree", compute=False))
    expected = xr.DataTree.from_dict(dict.fromkeys(names, SERIES + 1))
    for name in ("groups", "tree"):
        xr.testing.assert_equal(xr.load_datatree(tmp_path / name, engine="zarr"), expected)


@pytest.mark.parametrize("kind", ["lazy", "mixed"])
@pytest.mark.parametrize("method", ["to_netcdf", "to_zarr"])
def test_repeated_computation_succeeds(
    lazy: xr.Dataset, tmp_path: Path, method: str, kind: str
) -> None:
    write = getattr(create_deferred_dataset(lazy, kind), method)(tmp_path / "output", compute=False)
    write.compute()
    write.compute()
    xr.testing.assert_equal(hashfold.open_dataset(tmp_path / "output").compute(), SERIES + 1)


@pytest.mark.parametrize("kind", ["lazy", "mixed"])
def test_template_may_be_an_empty_file_and_a_refused_one_leaves_none(
    lazy: xr.Dataset, tmp_path: Path, kind: str
) -> None:
    dataset = create_deferred_dataset(lazy, kind)
    with pytest.raises(hashfold.InvalidInputError, match="cannot represent"):
        (dataset * 100).to_netcdf(tmp_path / "a", encoding={"tas": {"dtype": "i1"}}, compute=False)
    assert not list(tmp_path.iterdir())
    with tempfile.NamedTemporaryFile(dir=tmp_path) as file:
        dataset.to_netcdf(file.name, compute=False).compute()
        xr.testing.assert_equal(xr.load_dataset(file.name), SERIES + 1)


@pytest.mark.parametrize("kind", ["lazy", "mixed"])
@pytest.mark.parametrize("name", [name for name in WRITES if WRITES[name][0] == "to_zarr"])
def test_icechunk_defers_a_change_of_existing_data(
    lazy: xr.Dataset, tmp_path: Path, name: str, kind: str
) -> None:
    _, options, earlier_steps, steps = WRITES[name]
    repository = icechunk.Repository.open_or_create(
        icechunk.local_filesystem_storage(str(tmp_path))
    )

    def load_main() -> xr.Dataset:
        store = repository.readonly_session("main").store
        return load_store(store, group=options.get("group"), consolidated=False)

    write_earlier_output(lazy, (session := repository.writable_session("main")).store, name)
    session.commit("Write the earlier output")
    session = repository.writable_session("main")
    dataset = create_deferred_dataset(lazy, kind, steps)
    dataset.to_zarr(session.store, compute=False, **options).compute()
    xr.testing.assert_equal(load_main(), SERIES.isel(time=earlier_steps))
    session.commit("Change it")
    xr.testing.assert_equal(load_main(), SERIES + SERIES.time.isin(SERIES.time[steps]))


TEMPLATE_PROGRAM = """
import multiprocessing, os, signal, sys, numpy, xarray
from hashfold.arrays.output import hooks
hooks.has_results = lambda _: True
data = xarray.Dataset({"tas": ("x", numpy.full(4, 2.0)), "pr": ("x", numpy.full(4, 2.0))})
data["pr"] = data.pr.chunk(2)
def write_template():
    getattr(data, sys.argv[1])("staging/output", mode="w", compute=False)
"""


@pytest.mark.parametrize("method", ["to_netcdf", "to_zarr"])
@pytest.mark.parametrize(
    "statement",
    [
        "write_template()",
        "with multiprocessing.get_context('fork').Pool(1) as pool: pool.apply(write_template)",
    ],
    ids=["program", "pool task"],
)
@pytest.mark.parametrize("exit_status", [0, -signal.SIGKILL])
def test_template_does_not_depend_on_its_program_or_path(
    tmp_path: Path, method: str, statement: str, exit_status: int
) -> None:
    (tmp_path / "staging").mkdir()
    source = f"{TEMPLATE_PROGRAM}{statement}\nos.rename('staging', 'published')\n"
    source += f"os.kill(os.getpid(), {-exit_status})"
    process = subprocess.run([sys.executable, "-c", source, method], cwd=tmp_path, check=False)
    assert process.returncode == exit_status
    assert os.listdir(tmp_path / "published") == ["output"]
    template = hashfold.open_dataset(tmp_path / "published/output").compute()
    assert (template.tas == 2).all()
    assert template.pr.isnull().all()
