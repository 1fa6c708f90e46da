"""Combining files keeps every value, or raises an error that names the files and the variable."""

from pathlib import Path
from typing import Any

import hashfold
import numpy as np
import pandas as pd
import pytest
import xarray as xr

pytestmark = [pytest.mark.usefixtures("cluster"), pytest.mark.filterwarnings("ignore:Consolidated")]


def create_part(days: Any, name: str = "tas", **variables: Any) -> xr.Dataset:
    values = np.add.outer(np.array(days, float), [0, 0.5])
    coordinates = {"time": pd.to_datetime(list(days), unit="D").as_unit("ns"), "lat": [-10.0, 10.0]}
    return xr.Dataset({name: (("time", "lat"), values), **variables}, coordinates)


def open_parts(directory: Path, *parts: xr.Dataset, **options: Any) -> xr.Dataset:
    """The files are named 0.nc, 1.nc, ..."""
    for index, part in enumerate(parts):
        part.to_netcdf(directory / f"{index}.nc")
    return hashfold.open_dataset(directory / "*.nc", **options)


@pytest.mark.parametrize("concat_dim", [None, "time"])
@pytest.mark.parametrize("is_coordinate", [False, True])
@pytest.mark.parametrize(
    "values", [(1.0, 3.0), ("old", "new"), (("lat", [True, False]), ("lat", [True, True]))]
)
def test_variable_without_the_dimension_gains_it_only_if_it_differs(
    tmp_path: Path, values: Any, is_coordinate: bool, concat_dim: Any
) -> None:
    area = ("lat", [2.0, np.nan])
    parts = [create_part([day], gain=values[day // 2], area=area) for day in range(3)]
    parts = [part.set_coords(["gain", "area"]) if is_coordinate else part for part in parts]
    combined = open_parts(tmp_path, *parts, concat_dim=concat_dim).compute()
    assert combined.area.dims == ("lat",)
    for day, part in enumerate(parts):
        xr.testing.assert_equal(combined.gain.variable[day], part.gain.variable)


def test_equal_values_in_different_encodings_are_kept_once(tmp_path: Path) -> None:
    parts = [create_part([day], area=("lat", [2.0, np.nan])) for day in range(4)]
    parts[0].to_netcdf(tmp_path / "0", encoding={"area": {"zlib": True}})
    parts[1].to_netcdf(tmp_path / "1", format="NETCDF3_CLASSIC")
    packing = {"dtype": "i2", "scale_factor": 0.5, "_FillValue": -1}
    parts[2].to_netcdf(tmp_path / "2", encoding={"area": packing})
    parts[3].to_zarr(tmp_path / "3")
    combined = hashfold.open_dataset(tmp_path / "*", preprocess=lambda part: part.isel(lat=[1, 0]))
    xr.testing.assert_equal(combined.area.compute(), parts[0].area[::-1])


def test_equal_bytes_with_another_scale_factor_differ(tmp_path: Path) -> None:
    parts = [
        create_part([day], area=("lat", [2, 4], {"scale_factor": 1.0 + day})) for day in (0, 1)
    ]
    assert open_parts(tmp_path, *parts).area.values.tolist() == [[2, 4], [4, 8]]
    with pytest.raises(hashfold.InvalidInputError, match=r"'area' has scale_factor.*0\.nc.*1\.nc"):
        open_parts(tmp_path, *parts, mask_and_scale=False)


def test_rewritten_file_is_compared_again(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("hashfold.arrays.input.versions.MIN_FILE_AGE_SECONDS", 0)
    for gain, dims in ((1.0, ()), (3.0, ("time",))):
        parts = create_part([0], gain=1.0), create_part([1], gain=gain)
        assert open_parts(tmp_path, *parts).gain.dims == dims


def test_options_choose_what_becomes_of_a_differing_variable(tmp_path: Path) -> None:
    parts = create_part([0], gain=1.0, area=5.0), create_part([1], gain=3.0, area=5.0)
    with pytest.raises(hashfold.InvalidInputError, match=r"'gain'.*0\.nc and .*1\.nc"):
        open_parts(tmp_path, *parts, data_vars="minimal")
    assert open_parts(tmp_path, *parts, data_vars="all").area.values.tolist() == [5, 5]
    assert float(open_parts(tmp_path, *parts, compat="override").gain) == 1


@pytest.mark.parametrize("dim", ["variant", "sample"])
def test_files_may_have_equal_member_labels(tmp_path: Path, dim: str) -> None:
    part = create_part([0]).expand_dims({dim: [5, 9]})
    assert open_parts(tmp_path, part, part, concat_dim=dim)[dim].values.tolist() == [5, 9, 5, 9]


def test_ensemble_keeps_each_members_labels(tmp_path: Path) -> None:
    parts = [create_part([0, 1]).assign_coords(model=name, height=2) for name in "ab"]
    members = xr.DataArray([4, 7], dims="member")
    combined = open_parts(tmp_path, *parts, concat_dim=members, combine="nested")
    assert combined.model.sel(member=7) == "b"
    assert (combined.height.dims, combined.tas.dims) == ((), ("member", "time", "lat"))


@pytest.mark.parametrize("concat_dim", [None, "time"])
@pytest.mark.parametrize("days", [[0, 1], [0, 2], [2, 3], [1], [1, 2], [-1, 0, 1, 2, 3]])
def test_overlapping_files_are_an_error(tmp_path: Path, days: list[int], concat_dim: Any) -> None:
    with pytest.raises(hashfold.InvalidInputError, match=r"overlap along 'time'.*'tas'") as error:
        open_parts(tmp_path, create_part([0, 1, 2]), create_part(days), concat_dim=concat_dim)
    assert "0.nc" in str(error.value) and "1.nc" in str(error.value)


def test_variable_at_equal_coordinates_must_agree(tmp_path: Path) -> None:
    parts = [create_part([0, 1]), create_part([0, 1], pr=("time", [1, 2])), create_part([2, 3])]
    assert open_parts(tmp_path, *parts).tas.values[:, 0].tolist() == [0, 1, 2, 3]
    parts[1]["tas"][1, 1] = 9
    with pytest.raises(hashfold.InvalidInputError, match=r"'tas'.*conflict.*0\.nc and .*1\.nc"):
        open_parts(tmp_path, *parts)


def test_variable_is_missing_where_files_lack_it(tmp_path: Path) -> None:
    parts = [create_part([day], snow=("time", [day]), gain=float(day)) for day in range(4)]
    parts[0], parts[2] = (parts[day].drop_vars(["snow", "gain"]) for day in (0, 2))
    combined = open_parts(tmp_path, *parts).compute()
    np.testing.assert_array_equal(combined.snow, [np.nan, 1, np.nan, 3])
    np.testing.assert_array_equal(combined.gain, [np.nan, 1, np.nan, 3])


def test_variables_may_have_their_own_series_of_files(tmp_path: Path) -> None:
    whole = create_part(range(4), bounds=("time", np.arange(4.0)))
    whole = whole.assign(pr=whole.tas * 2, area=("lat", [1.0, 2.0]))
    tas, pr = whole[["tas", "bounds"]], whole[["pr", "bounds"]]
    parts = [tas.isel(time=[2, 3]), whole[["area"]], tas.isel(time=[0, 1]), pr]
    xr.testing.assert_equal(open_parts(tmp_path, *parts).compute(), whole)


def test_tiles_combine_along_two_dimensions(tmp_path: Path) -> None:
    whole = create_part(range(4)).isel(lat=[1, 0])
    tiles = [whole.isel(time=days, lat=[row]) for days in ([2, 3], [0, 1]) for row in (0, 1)]
    xr.testing.assert_equal(
        open_parts(tmp_path, *tiles).compute().sortby("lat"), whole.sortby("lat")
    )
    (tmp_path / "3.nc").unlink()
    with pytest.raises(hashfold.InvalidInputError, match=r"'time' of variables \['tas'\] differs"):
        hashfold.open_dataset(tmp_path / "*.nc")


def test_file_that_preprocess_empties_is_skipped(tmp_path: Path) -> None:
    parts = [create_part([day]) for day in range(3)]
    for stop, length in (("1970-01-02", 2), ("1969", 0)):
        select = lambda part, stop=stop: part.sel(time=slice(stop))  # noqa: E731
        assert open_parts(tmp_path, *parts, preprocess=select).tas.values.shape == (length, 2)


def test_rounded_coordinate_is_named_or_overridden(tmp_path: Path) -> None:
    parts = create_part([0]), create_part([1]).assign_coords(lat=[-10 + 1e-14, 10 + 1e-14])
    with pytest.raises(hashfold.InvalidInputError, match=r"0\.nc.*1\.nc.*'lat'"):
        open_parts(tmp_path, *parts)
    assert open_parts(tmp_path, *parts, join="override").tas.shape == (2, 2)


def test_units_and_calendars_must_agree(tmp_path: Path) -> None:
    parts = [create_part([day]) for day in range(2)]
    parts[0].tas.attrs["units"], parts[1].tas.attrs["units"] = "kg m-2 s-1", "kg/m^2/s"
    assert open_parts(tmp_path, *parts).tas.shape == (2, 2)
    with pytest.raises(hashfold.InvalidInputError, match=r"'time'.*0\.nc.*NoLeap in .*1\.nc"):
        open_parts(tmp_path, parts[0], parts[1].convert_calendar("noleap"))
    parts[1].tas.attrs["units"] = "mm/day"
    with pytest.raises(hashfold.InvalidInputError, match=r"'tas' has units.*0\.nc.*1\.nc"):
        open_parts(tmp_path, *parts)


def test_arguments_of_open_mfdataset_work_or_are_refused(tmp_path: Path) -> None:
    def add_source(part: xr.Dataset) -> xr.Dataset:
        return part.assign_coords(source=Path(part.encoding["source"]).name)

    parts = create_part([0, 1]), create_part([2])
    options = {"engine": "netcdf4", "parallel": True, "combine": "by_coords", "chunks": -1}
    combined = open_parts(tmp_path, *parts, preprocess=add_source, **options)
    assert combined.source.values.tolist() == ["0.nc", "0.nc", "1.nc"]
    assert open_parts(tmp_path, *parts, chunks=1).tas.chunks == ((1, 1, 1), (1, 1))
    for name in ("join", "unknown"):
        with pytest.raises(hashfold.InvalidInputError, match=name):
            open_parts(tmp_path, *parts, **{name: "sideways"})


@pytest.mark.parametrize("concat_dim", [None, "time"])
@pytest.mark.parametrize("latitudes", [[10.0, -10.0], [-10.0, 20.0]])
def test_override_relabels_no_other_grid(tmp_path: Path, latitudes: Any, concat_dim: Any) -> None:
    parts = create_part([0]), create_part([1]).assign_coords(lat=latitudes)
    with pytest.raises(hashfold.InvalidInputError, match="'lat'"):
        open_parts(tmp_path, *parts, join="override", concat_dim=concat_dim)


def test_override_relabels_no_other_time(tmp_path: Path) -> None:
    parts = create_part([0]), create_part([1]).assign_coords(lat=[30.0, 40.0])
    with pytest.raises(hashfold.InvalidInputError, match="'time'"):
        open_parts(tmp_path, *parts, join="override")


@pytest.mark.parametrize("calendar", ["standard", "noleap"])
def test_override_accepts_rounding_in_every_tile(tmp_path: Path, calendar: Any) -> None:
    parts = []
    for days in ([0, 1], [2, 3]):
        rounded = create_part(days, "pr")
        rounded = rounded.assign_coords(time=rounded.time + pd.Timedelta("1s"), lat=[-10.01, 10])
        parts += [item.convert_calendar(calendar) for item in (create_part(days), rounded)]
    combined = open_parts(tmp_path, *parts, join="override").compute()
    assert combined.tas.shape == (4, 2)
    xr.testing.assert_equal(combined.tas, combined.pr)


@pytest.mark.parametrize(
    ("first", "second", "is_compatible"),
    [
        ({"calendar": "noleap"}, {"calendar": "360_day"}, False),
        ({}, {"calendar": "360_day"}, False),
        ({}, {"_FillValue": -999}, False),
        ({"missing_value": -999}, {}, False),
        ({}, {"_Unsigned": "true"}, False),
        ({"valid_max": 5}, {"valid_max": 9}, False),
        ({"units": ".1 mm"}, {"units": "1 mm"}, False),
        ({"units": ".1 mm"}, {"units": "0.1 mm"}, True),
        ({"units": "m s-1"}, {"units": "ms-1"}, False),
        ({"units": "m s-1"}, {"units": "m/s"}, True),
        ({"units": "m.s^-1"}, {"units": "m s**-1"}, True),
        ({"units": "kg m-2 s-1"}, {"units": "kgm-2s-1"}, True),
        ({"calendar": "noleap"}, {"calendar": "365_day"}, True),
        ({}, {"calendar": "proleptic_gregorian"}, True),
        ({}, {"_Unsigned": "false"}, True),
        ({"_FillValue": -999, "missing_value": -999}, {"_FillValue": -999}, True),
    ],
)
def test_undecoded_attributes_must_agree(
    tmp_path: Path, first: Any, second: Any, is_compatible: bool
) -> None:
    parts = [
        create_part([day], onset=("time", [day], {"units": "days since 1850-01-01"} | attributes))
        for day, attributes in enumerate([first, second])
    ]
    parts = [part.assign_coords(time=[day]) for day, part in enumerate(parts)]
    if is_compatible:
        assert open_parts(tmp_path, *parts, decode_cf=False).onset.values.tolist() == [0, 1]
    else:
        with pytest.raises(hashfold.InvalidInputError, match=r"'onset' has .*0\.nc.*1\.nc"):
            open_parts(tmp_path, *parts, decode_cf=False)


def test_scalar_time_must_not_repeat_an_indexed_one(tmp_path: Path) -> None:
    archive = create_part([0, 1])
    with pytest.raises(hashfold.InvalidInputError, match=r"0\.nc and .*1\.nc overlap"):
        open_parts(tmp_path, archive, create_part([1]).isel(time=0), concat_dim="time")
    combined = open_parts(tmp_path, archive, create_part([2]).isel(time=0), concat_dim="time")
    assert combined.tas[:, 0].values.tolist() == [0, 1, 2]


def test_repeated_years_are_an_error_under_any_name(tmp_path: Path) -> None:
    part = xr.Dataset({"emissions": ("year", [10.0, 20.0])}, {"year": [2000, 2001]})
    with pytest.raises(hashfold.InvalidInputError, match="overlap along 'year'"):
        open_parts(tmp_path, part, part + 1, concat_dim="year")


def test_override_drops_no_file_with_a_scalar_time(tmp_path: Path) -> None:
    parts = create_part([0, 1]), create_part([2]).isel(time=0)
    with pytest.raises(hashfold.InvalidInputError, match=r"is a scalar in .*1\.nc"):
        open_parts(tmp_path, *parts, compat="override")


@pytest.mark.parametrize("options", [{}, {"combine": "nested", "join": "outer"}])
@pytest.mark.parametrize("day_count", [1, 2])
def test_override_drops_no_version_of_a_file(tmp_path: Path, day_count: int, options: Any) -> None:
    parts = [create_part([day]) + version for day in range(day_count) for version in (0, 10)]
    with pytest.raises(hashfold.InvalidInputError, match=r"'tas' has conflicting values"):
        open_parts(tmp_path, *parts, compat="override", **options)


@pytest.mark.parametrize("difference", [0, 1])
def test_override_drops_no_file_among_scalar_times(tmp_path: Path, difference: int) -> None:
    part = create_part([0]).isel(time=0)
    other = (part + difference).assign_coords(time=part.time + np.timedelta64(1, "D"))
    with pytest.raises(hashfold.InvalidInputError, match="conflicting values"):
        open_parts(tmp_path, part, other, compat="override")


@pytest.mark.parametrize("day_count", [1, 2])
def test_override_takes_the_first_height_as_xarray_does(tmp_path: Path, day_count: int) -> None:
    parts = [
        create_part([day], name).assign_coords(height=height)
        for name, height in {"tas": 2, "uas": 10}.items()
        for day in range(day_count)
    ]
    options: Any = {"data_vars": "minimal", "coords": "minimal", "compat": "override"}
    actual = open_parts(tmp_path, *parts, **options).compute()
    xr.testing.assert_equal(actual, xr.combine_by_coords(parts, **options))


def test_file_without_time_steps_keeps_its_static_variables(tmp_path: Path) -> None:
    parts = create_part([], area=("lat", [2.0, 3.0]), gain=9.0), create_part([0, 1], gain=1.0)
    xr.testing.assert_equal(
        open_parts(tmp_path, *parts).compute(), parts[1].assign(area=parts[0].area)
    )


@pytest.mark.parametrize("has_dim", [False, True])
@pytest.mark.parametrize("owner", [0, 1])
def test_variable_of_one_member_is_missing_for_the_others(
    tmp_path: Path, has_dim: bool, owner: int
) -> None:
    part = create_part([0])
    parts = [part.expand_dims(member=[index]) if has_dim else part for index in range(2)]
    parts[owner] = parts[owner].assign(bias=0.5).assign_coords(height=2.0)
    combined = open_parts(tmp_path, *parts, concat_dim="member").compute()
    np.testing.assert_array_equal(combined.bias, np.roll([0.5, np.nan], owner))
    np.testing.assert_array_equal(combined.height, np.roll([2, np.nan], owner))


@pytest.mark.parametrize("file_count", [2, 300])
def test_files_in_different_projections_are_refused(tmp_path: Path, file_count: int) -> None:
    def create_rotated_part(day: int, latitude: float) -> xr.Dataset:
        pole = {"grid_mapping_name": "rotated_latitude_longitude"}
        part = create_part([day], pole=((), 0, pole | {"grid_north_pole_latitude": latitude}))
        part.tas.attrs["grid_mapping"] = "pole"
        return part

    parts = [create_rotated_part(day, 39.25) for day in range(file_count)]
    assert open_parts(tmp_path, *parts).sizes["time"] == file_count
    create_rotated_part(file_count - 1, 6.55).to_netcdf(tmp_path / f"{file_count - 1}.nc")
    with pytest.raises(hashfold.InvalidInputError, match=r"grid mapping .* other parameters"):
        hashfold.open_dataset(tmp_path / "*.nc")


@pytest.mark.parametrize("longitudes", [(-162, 198), (180, -180), (np.float32(359.9), -0.1)])
def test_projection_longitudes_are_compared_modulo_360(tmp_path: Path, longitudes: Any) -> None:
    def create_rotated_part(day: int, longitude: float) -> xr.Dataset:
        pole = {"grid_mapping_name": "rotated_latitude_longitude"}
        part = create_part([day], pole=((), 0, pole | {"grid_north_pole_longitude": longitude}))
        part.tas.attrs["grid_mapping"] = "pole"
        return part

    parts = [create_rotated_part(day, longitude) for day, longitude in enumerate(longitudes)]
    assert open_parts(tmp_path, *parts).sizes["time"] == 2
    create_rotated_part(2, longitudes[0] + 180).to_netcdf(tmp_path / "2.nc")
    with pytest.raises(hashfold.InvalidInputError, match=r"grid mapping .* other parameters"):
        hashfold.open_dataset(tmp_path / "*.nc")
