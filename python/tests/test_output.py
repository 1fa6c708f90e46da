"""A failed, interrupted or repeated write leaves the earlier output or the whole new one."""

import contextlib
import contextvars
import fcntl
import itertools
import os
import tempfile
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import dask
import fsspec
import hashfold
import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr
from hashfold import _native
from hashfold.arrays.output import staged_files, zarr_output
from hashfold.arrays.planning import planner
from xarray.backends.writers import save_mfdataset
from zarr.storage import FsspecStore, ZipStore

pytestmark = [pytest.mark.usefixtures("cluster"), pytest.mark.filterwarnings("ignore")]

SERIES = xr.Dataset(
    {
        "tas": (("time", "x"), np.arange(12.0).reshape(6, 2), {"units": "K"}),
        "pr": (("time", "x"), np.arange(12.0).reshape(6, 2) + 100),
    },
    {"time": xr.date_range("2000-01-01", periods=6, freq="6h"), "x": [10.0, 20.0]},
)
CHUNK_ENCODING = {name: {"chunks": (2, 2)} for name in SERIES}
WRITERS: dict[str, Callable[..., Any]] = {
    "Dataset.to_netcdf": lambda data, path, **options: data.to_netcdf(path, **options),
    "DataArray.to_netcdf": lambda data, path, **options: data.tas.to_netcdf(path, **options),
    "DataTree.to_netcdf": lambda data, path: xr.DataTree(data).to_netcdf(path),
    "save_mfdataset": lambda data, path, **options: xr.save_mfdataset([data], [path], **options),
    "imported save_mfdataset": lambda data, path, **options: save_mfdataset(
        [data], [path], **options
    ),
    "Dataset.to_zarr": lambda data, path, **options: data.to_zarr(path, mode="w", **options),
    "DataArray.to_zarr": lambda data, path, **options: data.tas.to_zarr(path, mode="w", **options),
    "DataTree.to_zarr": lambda data, path: xr.DataTree(data).to_zarr(path, mode="w"),
}


@pytest.fixture
def lazy(tmp_path_factory: pytest.TempPathFactory) -> xr.Dataset:
    path = tmp_path_factory.mktemp("input") / "input.nc"
    SERIES.to_netcdf(path)
    return hashfold.open_dataset(path)


@pytest.fixture(params=["directory", "object store"])
def store(request: pytest.FixtureRequest, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Any:
    monkeypatch.setattr(zarr_output, "MIN_STREAMED_BYTES", 0)
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    return f"{'' if request.param == 'directory' else 'memory://'}{tmp_path}/output"


def read_files(url: Any) -> dict[str, bytes]:
    file_system, path = fsspec.url_to_fs(str(url))
    return {name: file_system.cat_file(name) for name in file_system.find(path)}


def restore_files(url: str, files: dict[str, bytes]) -> None:
    file_system, path = fsspec.url_to_fs(url)
    if file_system.exists(path):
        file_system.rm(path, recursive=True)
    for name, contents in files.items():
        file_system.makedirs(name.rpartition("/")[0], exist_ok=True)
        file_system.pipe_file(name, contents)


def load_store(store: Any, **options: Any) -> xr.Dataset:
    return xr.load_dataset(store, engine="zarr", **options)


@contextlib.contextmanager
def fail_changes(first_index: int, is_permanent: bool) -> Iterator[list[int]]:
    """Fails one change to an output. If the later ones fail too, that is like a killed client."""
    counter, failed_indexes = itertools.count(), []

    def wrap_function(original: Callable[..., Any]) -> Callable[..., Any]:
        def change_output(*args: Any) -> Any:
            index = next(counter)
            if index == first_index or (is_permanent and index > first_index):
                failed_indexes.append(index)
                raise hashfold.UnavailableError("injected failure")
            return original(*args)

        return change_output

    with pytest.MonkeyPatch.context() as patch:
        for owner, name in (
            (_native, "commit_outputs"),
            (FsspecStore, "set"),
            (FsspecStore, "delete"),
        ):
            patch.setattr(owner, name, wrap_function(getattr(owner, name)))
        yield failed_indexes


@pytest.mark.parametrize("name", WRITERS)
def test_failed_job_keeps_earlier_output(lazy: xr.Dataset, tmp_path: Path, name: str) -> None:
    path = tmp_path / "output"
    WRITERS[name](lazy, path)
    written = xr.load_dataset(path, engine="zarr" if "zarr" in name else None)
    xr.testing.assert_equal(written.tas, SERIES.tas)
    assert written.tas.hashfold_computation
    files = read_files(tmp_path)
    with pytest.raises(hashfold.StepFailedError):
        WRITERS[name](lazy.where(lazy.tas > 0).astype("int32"), path)
    assert read_files(tmp_path) == files


@pytest.mark.parametrize("name", [name for name in WRITERS if "Tree" not in name])
def test_invalid_encoding_keeps_earlier_output(lazy: xr.Dataset, tmp_path: Path, name: str) -> None:
    WRITERS[name](lazy, tmp_path / "output")
    files = read_files(tmp_path)
    with pytest.raises(ValueError, match="unexpected encoding"):
        WRITERS[name](lazy + 1, tmp_path / "output", encoding={"tas": {"unknown": 1}})
    assert read_files(tmp_path) == files


@pytest.mark.parametrize("name", ["Dataset.to_netcdf", "Dataset.to_zarr"])
def test_failed_dask_variable_keeps_earlier_output(
    lazy: xr.Dataset, tmp_path: Path, name: str
) -> None:
    path, mixed = tmp_path / "output", lazy.compute().assign(pr=SERIES.pr.chunk(time=2))
    WRITERS[name](mixed, path)
    xr.testing.assert_equal(
        xr.load_dataset(path, engine="zarr" if "zarr" in name else None), SERIES
    )
    files = read_files(tmp_path)
    failing = mixed.pr.copy(data=mixed.pr.data.map_blocks(lambda _: 1 // 0, meta=np.zeros((0, 0))))
    with pytest.raises(ZeroDivisionError):
        WRITERS[name](mixed.assign(pr=failing), path)
    assert read_files(tmp_path) == files


@pytest.mark.parametrize("is_argument", [False, True])
@pytest.mark.parametrize("scheduler", ["synchronous", "processes", "threads"])
def test_dask_variable_uses_threads_only_if_its_scheduler_does(
    lazy: xr.Dataset, store: str, scheduler: str, is_argument: bool
) -> None:
    threads = set()

    def record_thread(block: Any) -> Any:
        threads.add(threading.current_thread())
        return block

    data = SERIES.pr.chunk(time=2).data.map_blocks(record_thread, meta=np.zeros((0, 0)))
    options = {"scheduler": scheduler}
    with dask.config.set({} if is_argument else options):
        mixed = lazy.compute().assign(pr=SERIES.pr.copy(data=data))
        mixed.to_zarr(store, chunkmanager_store_kwargs=options if is_argument else None)
    assert (threads == {threading.current_thread()}) == (scheduler != "threads")
    xr.testing.assert_equal(load_store(store), SERIES)


def test_failed_job_of_one_file_keeps_all(lazy: xr.Dataset, tmp_path: Path) -> None:
    paths = [tmp_path / "0.nc", tmp_path / "1.nc"]
    xr.save_mfdataset([lazy, lazy], paths)
    files = read_files(tmp_path)
    with pytest.raises(hashfold.StepFailedError):
        xr.save_mfdataset([lazy + 1, lazy.where(lazy.tas > 0).astype("int32")], paths)
    assert read_files(tmp_path) == files


def test_netcdf_write_keeps_links_modes_and_variables(lazy: xr.Dataset, tmp_path: Path) -> None:
    path, link = tmp_path / "output.nc", tmp_path / "link.nc"
    lazy[["tas"]].to_netcdf(path)
    path.chmod(0o640)
    link.symlink_to(path)
    lazy[["pr"]].to_netcdf(link, mode="a")
    assert link.is_symlink()
    assert path.stat().st_mode & 0o777 == 0o640
    xr.testing.assert_equal(xr.load_dataset(path), SERIES)


def test_empty_temporary_file_has_the_netcdf_output(lazy: xr.Dataset, tmp_path: Path) -> None:
    with tempfile.NamedTemporaryFile(dir=tmp_path) as file:
        with pytest.raises(ValueError, match="unexpected encoding"):
            lazy.to_netcdf(file.name, encoding={"tas": {"unknown": 1}})
        lazy.to_netcdf(file.name)
        assert file.read() == Path(file.name).read_bytes()
        assert os.path.samestat(os.fstat(file.fileno()), os.stat(file.name))
        xr.testing.assert_equal(xr.load_dataset(file.name), SERIES)
        # A reader's file is not overwritten.
        with netCDF4.Dataset(file.name) as reader:
            with pytest.raises(hashfold.HashfoldError, match="close that first"):
                (lazy[["pr"]] + 1).to_netcdf(file.name)
            np.testing.assert_array_equal(reader["pr"][:], SERIES.pr)
    assert not list(tmp_path.iterdir())


def test_earlier_netcdf_writer_does_not_change_the_output(lazy: xr.Dataset, tmp_path: Path) -> None:
    # The classic format takes no file lock.
    options: Any = {"path": tmp_path / "output.nc", "format": "NETCDF3_64BIT", "engine": "netcdf4"}
    lazy.to_netcdf(**options)
    with netCDF4.Dataset(options["path"], "a") as writer:
        writer["tas"][0] = 99
        (lazy + 1).to_netcdf(**options)
    xr.testing.assert_equal(xr.load_dataset(options["path"]), SERIES + 1)


@pytest.mark.parametrize("contents", [b"", b"earlier"])
def test_hard_link_of_an_open_file_keeps_its_contents(
    lazy: xr.Dataset, tmp_path: Path, contents: bytes
) -> None:
    (path := tmp_path / "output.nc").write_bytes(contents)
    os.link(path, tmp_path / "link")
    with path.open("r+b"):
        lazy.to_netcdf(path)
    assert (tmp_path / "link").read_bytes() == contents


@pytest.mark.parametrize("method", ["to_netcdf", "to_zarr"])
def test_tree_is_written_whole(lazy: xr.Dataset, tmp_path: Path, store: str, method: str) -> None:
    def create_tree(data: xr.Dataset) -> xr.DataTree:
        return xr.DataTree.from_dict({"/": data[["tas"]], "/a": data[["pr"]], "/a/b": data.max()})

    target, engine = (store, "zarr") if method == "to_zarr" else (tmp_path / "output.nc", None)
    getattr(create_tree(lazy), method)(target)
    xr.testing.assert_equal(xr.load_datatree(target, engine=engine), create_tree(SERIES))


@pytest.mark.parametrize("options", [{"mode": "w"}, {"mode": "w", "group": "night"}])
def test_failed_encoding_step_keeps_earlier_store(
    lazy: xr.Dataset, store: str, options: Any, monkeypatch: pytest.MonkeyPatch
) -> None:
    lazy.to_zarr(store, **options)
    files = read_files(store)
    for error_type in (hashfold.InvalidInputError, hashfold.StepFailedError):
        with pytest.raises(error_type):
            lazy.where(lazy.tas > 0).to_zarr(store, encoding={"tas": {"dtype": "int64"}}, **options)
        assert read_files(store) == files
        # Without the check, the step that encodes the chunk fails.
        monkeypatch.setattr(
            "hashfold.arrays.output.round_trip.find_assertion_failure", lambda _: None
        )


@pytest.mark.parametrize("is_permanent", [False, True])
@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("operation", ["replace", "append"])
def test_failure_of_any_change_mixes_no_outputs(
    lazy: xr.Dataset, store: str, operation: str, zarr_format: int, is_permanent: bool
) -> None:
    lazy, series = lazy[["tas"]], SERIES[["tas"]]
    earlier, encoding = series.isel(time=slice(3)), {"tas": CHUNK_ENCODING["tas"]}
    lazy.isel(time=slice(3)).to_zarr(store, zarr_format=zarr_format, encoding=encoding)
    files = read_files(store)
    expected = series if operation == "append" else series + 1

    def write_store() -> None:
        if operation == "append":
            lazy.isel(time=slice(3, 6)).to_zarr(store, append_dim="time")
        else:
            (lazy + 1).to_zarr(store, mode="w", zarr_format=zarr_format, encoding=encoding)

    for index in itertools.count():
        restore_files(store, files)
        with (
            fail_changes(index, is_permanent) as failed_indexes,
            contextlib.suppress(hashfold.HashfoldError),
        ):
            write_store()
        if not failed_indexes:
            break
        try:
            stored = load_store(store)
        except (FileNotFoundError, ValueError):
            assert is_permanent
            assert operation == "replace"
        else:
            may_be_new = operation == "replace" or (is_permanent and "://" not in store)
            assert stored.equals(earlier) or (may_be_new and stored.equals(expected))
        try:
            write_store()
        except hashfold.InvalidInputError:
            # The append had been committed, or only the consolidated metadata was left to write.
            assert is_permanent
        xr.testing.assert_equal(load_store(store, consolidated=False), expected)
    assert index > 3 if "://" in store else index == 1
    xr.testing.assert_equal(load_store(store), expected)


def test_failed_region_write_is_undone(lazy: xr.Dataset, store: str) -> None:
    lazy.to_zarr(store, encoding=CHUNK_ENCODING)
    files = read_files(store)
    for index in itertools.count():
        with (
            fail_changes(index, False) as failed_indexes,
            contextlib.suppress(hashfold.UnavailableError),
        ):
            (lazy.isel(time=slice(1, 5)) * 0).drop_vars("x").to_zarr(store, region="auto")
        if not failed_indexes:
            break
        assert read_files(store) == files
    written = load_store(store)
    assert written.pr[:, 0].values.tolist() == [100, 0, 0, 0, 0, 110]
    assert not written.pr.attrs["hashfold_computation"]


@pytest.mark.parametrize(
    ("key", "options"),
    [
        ("tas/c/1/0", {"mask_and_scale": False}),
        ("tas/c/1/0", {"decode_cf": False}),
        ("region/c/0", {}),
        ("title/c", {}),
    ],
)
def test_lost_chunk_of_an_unmasked_variable_is_an_error(
    lazy: xr.Dataset, tmp_path: Path, key: str, options: Any
) -> None:
    path = tmp_path / "output"
    labeled = lazy.assign_coords(region=("x", ["north", "south"]), title="")
    labeled.to_zarr(path, encoding=CHUNK_ENCODING)
    assert hashfold.open_dataset(path).title == ""
    (path / key).unlink()
    with pytest.raises(hashfold.UnsupportedFormatError, match="a manifest lists chunk"):
        hashfold.open_dataset(path, **options)
    hashfold.open_dataset(path, drop_variables=key.partition("/")[0], **options)


@pytest.mark.parametrize("dtype", ["O", "U5", "T"])
def test_chunk_that_another_program_fills_with_empty_strings_is_not_lost(
    lazy: xr.Dataset, tmp_path: Path, dtype: str
) -> None:
    labeled = lazy.assign(remark=("x", np.array(["north", "south"], dtype)))
    labeled.to_zarr(path := tmp_path / "output")
    zarr.open_array(path / "remark")[:] = ""
    assert hashfold.open_dataset(path).remark.values.tolist() == ["", ""]


def test_replaced_store_keeps_no_earlier_bytes(lazy: xr.Dataset, store: str) -> None:
    lazy.to_zarr(store, encoding=CHUNK_ENCODING)
    for offset in (1, 2):
        (lazy[["tas"]] + offset).to_zarr(store, mode="w")
        xr.testing.assert_equal(hashfold.open_dataset(store).compute(), SERIES[["tas"]] + offset)
        files = read_files(store)
        chunk_names = {name for name in files if "/tas/c" in name or "/pr/" in name}
        assert len(chunk_names) == 1


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (lambda data: data, "as whole days since"),
        (lambda data: data[["tas"]], "their lengths would differ"),
        (lambda data: data.assign(other=data.pr), "their lengths would differ"),
        (lambda data: data.drop_vars("time"), "their lengths would differ"),
        (lambda data: data.isel(time=[0]).assign_coords(time=SERIES.time[:1]), "twice"),
        (lambda data: data.assign_coords(x=[20.0, 10.0]), "coordinate 'x' differs"),
        (lambda data: data.assign(tas=data.tas.assign_attrs(units="degC")), "has units K"),
        (lambda data: data.convert_calendar("noleap"), "has calendar standard"),
    ],
)
def test_append_that_would_corrupt_the_store_is_refused(
    lazy: xr.Dataset, tmp_path: Path, change: Any, message: str
) -> None:
    lazy.isel(time=[0]).drop_encoding().to_zarr(tmp_path / "output")
    files = read_files(tmp_path)
    with pytest.raises(hashfold.InvalidInputError, match=message):
        change(lazy.isel(time=[1, 2, 3])).to_zarr(tmp_path / "output", append_dim="time")
    assert read_files(tmp_path) == files


def test_append_of_events_may_repeat_a_stored_time(lazy: xr.Dataset, store: str) -> None:
    events = lazy.assign_coords(time=SERIES.time.values[[0, 0, 1, 1, 2, 3]])
    events.isel(time=slice(3)).to_zarr(store)
    events.isel(time=slice(3, 6)).to_zarr(store, append_dim="time")
    with pytest.raises(hashfold.InvalidInputError, match="twice"):
        events.isel(time=slice(3, 6)).to_zarr(store, append_dim="time")
    xr.testing.assert_equal(load_store(store), events.compute())


def test_overlapping_append_is_refused(lazy: xr.Dataset, store: str) -> None:
    lazy.isel(time=slice(4)).to_zarr(store)
    files = read_files(store)
    with pytest.raises(hashfold.InvalidInputError, match="twice"):
        lazy.isel(time=slice(3, 6)).to_zarr(store, append_dim="time")
    assert read_files(store) == files


@pytest.mark.parametrize("has_labels", [False, True])
def test_append_keeps_the_values_of_longer_variables(
    lazy: xr.Dataset, store: str, has_labels: bool
) -> None:
    series, lazy = (item if has_labels else item.drop_vars("time") for item in (SERIES, lazy))
    series.isel(time=[0, 1]).to_zarr(store)
    series[["tas"]].isel(time=[2, 3]).to_zarr(store, append_dim="time")
    files = read_files(store)
    with pytest.raises(hashfold.InvalidInputError, match="differ in the length"):
        lazy.isel(time=[4, 5]).to_zarr(store, append_dim="time")
    assert read_files(store) == files
    # Without a coordinate, xarray appends to no store whose lengths differ.
    repair = lazy[["pr"]].drop_vars("time") if has_labels else lazy
    repair.isel(time=[2, 3]).to_zarr(store, append_dim="time")
    lazy.isel(time=[4, 5]).to_zarr(store, append_dim="time")
    xr.testing.assert_equal(load_store(store), series)


def test_interrupted_append_of_packed_values_is_repeated(lazy: xr.Dataset, store: str) -> None:
    packing = {"dtype": "int16", "scale_factor": 0.3, "_FillValue": -1}
    SERIES.isel(time=[0, 1]).to_zarr(store, encoding={"tas": packing})
    SERIES[["tas"]].isel(time=[2, 3]).to_zarr(store, append_dim="time")
    lazy.isel(time=slice(2, 6)).to_zarr(store, append_dim="time")
    xr.testing.assert_allclose(load_store(store), SERIES, atol=0.2)


@pytest.mark.parametrize("year", [1990, 1991])
def test_replacement_removes_only_abandoned_staging_directories(
    lazy: xr.Dataset, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, year: int
) -> None:
    path, other_path = (tmp_path / f"{'x' * 48}{item}.zarr" for item in (1990, year))
    (tmp_path / ".hashfold-download-killed/0/new").mkdir(parents=True)
    finish_writes = zarr_output.ZarrWriter.finish_writes

    def replace_and_finish(writer: zarr_output.ZarrWriter) -> None:
        monkeypatch.undo()
        contextvars.Context().run((lazy + 1).to_zarr, other_path, mode="w")
        finish_writes(writer)

    monkeypatch.setattr(zarr_output.ZarrWriter, "finish_writes", replace_and_finish)
    lazy.to_zarr(path, mode="w")
    xr.testing.assert_equal(load_store(path), SERIES)
    assert set(tmp_path.iterdir()) == {path, other_path}


def test_deleted_staging_file_fails_the_write(
    lazy: xr.Dataset, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    finish_writes = zarr_output.ZarrWriter.finish_writes

    def delete_and_finish(writer: zarr_output.ZarrWriter) -> None:
        next(tmp_path.glob(".hashfold-*/0/new/tas/zarr.json")).unlink()
        finish_writes(writer)

    monkeypatch.setattr(zarr_output.ZarrWriter, "finish_writes", delete_and_finish)
    with pytest.raises(hashfold.HashfoldError, match="deleted during the write"):
        lazy.to_zarr(tmp_path / "output")


@pytest.mark.parametrize("name", ["Dataset.to_netcdf", "Dataset.to_zarr"])
def test_rewritten_output_keeps_its_owner_and_group(
    lazy: xr.Dataset, tmp_path: Path, name: str
) -> None:
    path = tmp_path / "output"
    WRITERS[name](lazy, path)
    ids = (4321, 4322) if os.getuid() == 0 else (os.getuid(), max([os.getgid(), *os.getgroups()]))
    os.chown(path, *ids)
    path.chmod(0o770)
    WRITERS[name](lazy + 1, path)
    status = path.stat()
    assert (status.st_uid, status.st_gid, status.st_mode & 0o777) == (*ids, 0o770)


@pytest.mark.parametrize("has_labels", [False, True])
def test_members_are_appended_unless_their_labels_repeat(
    lazy: xr.Dataset, store: str, has_labels: bool
) -> None:
    members = [lazy.expand_dims(member=[index] if has_labels else 1) for index in range(3)]
    members[0].to_zarr(store)
    for member in members[1:]:
        member.to_zarr(store, append_dim="member")
    if has_labels:
        with pytest.raises(hashfold.InvalidInputError, match="twice"):
            members[0].to_zarr(store, append_dim="member")
    assert load_store(store).sizes["member"] == 3


def test_template_is_not_loaded(
    lazy: xr.Dataset, store: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delattr(planner.Plan, "compute_arrays")
    lazy.to_zarr(store, compute=False).compute()
    xr.testing.assert_equal(load_store(store), SERIES)


@pytest.mark.parametrize("method", ["to_netcdf", "to_zarr"])
def test_changed_values_name_no_computation(lazy: xr.Dataset, tmp_path: Path, method: str) -> None:
    def write_attribute(data: xr.Dataset, name: str, **options: Any) -> Any:
        getattr(data, method)(tmp_path / name, **options)
        written = xr.load_dataset(tmp_path / name, engine="zarr" if "zarr" in method else None)
        return written.tas.attrs.get("hashfold_computation")

    packing = {"dtype": "int16", "scale_factor": 0.3, "_FillValue": -1}
    for name, encoding in {"packed": packing, "narrow": {"dtype": "float32"}}.items():
        assert not write_attribute(lazy / 7, name, encoding={"tas": encoding})
        assert not write_attribute(lazy / 7, name, mode="a")
    assert write_attribute(lazy, "exact") != write_attribute(lazy / 7, "exact", mode="a") != ""
    assert not write_attribute(SERIES - 1, "exact", mode="a")


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_region_write_keeps_a_concurrent_append(
    lazy: xr.Dataset, store: str, monkeypatch: pytest.MonkeyPatch, zarr_format: int
) -> None:
    lazy.isel(time=slice(4)).to_zarr(store, encoding=CHUNK_ENCODING, zarr_format=zarr_format)
    finish_writes = zarr_output.ZarrWriter.finish_writes

    def append_and_finish(writer: zarr_output.ZarrWriter) -> None:
        SERIES.isel(time=[4, 5]).to_zarr(store, append_dim="time", consolidated=False)
        finish_writes(writer)

    monkeypatch.setattr(zarr_output.ZarrWriter, "finish_writes", append_and_finish)
    (lazy.isel(time=[0, 1]) * 0).drop_vars("x").to_zarr(store, region="auto")
    (SERIES.isel(time=[2, 3]) * np.nan).drop_vars("x").to_zarr(store, region="auto")
    for written in (load_store(store, consolidated=False), hashfold.open_dataset(store)):
        np.testing.assert_array_equal(written.pr[:, 0].values, [0, 0, np.nan, np.nan, 108, 110])


def test_concurrent_regions_keep_their_chunks_and_manifests(
    lazy: xr.Dataset, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    SERIES.chunk(time=2).to_zarr(tmp_path / "output", compute=False)
    barrier, finish_writes = threading.Barrier(3), zarr_output.ZarrWriter.finish_writes

    def wait_and_finish(writer: zarr_output.ZarrWriter) -> None:
        barrier.wait(timeout=300)
        finish_writes(writer)

    def write_region(start: int) -> None:
        region = {"time": slice(start, start + 2)}
        lazy.isel(region).drop_vars("x").to_zarr(tmp_path / "output", region=region)

    monkeypatch.setattr(zarr_output.ZarrWriter, "finish_writes", wait_and_finish)
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(write_region, [0, 2, 4]))
    xr.testing.assert_equal(load_store(tmp_path / "output"), SERIES)
    for index in range(3):
        path = tmp_path / f"output/tas/c/{index}/0"
        path.rename(tmp_path / "lost")
        with pytest.raises(hashfold.UnsupportedFormatError, match="as written"):
            hashfold.open_dataset(tmp_path / "output")
        (tmp_path / "lost").rename(path)


def test_opened_store_is_replaced_by_its_own_result(store: str) -> None:
    SERIES.to_zarr(store, encoding=CHUNK_ENCODING)
    (hashfold.open_dataset(store) + 1).to_zarr(store, mode="w")
    xr.testing.assert_equal(load_store(store), SERIES + 1)


def test_omitted_chunks_of_a_rewritten_array_are_not_lost(lazy: xr.Dataset, store: str) -> None:
    lazy.to_zarr(store, encoding=CHUNK_ENCODING)
    (lazy * np.nan).to_zarr(store, mode="a", write_empty_chunks=False)
    xr.testing.assert_equal(hashfold.open_dataset(store).compute(), SERIES * np.nan)


def test_working_directory_is_replaced_in_place(
    lazy: xr.Dataset, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    lazy.to_zarr(".", mode="w")
    xr.testing.assert_equal(load_store("."), SERIES)


def test_file_url_is_a_local_store(lazy: xr.Dataset, tmp_path: Path) -> None:
    for offset in (0, 1):
        (lazy + offset).to_zarr(f"file://{tmp_path}/output", mode="w")
    xr.testing.assert_equal(load_store(tmp_path / "output"), SERIES + 1)
    assert (tmp_path / "output/tas/c/0/0").is_file()


@pytest.mark.parametrize(
    "coordinates",
    [
        (850.0, 500.0),
        (("x", ["Oslo", "Rome"]), ("x", ["Rome", "Oslo"])),
        (("x", [1.0, np.nan]), ("x", [2.0, np.nan])),
    ],
)
def test_append_relabels_no_earlier_step(lazy: xr.Dataset, store: str, coordinates: Any) -> None:
    stored, other = (lazy.assign_coords(label=item) for item in coordinates)
    stored.isel(time=[0, 1]).to_zarr(store)
    with pytest.raises(hashfold.InvalidInputError, match="coordinate 'label' differs"):
        other.isel(time=[2, 3]).to_zarr(store, append_dim="time")
    stored.isel(time=[2, 3]).to_zarr(store, append_dim="time")
    other.isel(time=[4, 5]).to_zarr(store, append_dim="time", mode="a-")
    xr.testing.assert_equal(load_store(store), stored.compute())


def test_undecoded_times_are_appended_only_in_the_units_of_the_store(
    lazy: xr.Dataset, store: str
) -> None:
    def label_steps(numbers: list[int], units: str) -> xr.Dataset:
        return lazy.isel(time=[0, 1]).assign_coords(time=("time", numbers, {"units": units}))

    label_steps([0, 1], "days since 2000-01-01").to_zarr(store)
    options: Any
    for options in ({"append_dim": "time"}, {"mode": "a"}):
        with pytest.raises(hashfold.InvalidInputError, match="days since 2001"):
            label_steps([2, 3], "days since 2001-01-01").to_zarr(store, **options)
    with pytest.raises(hashfold.InvalidInputError, match="twice"):
        label_steps([1, 2], "days since 2000-01-01").to_zarr(store, append_dim="time")
    label_steps([2, 3], "days since 2000-1-1 00:00").to_zarr(store, append_dim="time")
    assert load_store(store).time.dt.day.values.tolist() == [1, 2, 3, 4]


@pytest.mark.parametrize("decode_times", [False, xr.coders.CFDatetimeCoder(use_cftime=True)])
def test_members_are_appended_with_any_decoding(tmp_path: Path, decode_times: Any) -> None:
    SERIES.to_netcdf(tmp_path / "input.nc")
    member = hashfold.open_dataset(tmp_path / "input.nc", decode_times=decode_times)
    member.expand_dims(member=[0]).to_zarr(tmp_path / "output")
    member.expand_dims(member=[1]).to_zarr(tmp_path / "output", append_dim="member")
    xr.testing.assert_equal(load_store(tmp_path / "output"), SERIES.expand_dims(member=[0, 1]))


def test_concurrent_netcdf_appends_keep_every_variable(lazy: xr.Dataset, tmp_path: Path) -> None:
    path, result, names = tmp_path / "output.nc", lazy.tas.compute(), list("abcdefgh")
    SERIES.to_netcdf(path)
    with ThreadPoolExecutor(len(names)) as pool:
        list(pool.map(lambda name: result.rename(name).to_netcdf(path, mode="a"), names))
    assert set(xr.load_dataset(path)) == {*SERIES, *names}


def test_netcdf_append_discards_no_write_of_another_program(tmp_path: Path) -> None:
    path = tmp_path / "output.nc"
    path.write_text("earlier")
    with (
        pytest.raises(hashfold.HashfoldError, match="another writer"),
        staged_files.stage_files([path], keeps_contents=True),
    ):
        path.write_text("the other program's")
    with path.open() as stream:
        # HDF5 takes this lock for writing.
        fcntl.flock(stream, fcntl.LOCK_EX)
        with pytest.raises(BlockingIOError), staged_files.stage_files([path], keeps_contents=True):
            pass
    assert path.read_text() == "the other program's"


@pytest.mark.parametrize(
    "options", [{"mode": "a"}, {"region": "auto"}, {"mode": "a", "write_empty_chunks": False}]
)
@pytest.mark.parametrize(
    "encoding", [{}, {"dtype": "int16", "scale_factor": 0.5, "_FillValue": -9}]
)
def test_missing_values_from_memory_are_no_lost_chunks(
    lazy: xr.Dataset, tmp_path: Path, options: Any, encoding: Any
) -> None:
    lazy[["tas"]].to_zarr(tmp_path / "output", zarr_format=2, encoding={"tas": encoding})
    (SERIES[["tas"]] * np.nan).to_zarr(tmp_path / "output", **options)
    assert hashfold.open_dataset(tmp_path / "output").tas.isnull().all()


def test_unaligned_dask_variable_is_refused_or_aligned(lazy: xr.Dataset, store: str) -> None:
    mixed = lazy.assign(pr=SERIES.pr.chunk(time=(1, 2, 2, 1)))
    with pytest.raises(ValueError, match="overlap"):
        mixed.to_zarr(store, encoding=CHUNK_ENCODING)
    mixed.to_zarr(store, encoding=CHUNK_ENCODING, align_chunks=True)
    xr.testing.assert_equal(load_store(store), SERIES)


def test_relabeled_result_names_no_computation(lazy: xr.Dataset, tmp_path: Path) -> None:
    result = lazy.tas.compute()
    for item, is_described in [
        (result.rename("other").assign_coords(height=2), True),
        (result.assign_coords(x=[20.0, 10.0]), False),
        (result.rename(x="y"), False),
    ]:
        item.to_netcdf(tmp_path / "output.nc")
        attributes = xr.load_dataarray(tmp_path / "output.nc").attrs
        assert ("hashfold_computation" in attributes) == is_described


def test_result_is_written_to_a_zip_store(lazy: xr.Dataset, tmp_path: Path) -> None:
    target: Any
    with ZipStore(tmp_path / "output.zip", mode="w") as target:
        (lazy + 1).to_zarr(target)
    with ZipStore(tmp_path / "output.zip", mode="r") as target:
        xr.testing.assert_equal(xr.load_dataset(target, engine="zarr"), SERIES + 1)
