"""Labels that are read, combined, fitted or replayed agree with xarray's, or there is an error."""

from pathlib import Path
from typing import Any

import hashfold
import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
from hashfold.arrays.operations.analysis import compute_offsets
from hashfold.arrays.output.relabeling import are_times_close
from support import write_and_open

pytestmark = [pytest.mark.usefixtures("cluster"), pytest.mark.filterwarnings("ignore")]

MODEL_TIMES = xr.date_range("2000-02-29 00:00:00.25", periods=2, calendar="360_day")
LABELS = {
    "bytes": np.array([b"basin_1", b"it's \xff\\"]),
    "bytes as objects": np.array([b"basin_1", np.nan], object),
    "strings as objects": np.array(["nan", "b'1'2'"], object),
    "strings in parentheses": np.array(["(1, 2)", "(3)"]),
    "variable strings": np.array(["a", "bc"], "T"),
    "durations": np.array([-6, "NaT"], "m8[s]"),
    "nanoseconds": np.array([1, 1 << 60], "m8[ns]"),
    "dates": np.array(["1750-01-01", "NaT"], "M8[ns]"),
    "model times": MODEL_TIMES,
    "negative years": xr.date_range("0001", periods=2, calendar="noleap").shift(-800, "D"),
    "zoned times": pd.date_range("2000", periods=2, tz="Europe/Oslo"),
    "periods": pd.period_range("2000", periods=2, freq="M"),
    "intervals": pd.IntervalIndex.from_breaks([-np.inf, 0.1, 1e20]),
    "integer intervals": pd.IntervalIndex.from_breaks([0, 1, 3], "left"),
    "time intervals": pd.IntervalIndex.from_breaks(pd.date_range("2000", periods=3, freq="36h")),
    "categories": pd.Categorical(["a", "b"]),
    "nullable integers": pd.array([1, None]),
}


def replay_result(array: xr.DataArray, directory: Path) -> xr.DataArray:
    job = hashfold.client.get_default_client().run_graph(hashfold.build_graph(array))
    job.get_result(str(array.name)).download_to(directory)
    return hashfold.read_result(directory)


@pytest.mark.parametrize("kind", LABELS)
def test_result_has_the_labels_of_its_array(tmp_path: Path, kind: str) -> None:
    array = write_and_open(tmp_path / "data.nc", np.arange(2.0)).assign_coords(x0=LABELS[kind])
    actual = replay_result(array, tmp_path / "result")
    xr.testing.assert_identical(actual, array.compute())
    assert actual.x0.dtype == array.x0.dtype


@pytest.mark.parametrize("kind", ["bytes", "durations", "model times"])
def test_result_equals_its_written_file(tmp_path: Path, kind: str) -> None:
    array = write_and_open(tmp_path / "data.nc", np.ones((2, 2)))
    array = array.assign_coords(x0=LABELS[kind], x1=LABELS[kind]).isel(x1=0)
    array.to_netcdf(tmp_path / "audit.nc")
    written = xr.load_dataarray(tmp_path / "audit.nc")
    xr.testing.assert_equal(replay_result(array, tmp_path / "result"), written)


@pytest.mark.parametrize("kind", ["bytes", "dates", "model times", "strings in parentheses"])
def test_stacked_result_can_be_unstacked(tmp_path: Path, kind: str) -> None:
    array = write_and_open(tmp_path / "data.nc", np.arange(4.0).reshape(2, 2))
    array = array.assign_coords(x0=LABELS[kind], x1=[1, 10], area=("x1", [1, 1]))
    stacked = array.stack(cell=["x1", "x0"])
    actual = replay_result(stacked, tmp_path / "result")
    xr.testing.assert_identical(actual.unstack(), stacked.compute().unstack())


@pytest.mark.parametrize("is_lazy", [False, True])
@pytest.mark.parametrize("dtype", ["M8[ns]", "m8[ns]", "M8[s]"])
def test_trend_over_centuries_agrees_with_polyfit(
    tmp_path: Path, dtype: str, is_lazy: bool
) -> None:
    days = np.arange(-80_000, 80_000, 20_000) * (1 if "ns" in dtype else 1000)
    array = write_and_open(tmp_path / "data.nc", days / 100 + np.arange(8) % 3)
    array = array if is_lazy else array.compute()
    expected = array.compute().assign_coords(x0=days - days[0]).polyfit("x0", 1)
    trend = hashfold.fit_trend(
        array.assign_coords(x0=days.astype(f"{dtype[0]}8[D]").astype(dtype)), "x0"
    )
    actual = [float(trend.slope), float(trend.intercept)]
    np.testing.assert_allclose(actual, expected.polyfit_coefficients, atol=1e-6, rtol=1e-9)


@pytest.mark.parametrize("unit", ["s", "ms", "us", "ns"])
def test_offsets_that_numpy_can_compute_keep_their_bits(unit: str) -> None:
    """They are constants of the computation, so its hash covers them."""
    ticks = np.random.default_rng(0).integers(0, 1 << (42 if "s" in unit[0] else 52), 1000)
    times = (ticks << 10 * (unit == "ns")).astype(f"M8[{unit}]")
    times[1] = "NaT"
    expected = (times - times[0]) / np.timedelta64(1, "us")
    assert compute_offsets(times)[0].tobytes() == expected.tobytes()


def test_times_centuries_apart_differ_by_more_than_rounding(tmp_path: Path) -> None:
    parts = [
        xr.Dataset(
            {"tas": ("time", [1.0])}, {"time": xr.date_range(year, periods=1, calendar="noleap")}
        )
        for year in ("1700", "2000")
    ]
    for index, part in enumerate(parts):
        part.to_netcdf(tmp_path / f"{index}.nc")
    actual = hashfold.open_dataset(tmp_path / "*.nc", join="override").compute()
    xr.testing.assert_equal(actual, xr.combine_by_coords(parts))
    assert not are_times_close(*(part.time.variable for part in parts))


def write_labels(path: Path, key: str, file_format: Any, **attributes: Any) -> Path:
    """The last label is the marker `key`."""
    with netCDF4.Dataset(path, "w", format=file_format) as file:
        file.createDimension("x", 3)
        labels = file.createVariable(
            "x", "f8", "x", fill_value=-999 if key == "_FillValue" else None
        )
        labels.setncatts(attributes | ({} if key == "_FillValue" else {key: -999.0}))
        labels.set_auto_mask(False)
        labels[:] = [0, 10, -999]
    return path


@pytest.mark.parametrize("file_format", ["NETCDF3_CLASSIC", "NETCDF4"])
@pytest.mark.parametrize("key", ["_FillValue", "missing_value"])
def test_marker_in_a_dimension_is_missing(tmp_path: Path, key: str, file_format: str) -> None:
    path = write_labels(tmp_path / "depth.nc", key, file_format, valid_max=5.0)
    xr.testing.assert_equal(hashfold.open_dataset(path), xr.load_dataset(path))
    for calendar in ("noleap", "standard"):
        attributes = {"units": "days since 2000-01-01", "calendar": calendar}
        path = write_labels(tmp_path / f"{calendar}.nc", key, file_format, **attributes)
        with pytest.raises(hashfold.UnsupportedFormatError, match="1 times are missing"):
            hashfold.open_dataset(path)


@pytest.mark.parametrize(("fill_value", "expected"), [(0, [0, 1, 9]), (9, [0, 1, np.nan])])
def test_default_fill_value_of_zarr_is_a_label(
    tmp_path: Path, fill_value: int, expected: Any
) -> None:
    labels = zarr.open_group(tmp_path, zarr_format=2).create_array(
        "x", data=np.array([0, 1, 9]), fill_value=fill_value
    )
    labels.attrs["_ARRAY_DIMENSIONS"] = ["x"]
    np.testing.assert_array_equal(hashfold.open_dataset(tmp_path).x, expected)


@pytest.mark.parametrize("calendar", ["standard", "noleap"])
@pytest.mark.parametrize("dtype", ["i8", "f8"])
def test_default_fill_value_of_zarr_is_a_time(tmp_path: Path, dtype: str, calendar: str) -> None:
    attributes = {"units": "days since 2000-01-01", "calendar": calendar}
    zarr.open_group(tmp_path / "input", zarr_format=2).create_array(
        "time",
        data=np.arange(2, dtype=dtype),
        attributes={"_ARRAY_DIMENSIONS": ["time"], **attributes},
    )
    dataset = hashfold.open_dataset(tmp_path / "input")
    dataset.to_netcdf(tmp_path / "copy.nc")
    for item in (dataset, hashfold.open_dataset(tmp_path / "copy.nc")):
        assert item.time.dt.day.values.tolist() == [1, 2]


def test_own_concatenation_keeps_labels_that_the_first_encoding_would_round(tmp_path: Path) -> None:
    packing = {"dtype": "i2", "scale_factor": 0.5, "_FillValue": -1}
    for name, depths, encoding in [("a", [0, 0.5], packing), ("b", [0.6, 0.7], {})]:
        dataset = xr.Dataset({"tas": ("depth", [1.0, 2.0])}, {"depth": depths})
        dataset.to_netcdf(tmp_path / name, encoding={"depth": encoding})
    parts = [hashfold.open_dataset(tmp_path / name).tas for name in "ab"]
    xr.concat(parts, "depth").to_netcdf(tmp_path / "output")
    assert xr.load_dataset(tmp_path / "output").depth.values.tolist() == [0, 0.5, 0.6, 0.7]


@pytest.mark.parametrize("method", ["to_netcdf", "to_zarr"])
def test_projection_that_is_only_a_coordinate_is_compared(tmp_path: Path, method: str) -> None:
    def write_tile(name: str, meridian: float) -> None:
        mapping = {
            "grid_mapping_name": "transverse_mercator",
            "longitude_of_central_meridian": meridian,
        }
        tile = write_and_open(tmp_path / f"{name}.nc", np.ones(2)).rename(name)
        getattr(tile.assign_coords(crs=((), 0, mapping)), method)(tmp_path / "output", mode="a")

    write_tile("west", 9)
    write_tile("center", 9)
    write_tile("equivalent", 9 - 360)
    with pytest.raises(hashfold.InvalidInputError, match="grid mapping 'crs'"):
        write_tile("east", 15)
