"""A result says what it is, a written file leads to its computation, and labels are stable."""

import json
import subprocess
from pathlib import Path
from typing import Any

import hashfold
import numpy as np
import pytest
import xarray as xr
from hashfold.cluster import find_executable
from support import create_dataset

pytestmark = [pytest.mark.usefixtures("cluster"), pytest.mark.filterwarnings("ignore")]


def run_command(cluster: Any, *arguments: Any) -> list[Any]:
    command = [find_executable(), *arguments, "--json", "--cluster", cluster.directory]
    return list(map(json.loads, subprocess.check_output(command).splitlines()))


def write_days(directory: Path, day_count: int) -> Any:
    dataset = create_dataset(120)
    for start in range(0, day_count, 3):
        if not (path := directory / f"day{start:03}.nc").exists():
            dataset.isel(time=slice(start, start + 3)).to_netcdf(path)
    return hashfold.open_dataset(directory / "day*.nc").tas


@pytest.mark.parametrize("method", ["to_netcdf", "to_zarr"])
def test_written_file_alone_leads_to_a_replay(
    cluster: hashfold.Client, tmp_path: Path, method: str
) -> None:
    tas = write_days(tmp_path, 9)
    dataset = xr.Dataset({"peak": tas.max("lon"), "low": tas.min("lon"), "mean": tas.mean()})
    getattr(dataset, method)(tmp_path / "output")
    assert cluster.last_job is not None
    outputs = cluster.last_job.get_results()
    written = xr.load_dataset(tmp_path / "output", engine="zarr" if "zarr" in method else None)
    for name, array in written.items():
        computation = array.attrs.pop("hashfold_computation")
        assert outputs[str(name)].computation == computation
        cluster.verify_step(computation, covers_ancestry=True)
        run_command(cluster, "export", computation, "--ancestry", "-o", tmp_path / f"{name}.bundle")
        run_command(cluster, "replay", tmp_path / f"{name}.bundle", "-o", tmp_path / str(name))
        assert array.units == "K"
        xr.testing.assert_identical(hashfold.read_result(tmp_path / str(name)), array)


def test_only_unchanged_values_are_written_with_their_computation(tmp_path: Path) -> None:
    def write_attributes(array: xr.DataArray) -> Any:
        array.to_netcdf(tmp_path / "output.nc")
        return xr.load_dataarray(tmp_path / "output.nc").attrs

    lazy = write_days(tmp_path, 6).mean("lon")
    computed = lazy.compute()
    assert write_attributes(computed) == write_attributes(lazy) != {"units": "K"}
    assert write_attributes(computed * 2) == computed.attrs == {"units": "K"}
    computed[0, 0] = 0
    assert write_attributes(computed) == {"units": "K"}


def test_appended_store_claims_no_computation(tmp_path: Path) -> None:
    tas = write_days(tmp_path, 6)
    tas[:3].to_zarr(tmp_path / "output")
    tas[3:].to_zarr(tmp_path / "output", append_dim="time")
    assert not xr.open_zarr(tmp_path / "output").tas.attrs.get("hashfold_computation")


def test_diff_of_two_nights_shows_only_the_new_file(
    cluster: hashfold.Client, tmp_path: Path
) -> None:
    jobs = []
    for day_count in (117, 120):
        tas = write_days(tmp_path, day_count)
        anomaly = tas - tas[:60].mean("time")
        series = anomaly.weighted(np.cos(np.deg2rad(tas.lat))).mean(("lat", "lon"))
        statistics = {"series": series, "peaks": tas.resample(time="MS").max().rename(time="month")}
        xr.Dataset(statistics | {"mean": tas.mean("time")}).compute()
        assert cluster.last_job is not None
        jobs.append(cluster.last_job.id)
    differences = run_command(cluster, "diff", *jobs)
    new_names = [item["name"] for item in differences if "day117.nc" in item["name"]]
    assert len(new_names) == 3
    # The others combine the new steps' results.
    other_labels = {
        item["name"].split()[0] for item in differences if item["name"] not in new_names
    }
    assert other_labels <= {"merge", "series", "peaks", "mean"}
    assert not [
        item for item in differences if "(tas in" in item["name"] and "day117" not in item["name"]
    ]
    assert len(differences) <= 12


def test_large_coordinates_are_stored_once_as_bytes(
    cluster: hashfold.Client, tmp_path: Path
) -> None:
    values, dims = np.random.default_rng(0).random((3, 150, 200)), ("y", "x")
    times = (values[1] * 1e9).astype("M8[s]").astype("M8[ns]")
    coordinates = {"lat": (dims, np.where(values[0] < 0.9, values[0], np.nan)), "at": (dims, times)}
    xr.Dataset({"t": (dims, values[2])}, coordinates).to_netcdf(tmp_path / "input.nc")
    result = (hashfold.open_dataset(tmp_path / "input.nc").t + 1).compute()
    assert cluster.last_job is not None
    tree_hash = cluster.last_job.get_result("t").hash
    run_command(cluster, "get", tree_hash, "-o", tmp_path / "t")
    assert (tmp_path / "t/metadata.json").stat().st_size < 1000
    assert [path.stat().st_size for path in tmp_path.glob("t/coord.*")] == [times.nbytes] * 2
    xr.testing.assert_identical(hashfold.read_result(tmp_path / "t"), result)
    xr.testing.assert_identical(hashfold.open_dataset(tree_hash).t.compute(), result)
    for item, is_unchanged in [(result, True), (result.assign_coords(lat=-result.lat), False)]:
        item.to_netcdf(tmp_path / "output.nc")
        attributes = xr.load_dataarray(tmp_path / "output.nc").attrs
        assert ("hashfold_computation" in attributes) == is_unchanged
