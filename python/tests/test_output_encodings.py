"""A write stores the right values and labels, or fails before it changes the output."""

from pathlib import Path
from typing import Any

import hashfold
import numpy as np
import pytest
import xarray as xr
import zarr
from hashfold.arrays.output import zarr_output

pytestmark = [pytest.mark.usefixtures("cluster"), pytest.mark.filterwarnings("ignore")]

ENGINES = ["zarr", "netcdf4", "h5netcdf", "scipy"]
PACKING = {"dtype": "int16", "scale_factor": 0.5, "_FillValue": -9}


def open_values(directory: Path, values: Any, name: str = "tas") -> xr.Dataset:
    path = directory / f"input{len(list(directory.iterdir()))}.nc"
    xr.Dataset({name: ("x", values)}).to_netcdf(path)
    return hashfold.open_dataset(path)


def write_output(data: xr.Dataset, directory: Path, engine: Any, **options: Any) -> None:
    if engine == "zarr":
        data.to_zarr(directory / "output", **options)
    else:
        data.to_netcdf(directory / "output", engine=engine, **options)


def load_output(directory: Path, engine: str, **options: Any) -> xr.Dataset:
    return xr.load_dataset(directory / "output", engine=engine, **options)


@pytest.mark.parametrize(
    ("engine", "options"),
    [
        *((engine, {"mode": "a"}) for engine in ENGINES),
        ("zarr", {"append_dim": "x"}),
        ("zarr", {"region": {"x": slice(0, 2)}}),
    ],
)
@pytest.mark.parametrize(("encoding", "value"), [({}, np.nan), ({}, 40000), (PACKING, 20000.0)])
def test_value_that_the_stored_dtype_cannot_represent_is_refused(
    tmp_path: Path, engine: str, options: Any, encoding: Any, value: float
) -> None:
    first = open_values(tmp_path, np.array([1, 2], "f4" if encoding else "i2"))
    write_output(first, tmp_path, engine, encoding={"tas": encoding})
    with pytest.raises(hashfold.InvalidInputError, match=r"(?s)stored as int16.*'tas'"):
        write_output(open_values(tmp_path, [3, value]), tmp_path, engine, **options)
    assert load_output(tmp_path, engine).tas.values.tolist() == [1, 2]
    write_output(open_values(tmp_path, [3.0, 4.0]), tmp_path, engine, **options)
    assert load_output(tmp_path, engine).tas.values[-2:].tolist() == [3, 4]


@pytest.mark.parametrize("engine", ENGINES)
def test_missing_value_needs_a_fill_value_in_a_new_output(tmp_path: Path, engine: str) -> None:
    data = open_values(tmp_path, [1, np.nan])
    with pytest.raises(hashfold.InvalidInputError, match="encoded value nan"):
        write_output(data, tmp_path, engine, encoding={"tas": {"dtype": "int16"}})
    assert not (tmp_path / "output").exists()


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize(
    "encoding",
    [
        PACKING,
        {"dtype": "int16", "missing_value": -9},
        {"dtype": "int8", "_Unsigned": "true", "_FillValue": -1},
    ],
)
def test_replaced_variable_uses_the_stored_encoding(
    tmp_path: Path, engine: str, encoding: Any
) -> None:
    write_output(open_values(tmp_path, [1.0, 2.0]), tmp_path, engine, encoding={"tas": encoding})
    write_output(open_values(tmp_path, [200, np.nan]), tmp_path, engine, mode="a")
    np.testing.assert_array_equal(load_output(tmp_path, engine).tas, [200, np.nan])


def test_streamed_append_wraps_no_value(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(zarr_output, "MIN_STREAMED_BYTES", 0)
    write_output(open_values(tmp_path, [np.nan]), tmp_path, "zarr", encoding={"tas": PACKING})
    with pytest.raises(hashfold.InvalidInputError, match="encoded value -40000"):
        write_output(open_values(tmp_path, [1, -20000.0]), tmp_path, "zarr", append_dim="x")
    write_output(open_values(tmp_path, [16383.5, -16384]), tmp_path, "zarr", append_dim="x")
    np.testing.assert_array_equal(load_output(tmp_path, "zarr").tas, [np.nan, 16383.5, -16384])


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("options", [{"append_dim": "x"}, {"mode": "a"}])
def test_streamed_missing_value_is_refused_by_a_boolean_array(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, zarr_format: int, options: Any
) -> None:
    monkeypatch.setattr(zarr_output, "MIN_STREAMED_BYTES", 0)
    data = open_values(tmp_path, [0, 1, np.inf])
    write_output(data < 1, tmp_path, "zarr", zarr_format=zarr_format)
    for incomplete in ((data > 0).where(data > 0), data.where(data < 0)):
        with pytest.raises(hashfold.InvalidInputError, match=r"(?s)stored as bool.*nan.*'tas'"):
            write_output(incomplete, tmp_path, "zarr", **options)
        assert load_output(tmp_path, "zarr").tas.values.tolist() == [True, False, False]
    with pytest.raises(hashfold.InvalidInputError, match=r"stored as bool.*inf.*'tas'"):
        write_output(data, tmp_path, "zarr", **options)
    write_output(open_values(tmp_path, [0, 1, 1]), tmp_path, "zarr", **options)
    assert load_output(tmp_path, "zarr").tas.values[-3:].tolist() == [False, True, True]


@pytest.mark.parametrize("engine", ["zarr", "netcdf4"])
@pytest.mark.parametrize("dtype", ["M8[s]", "m8[s]"])
@pytest.mark.parametrize("encoding", [{}, {"dtype": "int64"}, {"dtype": "int32", "_FillValue": -9}])
def test_missing_times_are_written(tmp_path: Path, engine: str, dtype: str, encoding: Any) -> None:
    data = open_values(tmp_path, [1, 2]).assign(onset=("x", np.array([5, "NaT"], dtype)))
    write_output(data, tmp_path, engine, encoding={"onset": encoding})
    write_output(data, tmp_path, engine, mode="a")
    np.testing.assert_array_equal(load_output(tmp_path, engine).onset, data.onset)


def test_variable_that_an_append_ignores_may_have_missing_values(tmp_path: Path) -> None:
    data = open_values(tmp_path, [1, 2])
    write_output(data.assign(flag=1), tmp_path, "zarr")
    write_output(data.assign(flag=np.nan), tmp_path, "zarr", mode="a-", append_dim="x")
    assert load_output(tmp_path, "zarr").flag == 1


def create_label(value: Any, **encoding: Any) -> xr.Variable:
    return xr.Variable("x", np.array([value]), encoding=encoding)


def create_time(date: str, unit: str, dtype: str, calendar: str = "standard") -> xr.Variable:
    [time] = xr.date_range(date, periods=1, calendar=calendar).values
    return create_label(time, units=f"{unit} since {date[:10]}", dtype=dtype)


def combine_labels(directory: Path, labels: list[xr.Variable], **options: Any) -> xr.Dataset:
    for index, label in enumerate(labels):
        part = xr.Dataset({"tas": ("x", [1.0])}, {"x": [index], "label": label})
        part.to_netcdf(directory / f"{index}.nc")
    return hashfold.open_dataset(directory / "*.nc", **options)


@pytest.mark.parametrize("engine", ["zarr", "netcdf4"])
@pytest.mark.parametrize("is_index", [False, True])
@pytest.mark.parametrize(
    "labels",
    [
        *(
            [create_time(date, *encoding) for date in ("1950-01-01", "2025-01-01 00:01")]
            for encoding in [("seconds", "i4"), ("minutes", "f4"), ("seconds", "i4", "noleap")]
        ),
        [create_label(value, **PACKING, add_offset=value) for value in (1.0, 50000.0)],
        [create_label(np.float32(0.5)), create_label(0.7)],
        [create_label(np.int8(1)), create_label(1000)],
        [create_label(1.0, _FillValue=2.0), create_label(2.0)],
        [create_label("Oslo"), create_label("Stockholm")],
    ],
)
def test_combined_coordinate_keeps_the_values_of_every_file(
    tmp_path: Path, engine: str, is_index: bool, labels: list[xr.Variable]
) -> None:
    preprocess = (lambda part: part.swap_dims(x="label")) if is_index else None
    write_output(combine_labels(tmp_path, labels, preprocess=preprocess), tmp_path, engine)
    np.testing.assert_array_equal(load_output(tmp_path, engine).label, np.concatenate(labels))


def test_combined_coordinate_keeps_an_encoding_that_fits(tmp_path: Path) -> None:
    labels = [create_time(date, "days", "i4") for date in ("1950-01-01", "2025-01-01")]
    encoding = combine_labels(tmp_path, labels).label.encoding
    assert (encoding["dtype"], encoding["units"]) == (np.int32, "days since 1950-01-01")


TIMES = np.array(["2000-01-01T01:00:07", "2000-01-02T05:00:11"], "M8[ns]")
MODEL_TIMES = xr.date_range("2000-01-01", periods=2, calendar="noleap").values


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize(
    ("name", "labels", "other_labels"),
    [
        ("x", [-60.0, 60.0], [60.0, -60.0]),
        ("x", ("x", [0.1, 0.2], {}, {"dtype": "f4"}), [0.2, 0.3]),
        ("x", ["Oslo", "Rome"], ["Rome", "Oslo"]),
        ("x", TIMES, TIMES + np.timedelta64(1, "D")),
        ("x", ("x", TIMES, {}, {"dtype": "f4", "units": "days since 1950-01-01"}), MODEL_TIMES),
        ("x", ("x", TIMES, {}, {"dtype": "f8", "units": "days since 1850-01-01"}), TIMES[::-1]),
        ("x", TIMES.astype("M8[s]") + np.timedelta64(120000, "D"), TIMES),
        ("x", MODEL_TIMES, MODEL_TIMES[::-1]),
        ("x", TIMES - TIMES[0], TIMES - TIMES[1]),
        ("x", *(("x", [0, 1], {"units": f"months since {year}-01-01"}) for year in (1990, 1991))),
        ("height", 2.0, 10.0),
        ("site", "Oslo", "Rome"),
        ("altitude", ("x", [1.1, np.nan], {}, PACKING), ("x", [3.0, np.nan])),
    ],
)
def test_added_variable_relabels_no_stored_variable(
    tmp_path: Path, engine: str, name: str, labels: Any, other_labels: Any
) -> None:
    first = open_values(tmp_path, [1.0, 2.0]).assign_coords({name: labels})
    write_output(first, tmp_path, engine)
    expected = load_output(tmp_path, engine, decode_times=False)
    second = first.rename(tas="pr")
    with pytest.raises(hashfold.InvalidInputError, match=f"'{name}' (differs|counts)"):
        write_output(second.assign_coords({name: other_labels}), tmp_path, engine, mode="a")
    xr.testing.assert_identical(load_output(tmp_path, engine, decode_times=False), expected)
    # xarray adds nothing to a Zarr store whose times it cannot decode.
    if engine != "zarr" or "units" not in first[name].attrs:
        write_output(second, tmp_path, engine, mode="a")
        xr.testing.assert_equal(load_output(tmp_path, engine, decode_times=False).pr, expected.tas)


@pytest.mark.parametrize("engine", ENGINES)
def test_write_of_all_variables_may_change_their_labels(tmp_path: Path, engine: str) -> None:
    data = open_values(tmp_path, [1.0, 2.0])
    for labels in ([0, 1], [2, 3]):
        write_output(data.assign_coords(x=labels), tmp_path, engine, mode="a" if labels[0] else "w")
    assert load_output(tmp_path, engine).x.values.tolist() == [2, 3]


@pytest.mark.parametrize("engine", ["zarr", "netcdf4"])
@pytest.mark.parametrize(
    ("labels", "other_labels"),
    [
        (TIMES + np.array([0, 200], "m8[ns]"), TIMES),
        ([0.1, 0.2], np.array([0.1, 0.2], "f4")),
        ([1, 2], [1.0, 2.0]),
        ([b"a", b"bc"], [b"a", b"bc"]),
        ([False, True], [False, True]),
        (np.array(["a", "bc"], object), np.array(["a", "bc"], object)),
        [xr.date_range("2000", periods=2, use_cftime=item) for item in (False, True)],
        [xr.date_range("2000", periods=2, use_cftime=item) for item in (True, False)],
    ],
)
def test_added_variable_may_have_equivalent_labels(
    tmp_path: Path, engine: str, labels: Any, other_labels: Any
) -> None:
    data = open_values(tmp_path, [1.0, 2.0])
    write_output(data.assign_coords(x=labels), tmp_path, engine)
    write_output(data.rename(tas="pr").assign_coords(x=other_labels), tmp_path, engine, mode="a")
    assert set(load_output(tmp_path, engine)) == {"tas", "pr"}


def test_coordinate_of_a_template_is_filled(tmp_path: Path) -> None:
    data = open_values(tmp_path, [1.0, 2.0]).assign_coords(altitude=("x", [5.0, 6.0]))
    data = data.assign(pr=data.tas)
    for store in (tmp_path / "output", f"memory://{tmp_path}/output"):
        data.compute().chunk().to_zarr(store, compute=False)
        for name in data:
            data[[name]].to_zarr(store, mode="r+")
        with pytest.raises(hashfold.InvalidInputError, match="'altitude' differs"):
            data[["pr"]].isel(x=[1, 0]).to_zarr(store, mode="r+")
        xr.testing.assert_equal(xr.load_dataset(store, engine="zarr"), data.compute())


@pytest.mark.parametrize("engine", ENGINES)
def test_added_variable_keeps_the_stored_time_bounds(tmp_path: Path, engine: str) -> None:
    data = open_values(tmp_path, [1.0, 2.0]).assign_coords(x=("x", TIMES, {"bounds": "bounds"}))
    first = data.assign(bounds=(("x", "side"), np.stack([TIMES, TIMES], axis=1)))
    write_output(first, tmp_path, engine, encoding={"x": {"units": "seconds since 1990-01-01"}})
    write_output(data.rename(tas="pr"), tmp_path, engine, mode="a")
    xr.testing.assert_equal(load_output(tmp_path, engine).bounds, first.bounds)


def test_variable_is_added_beside_an_array_without_dimension_names(tmp_path: Path) -> None:
    zarr.open_group(tmp_path / "output").create_array("other", shape=(3,), dtype="f8")
    write_output(open_values(tmp_path, [1.0, 2.0]), tmp_path, "zarr", mode="a")


def assign_units(data: xr.Dataset, **units: Any) -> xr.Dataset:
    data = data.copy()
    for name, value in units.items():
        data[name].attrs["units"] = value
    return data


@pytest.mark.parametrize("protocol", ["", "memory://"])
@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize(("group", "streamed_bytes"), [(None, 0), ("model", 1 << 20)])
def test_replaced_zarr_variable_gets_its_new_units(
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    protocol: str,
    zarr_format: int,
    group: str | None,
    streamed_bytes: int,
) -> None:
    monkeypatch.setattr(zarr_output, "MIN_STREAMED_BYTES", streamed_bytes)
    store = f"{protocol}{tmp_path}/output"
    data = open_values(tmp_path, [273.0, 283.0])
    first = assign_units(data.assign_coords(x=[1000, 2000]), tas="K", x="m")
    second = assign_units((data - 273).assign_coords(x=[1, 2]), tas="degC", x="km")

    def check_store(expected: xr.Dataset) -> None:
        for consolidated in (True, False):
            stored = xr.load_dataset(store, engine="zarr", group=group, consolidated=consolidated)
            xr.testing.assert_equal(stored, expected.compute())
            assert (stored.tas.units, stored.x.units) == (expected.tas.units, expected.x.units)
            assert stored.tas.hashfold_computation

    first.to_zarr(store, group=group, zarr_format=zarr_format)
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(zarr_output.ZarrWriter, "finish_writes", lambda _: 1 / 0)
        second.to_zarr(store, group=group, mode="a")
    check_store(first)
    second.to_zarr(store, group=group, mode="a")
    check_store(second)


def test_zarr_variable_keeps_units_that_a_write_does_not_outdate(tmp_path: Path) -> None:
    data = open_values(tmp_path, [1.0, 2.0]).assign_coords(x=[1, 2], lag=("x", TIMES - TIMES[0]))
    write_output(assign_units(data, tas="K", x="m"), tmp_path, "zarr")
    write_output(data, tmp_path, "zarr", mode="a")
    write_output(assign_units(data, tas="kelvin"), tmp_path, "zarr", mode="a")
    with pytest.raises(hashfold.InvalidInputError, match="'x' differs"):
        write_output(assign_units(data.rename(tas="pr"), x="km"), tmp_path, "zarr", mode="a")
    stored = load_output(tmp_path, "zarr")
    assert (stored.tas.units, stored.x.units) == ("K", "m")
    xr.testing.assert_equal(stored.tas, data.tas.compute())


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_streamed_write_supports_unsigned(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, zarr_format: int
) -> None:
    monkeypatch.setattr(zarr_output, "MIN_STREAMED_BYTES", 0)
    data = open_values(tmp_path, [1, 200, np.nan])
    data.tas.encoding = {"dtype": "int8", "_Unsigned": "true", "_FillValue": -1}
    write_output(data, tmp_path, "zarr", zarr_format=zarr_format)
    write_output(data, tmp_path, "zarr", append_dim="x")
    np.testing.assert_array_equal(load_output(tmp_path, "zarr").tas, [1, 200, np.nan] * 2)
