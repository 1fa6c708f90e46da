"""A write leaves a store whose earlier variables open with their labels, whatever it names."""

import functools
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import hashfold
import icechunk
import numpy as np
import pytest
import xarray as xr
import zarr
from hashfold.arrays.output import zarr_output
from test_output import read_files
from test_output_encodings import ENGINES, load_output, open_values, write_output

pytestmark = [pytest.mark.usefixtures("cluster"), pytest.mark.filterwarnings("ignore")]
expect_refusal = functools.partial(pytest.raises, hashfold.InvalidInputError)
FIRST: dict[str, Any] = {"region": {"x": slice(0, 1)}}
TIMES = xr.date_range("2000-01-01", periods=2, unit="ns").values


@pytest.fixture(scope="module")
def data(cluster: hashfold.Client, tmp_path_factory: pytest.TempPathFactory) -> xr.Dataset:
    """Only a write that includes a result is checked."""
    return open_values(tmp_path_factory.mktemp("result"), [1.0, 2.0])


@pytest.fixture
def path(tmp_path: Path) -> Path:
    return tmp_path / "output"


def check_refusal(path: Path, message: str, write: Callable[[], Any]) -> None:
    files = read_files(path.parent)
    with pytest.raises(hashfold.HashfoldError, match=message):
        write()
    assert read_files(path.parent) == files


@pytest.mark.parametrize("mode", [None, "a-"])
def test_append_along_a_scalar_is_refused(data: xr.Dataset, path: Path, mode: Any) -> None:
    data.assign_coords(time=TIMES[0]).to_zarr(path)
    later = (data + 1).assign_coords(time=TIMES[1])
    check_refusal(path, "no dimension", lambda: later.to_zarr(path, append_dim="time", mode=mode))


@pytest.mark.parametrize(
    ("dim", "labels", "new_labels", "encoding"),
    [
        ("member", ["r1", "r2"], ["r2", "r3"], {}),
        ("day", [1, 2], [1, 2], {}),
        ("depth", [0.1, 0.2], [0.1, 0.2], {"dtype": "f4"}),
        (
            "time",
            TIMES + np.timedelta64(1, "h"),
            TIMES + np.timedelta64(1, "h"),
            {"dtype": "f4", "units": "days since 1999-12-01"},
        ),
    ],
)
def test_append_repeats_no_label(
    data: xr.Dataset, path: Path, dim: str, labels: Any, new_labels: Any, encoding: Any
) -> None:
    data = data.rename(x=dim)
    data.assign_coords({dim: labels}).to_zarr(path, encoding={dim: encoding})
    later = data.assign_coords({dim: new_labels})
    check_refusal(path, "twice", lambda: later.to_zarr(path, append_dim=dim))


def test_new_group_has_the_format_of_its_store(data: xr.Dataset, path: Path) -> None:
    data.to_zarr(path, zarr_format=2)
    data.to_zarr(path, group="first")
    data.to_zarr(path / "second")
    for group in (None, "first", "second"):
        stored = xr.open_datatree(path, engine="zarr")[group or "/"]
        assert stored.tas.values.tolist() == [1, 2]
    assert not list(path.rglob("zarr.json"))
    check_refusal(path, "zarr_format=2", lambda: data.to_zarr(path, mode="a", zarr_format=3))


def test_variable_of_another_length_is_refused(data: xr.Dataset, path: Path) -> None:
    data.to_zarr(path)
    shorter = data.rename(tas="pr").isel(x=[0])
    check_refusal(path, "length of 'x'", lambda: shorter.to_zarr(path, mode="a"))
    shorter.to_zarr(path, group="other")


def test_append_separates_no_group_from_its_inherited_index(data: xr.Dataset, path: Path) -> None:
    def create_tree(labels: list[int]) -> Any:
        return xr.DataTree.from_dict({"/": data.assign_coords(x=labels), "/a/b": data})

    create_tree([10, 20]).to_zarr(path)
    later = data.assign_coords(x=[30, 40])
    check_refusal(path, "'/a/b'", lambda: later.to_zarr(path, append_dim="x"))
    check_refusal(path, "'/a/b'", lambda: data.to_zarr(path, group="a/b", append_dim="x"))
    create_tree([10, 20]).to_zarr(path, mode="w", write_inherited_coords=True)
    for group in (None, "a", "a/b"):
        (later.drop_vars("tas") if group == "a" else later).to_zarr(
            path, group=group, append_dim="x"
        )
    assert xr.open_datatree(path, engine="zarr")["a/b"].x.values.tolist() == [10, 20, 30, 40]


def test_path_of_a_group_names_that_group(data: xr.Dataset, path: Path) -> None:
    xr.DataTree.from_dict({"/": xr.Dataset(coords={"x": [1, 2]}), "/a": data}).to_zarr(path)
    other = data.rename(tas="pr").assign_coords(x=[5, 6])
    check_refusal(path, "'x' differs", lambda: other.to_zarr(path / "a", mode="a"))


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_every_consolidated_copy_follows_a_write(
    data: xr.Dataset, path: Path, zarr_format: int
) -> None:
    def create_encoding(scale: float) -> Any:
        return {"tas": {"dtype": "i2", "scale_factor": scale, "_FillValue": -1}}

    def check_values(expected: list[float]) -> None:
        for stored in (xr.open_zarr(path, group="a"), xr.open_zarr(path / "a")):
            assert stored.tas.values.tolist() == expected

    data.to_zarr(path, group="a", encoding=create_encoding(0.25), zarr_format=zarr_format)
    data.to_zarr(path / "a", mode="w", encoding=create_encoding(0.5))
    check_values([1, 2])
    data.to_zarr(path, group="a", append_dim="x", consolidated=False)
    check_values([1, 2, 1, 2])


def test_region_ignores_stale_consolidated_metadata(data: xr.Dataset, path: Path) -> None:
    plain = xr.Dataset({"tas": ("x", [1.0, 2.0])})
    for scale, consolidated in ((0.25, True), (0.5, False)):
        encoding = {"tas": {"dtype": "i2", "scale_factor": scale, "_FillValue": -1}}
        options: Any = {"encoding": encoding, "consolidated": consolidated, "zarr_format": 2}
        plain.to_zarr(path, group="a", mode="w", **options)
    (data * 3).to_zarr(path, group="a", region={"x": slice(0, 2)})
    assert hashfold.open_dataset(path, group="a").tas.values.tolist() == [3, 6]


@pytest.mark.parametrize("is_session", [False, True])
def test_refused_deferred_write_changes_no_store_object(data: xr.Dataset, is_session: bool) -> None:
    session = icechunk.Repository.create(icechunk.in_memory_storage()).writable_session("main")
    store: Any = session.store if is_session else zarr.storage.MemoryStore()
    data.to_zarr(store)
    later = (data * 200).assign(pr=xr.Variable("x", [3.0, 4.0]).chunk(1))
    options: Any = {"mode": "w", "compute": False, "consolidated": False}
    with expect_refusal(match="cannot represent" if is_session else "already has data"):
        later.assign(data).assign(big=("x", [1, 300])).to_zarr(
            store, encoding={"big": {"dtype": "i1"}}, **options
        )
    xr.testing.assert_equal(xr.open_zarr(store, consolidated=False).compute(), data.compute())


@pytest.mark.parametrize("has_result", [False, True])
@pytest.mark.parametrize("options", [{"append_dim": "x"}, FIRST, FIRST | {"mode": "a-"}])
def test_lost_chunk_is_replaced_only_whole(
    data: xr.Dataset, path: Path, options: Any, has_result: bool
) -> None:
    data.to_zarr(path, encoding={"tas": {"chunks": 30}})
    (path / "tas/c/0").unlink()
    part = data.isel(x=[0]) if has_result else xr.Dataset({"tas": ("x", [1.0])})
    with pytest.raises(hashfold.UnsupportedFormatError, match="is lost"):
        part.to_zarr(path, **options)
    with pytest.raises(hashfold.UnsupportedFormatError, match="a manifest lists chunk"):
        hashfold.open_dataset(path)
    data.to_zarr(path, mode="a")
    part.to_zarr(path, **options)
    assert hashfold.open_dataset(path).tas.values.tolist()[:2] == [1, 2]


@pytest.mark.parametrize("engine", ["zarr", "netcdf4"])
@pytest.mark.parametrize(
    ("dims", "labels", "other_labels"),
    [
        ("x", [0.5, 1000], [5, 1000.0]),
        ("x", np.array([0, 20], "M8[us]"), np.array([60, 80], "M8[us]")),
        ("x", np.array(["1990-01", "2090-01"], "M8[s]"), np.array(["1990-07", "2090-07"], "M8[s]")),
        (("y",), np.array([10, 20, 1e20], "f4"), np.array([-50, 20, 1e20], "f4")),
    ],
)
def test_distant_labels_widen_no_tolerance(
    data: xr.Dataset, path: Path, engine: str, dims: Any, labels: Any, other_labels: Any
) -> None:
    name = "x" if dims == "x" else "lat"
    data = data if dims == "x" else data.assign(tas=data.tas.expand_dims(y=3), result=data.tas)
    write_output(data.assign_coords({name: (dims, labels)}), path.parent, engine)
    other = data.rename(tas="pr").assign_coords({name: (dims, other_labels)})
    check_refusal(path, "differs", lambda: write_output(other, path.parent, engine, mode="a"))


@pytest.mark.parametrize("options", [{"mode": "a"}, {"region": {"x": slice(0, 2)}}])
def test_zeros_keep_their_labels(data: xr.Dataset, path: Path, options: Any) -> None:
    variables = {"tas": ("x", [1.0, 2.0]), "frost_days": ("x", [0, 0])}
    xr.Dataset(variables, {"station": ("x", ["A", "B"])}).to_zarr(path)
    other = data.assign_coords(station=("x", ["X", "Y"]))
    check_refusal(path, "'frost_days'", lambda: other.to_zarr(path, **options))


def test_written_label_0_is_no_template(data: xr.Dataset, path: Path) -> None:
    data.assign(count=("x", [0, 0])).assign_coords(lead=("x", [0, 6])).to_zarr(path)
    other = data.isel(x=[0]).assign_coords(lead=("x", [24]))
    check_refusal(path, "'count'", lambda: other.to_zarr(path, **FIRST))


@pytest.mark.parametrize("has_result", [False, True])
@pytest.mark.parametrize("writes_empty", [None, False])
@pytest.mark.parametrize("options", [{"append_dim": "x"}, FIRST])
def test_omitted_chunk_is_not_lost(
    data: xr.Dataset, path: Path, options: Any, writes_empty: Any, has_result: bool
) -> None:
    (data * np.nan).to_zarr(path, encoding={"tas": {"chunks": 30}})
    part = data.isel(x=[0]) * np.nan if has_result else xr.Dataset({"tas": ("x", [np.nan])})
    part.to_zarr(path, write_empty_chunks=writes_empty, **options)
    assert np.isnan(hashfold.open_dataset(path).tas.values).all()


def test_projection_of_another_name_labels_only_its_values(data: xr.Dataset, path: Path) -> None:
    def add_projection(name: str, longitude: float) -> xr.Dataset:
        mapping = xr.Variable((), 0, {"grid_north_pole_longitude": longitude})
        return data.assign({"tas": data.tas.assign_attrs(grid_mapping=name), name: mapping})

    add_projection("rotated_pole", -162).to_zarr(path)
    other = add_projection("crs", 10)
    check_refusal(path, "grid_mapping", lambda: other.to_zarr(path, append_dim="x"))
    other.to_zarr(path, mode="a")
    stored = xr.open_zarr(path)
    assert stored[stored.tas.grid_mapping].grid_north_pole_longitude == 10


def test_replaced_array_gets_its_new_labels(data: xr.Dataset, path: Path) -> None:
    data.to_zarr(path)
    data.assign(tas=data.tas.assign_attrs(units="K")).assign_coords(height=2.0).to_zarr(
        path, mode="a"
    )
    stored = xr.open_zarr(path).tas
    assert (stored.units, stored.height.item()) == ("K", 2)
    check_refusal(path, "'plev'", lambda: data.assign_coords(plev=850.0).to_zarr(path, mode="a"))


@pytest.mark.parametrize("engine", ENGINES)
def test_bounds_of_another_name_relabel_nothing(data: xr.Dataset, path: Path, engine: str) -> None:
    def add_bounds(name: str, width: float) -> xr.Dataset:
        bounds = np.add([[10], [20]], [-width, width])
        labeled = data.assign_coords(x=("x", [10.0, 20.0], {"bounds": name}))
        return labeled.assign({name: (("x", "side"), bounds)})

    write_output(add_bounds("x_bnds", 0.5), path.parent, engine)
    wider, equal = (add_bounds("x_bounds", width).rename(tas="pr") for width in (5, 0.5))
    check_refusal(path, "'bounds'", lambda: write_output(wider, path.parent, engine, mode="a"))
    write_output(equal, path.parent, engine, mode="a")


@pytest.mark.parametrize("engine", ["zarr", "netcdf4"])
def test_result_does_not_inherit_the_range_of_a_coordinate(tmp_path: Path, engine: str) -> None:
    latitudes = ("lat", [0.0, 60.0], {"valid_min": -90.0, "valid_max": 90.0})
    xr.Dataset({"tas": ("lat", [300.0, 200.0])}, {"lat": latitudes}).to_netcdf(tmp_path / "in.nc")
    tas = hashfold.open_dataset(tmp_path / "in.nc").tas
    write_output((tas + tas.lat).to_dataset(name="tas"), tmp_path, engine)
    assert hashfold.open_dataset(tmp_path / "output").tas.values.tolist() == [300, 260]


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf", "scipy"])
def test_default_fill_value_is_no_value(data: xr.Dataset, tmp_path: Path, engine: str) -> None:
    packing = {"dtype": "i2", "scale_factor": 1.0, "add_offset": 32768.0}
    with expect_refusal(match="cannot represent the value 1"):
        write_output(data, tmp_path, engine, encoding={"tas": packing})
    write_output(data, tmp_path, engine, encoding={"tas": packing | {"_FillValue": 0}})
    xr.testing.assert_equal(load_output(tmp_path, engine), data.compute())


@pytest.mark.parametrize(
    ("has_store", "options", "other_options", "message"),
    [
        (False, {"mode": "a"}, {"mode": "a"}, "'x' differs"),
        (False, {}, {}, "already contains"),
        (True, {"region": {"x": slice(0, 2)}}, {"mode": "w"}, "'x' differs"),
    ],
)
def test_overtaken_write_is_checked_again(
    data: xr.Dataset,
    path: Path,
    monkeypatch: pytest.MonkeyPatch,
    has_store: bool,
    options: Any,
    other_options: Any,
    message: str,
) -> None:
    own, other = data.assign_coords(x=[2001, 2002]), (data + 5).assign_coords(x=[2051, 2052])
    other = other.rename(tas="pr") if options.get("mode") else other
    if has_store:
        own.to_zarr(path)
    finish_writes = zarr_output.ZarrWriter.finish_writes

    def finish_after_other(writer: zarr_output.ZarrWriter) -> None:
        monkeypatch.undo()
        other.to_zarr(path, **other_options)
        finish_writes(writer)

    monkeypatch.setattr(zarr_output.ZarrWriter, "finish_writes", finish_after_other)
    with pytest.raises((hashfold.InvalidInputError, FileExistsError), match=message):
        own.to_zarr(path, **options)
    xr.testing.assert_equal(xr.open_zarr(path).compute(), other.compute())


def test_group_and_its_path_share_a_lock(data: xr.Dataset, path: Path) -> None:
    data.to_zarr(path, group="a/b")
    for store, expected_group in ((path, ""), (path / "a/b", "a/b"), (path / "a/new", "a/new")):
        staged, group = zarr_output.stage_store({"store": store})
        staged.abort_changes()
        assert (str(staged), group) == (str(path), expected_group)


# HDF5 may crash after a failed write, so a child process makes it.
FULL_DISK_SCRIPT = """
import os, sys, hashfold, numpy, xarray
from hashfold.arrays.output import hooks
path, free_bytes = sys.argv[1] + "/output.nc", int(sys.argv[2])
data = xarray.Dataset({name: ("day", 280 + numpy.arange(1500) / 100) for name in "abc"})
data.to_netcdf(path, engine="h5netcdf")
status = os.statvfs(path)
open(path + ".filler", "wb", 0).write(bytes(status.f_bavail * status.f_frsize - free_bytes))
if os.fork() == 0:
    hooks.has_results = lambda item: True
    (data + 1).to_netcdf(path, engine="h5netcdf")
    os._exit(0)
has_failed = os.wait()[1] != 0
print(xarray.load_dataset(path).equals(data if has_failed else data + 1), has_failed)
"""


@pytest.mark.parametrize("free_kib", [32, 36, 40, 200])
def test_full_disk_commits_no_incomplete_file(tmp_path: Path, free_kib: int) -> None:
    mount = 'mount -t tmpfs -o size=1m tmpfs "$4" && exec "$@"'
    writer = [sys.executable, "-c", FULL_DISK_SCRIPT, str(tmp_path), str(free_kib << 10)]
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, "sh", *writer]
    process = subprocess.run(command, capture_output=True, text=True)
    assert process.stdout.split() == ["True", str(free_kib < 200)], process.stderr
