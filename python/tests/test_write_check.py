"""Every write, in every mode, decodes to the given values and labels, or changes nothing."""

import functools
from pathlib import Path
from typing import Any

import distributed
import hashfold
import numpy as np
import pytest
import xarray as xr
from hashfold.arrays.input import series
from hashfold.arrays.output import round_trip, zarr_output
from numpy import inf, nan
from test_output_encodings import ENGINES, assign_units, load_output, open_values, write_output

pytestmark = [pytest.mark.usefixtures("cluster"), pytest.mark.filterwarnings("ignore")]
expect_refusal = functools.partial(pytest.raises, hashfold.InvalidInputError)

PACKING = {"dtype": "i2", "scale_factor": 0.01, "_FillValue": -9999}
SINGLE_PACKING = PACKING | {"scale_factor": np.float32(0.001), "add_offset": np.float32(280)}
# An encoding, values that it represents, and one that it does not.
ENCODINGS = [
    ({"dtype": "i2"}, [-32768, 32767], 40000),
    ({"dtype": "u1"}, [0, 255], -1),
    ({"dtype": "i4"}, [0, 1], nan),
    ({"dtype": "i2", "_FillValue": -1}, [nan, 0], inf),
    ({"dtype": "i2", "_FillValue": -1}, [nan, 0], -1),
    ({"dtype": "i1", "_Unsigned": "true", "_FillValue": -1}, [200, nan], 300),
    (PACKING, [-99.98, nan], -99.99),
    (SINGLE_PACKING, [273.1495, 300.0005], 320),
    ({"dtype": "f4"}, [0.1, -inf], 1e39),
    ({"_FillValue": 0.0}, [nan, 1], 0),
    ({"dtype": "f4", "_FillValue": -9999}, [nan, 1e5], -9999.0001),
    (PACKING | {"scale_factor": -0.01}, [99.97, -327.6], 99.986),
]
TIMES = xr.date_range("2000-01-01", periods=2, unit="ns").values
HOUR = np.timedelta64(1, "h")
REGION = {"region": {"x": slice(0, 2)}}


@pytest.fixture(scope="module")
def result(cluster: hashfold.Client, tmp_path_factory: pytest.TempPathFactory) -> xr.Dataset:
    """Only a write that includes a result is checked."""
    return open_values(tmp_path_factory.mktemp("result"), [1.0, 2.0], "result").compute()


@pytest.mark.parametrize(
    ("kind", "engine"),
    [("lazy", "zarr"), ("dask", "zarr"), ("dask", "netcdf4"), ("numpy", "h5netcdf")],
)
@pytest.mark.parametrize(("encoding", "values", "invalid_value"), ENCODINGS)
def test_number_is_stored_or_refused(
    result: xr.Dataset,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    kind: str,
    engine: str,
    encoding: Any,
    values: Any,
    invalid_value: float,
) -> None:
    monkeypatch.setattr(zarr_output, "MIN_STREAMED_BYTES", 0)

    def write_values(values: Any, **options: Any) -> None:
        variable = xr.Variable("x", np.array(values, float))
        data = result.assign(tas=variable.chunk(1) if kind == "dask" else variable)
        data = open_values(tmp_path, variable.values) if kind == "lazy" else data
        write_output(data, tmp_path, engine, **options)

    with expect_refusal(match="cannot represent .* 'tas'"):
        write_values([values[0], invalid_value], encoding={"tas": encoding})
    assert not (tmp_path / "output").exists()
    write_values(values, encoding={"tas": encoding})
    with expect_refusal(match="cannot represent .* 'tas'"):
        write_values([invalid_value, values[0]], mode="a")
    np.testing.assert_allclose(load_output(tmp_path, engine).tas, values, rtol=3e-6)


@pytest.mark.parametrize("method", ["to_zarr", "to_netcdf"])
def test_deferred_block_is_checked_by_a_distributed_worker(
    result: xr.Dataset, tmp_path: Path, method: str
) -> None:
    def write_value(name: str, value: float) -> None:
        data = result.assign(tas=xr.Variable("x", [1, value]).chunk(1))
        options = {"encoding": {"tas": {"dtype": "i2"}}, "compute": False}
        getattr(data, method)(tmp_path / name, **options).compute()

    with distributed.Client(n_workers=1, host="127.0.0.1", dashboard_address=None):
        write_value("output", 400.0)
        with expect_refusal(match="cannot represent the value 40000"):
            write_value("other", 40000.0)
    engine = "zarr" if method == "to_zarr" else "netcdf4"
    assert load_output(tmp_path, engine).tas.values.tolist() == [1, 400]


@pytest.mark.parametrize("engine", ENGINES)
def test_fractions_are_rounded_only_on_request(
    result: xr.Dataset, tmp_path: Path, engine: str
) -> None:
    data = result.assign(tas=("x", [2.25, 2.75]))
    write_output(data, tmp_path, engine, encoding={"tas": {"dtype": "i2"}})
    with expect_refusal(match=r"value 2\.25"):
        write_output(data, tmp_path, engine, mode="a")
    data.tas.encoding["dtype"] = "i2"
    write_output(data, tmp_path, engine, mode="a")
    assert load_output(tmp_path, engine).tas.values.tolist() == [2, 3]


def test_concatenated_coordinate_is_not_cast_to_its_first_part(tmp_path: Path) -> None:
    for index, levels in enumerate([[1, 2], [2.25, 2.75]]):
        xr.Dataset({"tas": ("x", [1.0, 2.0])}, {"x": levels}).to_netcdf(tmp_path / f"{index}.nc")
    data = xr.concat([hashfold.open_dataset(tmp_path / f"{index}.nc") for index in (0, 1)], "x")
    (narrow := data.copy(deep=True)).x.encoding["dtype"] = np.dtype("i8")
    with expect_refusal(match=r"value 2\.25"):
        write_output(narrow, tmp_path, "netcdf4")
    write_output(data, tmp_path, "netcdf4")
    assert load_output(tmp_path, "netcdf4").x.values.tolist() == [1, 2, 2.25, 2.75]


@pytest.mark.parametrize("engine", ENGINES)
@pytest.mark.parametrize("is_chunked", [False, True])
def test_valid_variables_are_written_as_by_xarray(
    result: xr.Dataset, tmp_path: Path, engine: str, is_chunked: bool
) -> None:
    days = {"units": "days since 1850-01-01", "dtype": "f8"}
    model_times = xr.date_range("2000-02-29 01:00", periods=2, calendar="360_day").values
    fields: list[Any] = [
        (np.array([-9, 3], "i2"), {}, {"_FillValue": -9}),
        (np.array([-9, 3], "i2"), {"_FillValue": -9, "scale_factor": 0.1}, {"dtype": "i4"}),
        (np.array([-9, nan]), {"missing_value": -9.0}),
        (np.array([1e-60, 0.1]), {}, {"dtype": "f4", "_FillValue": 1e20}),
        (np.array([1, 2], ">i4"), {}, {"_FillValue": None}),
        (
            np.array([0.1, 1e6], "f4"),
            {},
            {"scale_factor": 3.0, "add_offset": 1e3, "_FillValue": nan},
        ),
        ([True, False],),
        (["Zürich", ""],),
        (["Zürich", "a"], {}, {"dtype": "S1"}),
        ([b"a", b"bc"],),
        (np.array(["a", None], object),),
        (TIMES + HOUR, {}, days),
        (TIMES + HOUR, {}, days | {"dtype": "f4"}),
        (np.array(["3000-01-01", "NaT"], "M8[s]"), {}, days),
        (np.array([90, "NaT"], "m8[s]"), {}, {"units": "hours", "dtype": "f8"}),
        (model_times, {}, days),
        (TIMES, {}, days | {"calendar": "noleap"}),
        (np.array([0.1, 2], object), {}, {"dtype": "f4"}),
        (xr.date_range("1500", periods=2, use_cftime=True).values, {}, days),
    ]
    data = xr.Dataset({f"field{index}": ("x", *item) for index, item in enumerate(fields)})
    data = data.assign(
        scalar=((), 0.1, {}, {"dtype": "f4"}), date=((), TIMES[0], {}, days), site="Oslo"
    )
    data = data.chunk(x=1) if is_chunked else data
    (expected_directory := tmp_path / "expected").mkdir()
    write_output(data, expected_directory, engine)
    for mode in ("w", "a"):
        # xarray itself refuses these for an existing Zarr array.
        omitted_names = (
            ["field1", "field2", "field8", "field10", "field17"]
            if (mode, engine) == ("a", "zarr")
            else []
        )
        write_output(result.assign(data).drop_vars(omitted_names), tmp_path, engine, mode=mode)
        stored = load_output(tmp_path, engine).drop_vars("result")
        xr.testing.assert_identical(stored, load_output(expected_directory, engine))


@pytest.mark.parametrize("options", [{"append_dim": "x"}, {"mode": "r+"}, REGION])
@pytest.mark.parametrize(
    ("values", "encoding", "new_values"),
    [
        (TIMES, {}, TIMES + HOUR),
        (TIMES, {"units": "days since 1850-01-01", "dtype": "f4"}, TIMES[[0, 0]] + HOUR),
        (TIMES, {"units": "seconds since 1970-01-01", "dtype": "i4"}, TIMES + HOUR * 500_000),
        (TIMES, {}, xr.date_range("2000-03-01", periods=2, calendar="noleap").values),
        ([1, 2], {}, TIMES),
        ([1.0, 2.0], {}, [1, 2**53 + 1]),
        ([1.0, 2.0], {}, [1, 1j]),
        (np.array([1, 2], "u8"), {}, [1, -1]),
    ],
)
def test_value_that_the_stored_array_would_change_is_refused(
    result: xr.Dataset, tmp_path: Path, options: Any, values: Any, encoding: Any, new_values: Any
) -> None:
    write_output(result.assign(tas=("x", values, {}, encoding)), tmp_path, "zarr")
    with expect_refusal(match="cannot represent .* 'tas'"):
        write_output(result.assign(tas=("x", new_values)), tmp_path, "zarr", **options)
    np.testing.assert_array_equal(load_output(tmp_path, "zarr").tas, values)


@pytest.mark.parametrize("options", [{"append_dim": "x"}, {"mode": "r+"}, REGION])
def test_values_never_get_other_units(result: xr.Dataset, tmp_path: Path, options: Any) -> None:
    def write_values(value: float, units: str, **options: Any) -> tuple[float, str]:
        data = result.assign(tas=xr.Variable("x", [value] * 2, {"units": units}).chunk())
        data.to_zarr(tmp_path / "output", **options)
        stored = load_output(tmp_path, "zarr").tas
        return stored[-1].item(), stored.units

    write_values(280.0, "K")
    with expect_refusal(match="has units K in the store, but degC"):
        write_values(7.0, "degC", **options)
    assert write_values(281.0, "kelvin", **options) == (281, "K")
    write_values(280.0, "K", mode="w")
    assert write_values(7.0, "degC", mode="a") == (7, "degC")


@pytest.mark.parametrize("name", ["x", "depth", "x_bounds"])
def test_region_keeps_all_labels(tmp_path: Path, name: str) -> None:
    data = open_values(tmp_path, [1.0, 2.0, 3.0]).assign_coords(
        x=("x", [1e9, 1e9 + 60, 1e9 + 120], {"bounds": "x_bounds"}),
        depth=("x", [5.0, 6.0, 7.0]),
        x_bounds=(("x", "side"), np.arange(6.0).reshape(3, 2)),
    )
    write_output(data.assign(pr=data.tas), tmp_path, "zarr")
    part = data.isel(x=slice(0, 2)) * 2
    with expect_refusal(match=f"'{name}' differs"):
        write_output(
            part.assign_coords({name: part[name].variable + 60}), tmp_path, "zarr", **REGION
        )
    write_output(part, tmp_path, "zarr", **REGION)
    stored = load_output(tmp_path, "zarr")
    assert stored.tas.values.tolist() == [2, 4, 3]
    np.testing.assert_array_equal(stored[name], data[name])


def test_regions_fill_the_coordinate_of_a_template(tmp_path: Path) -> None:
    data = open_values(tmp_path, [1.0, 2.0]).assign_coords(x=[3, 4], station=("x", [5, 6]))
    data = data.assign(pr=data.tas)
    data.compute().chunk(1).to_zarr(tmp_path / "output", compute=False)
    for index in (0, 1):
        for name in data:
            write_output(data[[name]].isel(x=[index]), tmp_path, "zarr", region="auto")
    xr.testing.assert_equal(load_output(tmp_path, "zarr"), data.compute())


@pytest.mark.parametrize("engine", ["zarr", "netcdf4", "h5netcdf"])
def test_child_groups_keep_their_inherited_labels(tmp_path: Path, engine: Any) -> None:
    data = open_values(tmp_path, [1.0, 2.0])

    def write_tree(labels: list[int], mode: str) -> None:
        tree: Any = xr.DataTree.from_dict({"/": data.assign_coords(x=labels), "/a/b": data})
        write_output(tree, tmp_path, engine, mode=mode)

    def read_labels() -> Any:
        with xr.open_datatree(tmp_path / "output", engine=engine) as tree:
            return tree["a/b"].x.values.tolist()

    write_tree([10, 20], "w")
    with expect_refusal(match="'a/b/tas'"):
        write_output(data.assign_coords(x=[50, 60]), tmp_path, engine, mode="a")
    writes: dict[str, Any] = {"pr": {"mode": "a"}} | ({"tas": REGION} if engine == "zarr" else {})
    for name, options in writes.items():
        with expect_refusal(match="'x' differs"):
            child = data.rename(tas=name).assign_coords(x=[20, 10])
            write_output(child, tmp_path, engine, group="a/b", **options)
    assert read_labels() == [10, 20]
    write_tree([50, 60], "a")
    assert read_labels() == [50, 60]
    write_output(data.assign_coords(x=[1, 2]), tmp_path, engine, group="other", mode="a")


@pytest.mark.parametrize("engine", ENGINES)
def test_transposed_variable_keeps_its_labels(
    result: xr.Dataset, tmp_path: Path, engine: str
) -> None:
    data = result.assign(tas=(("x", "y"), [[1.0, 2.0], [3.0, 4.0]]))
    write_output(data, tmp_path, engine)
    write_output(data.assign(tas=data.tas.T), tmp_path, engine, mode="a")
    xr.testing.assert_equal(load_output(tmp_path, engine), data)


@pytest.mark.parametrize("engine", ENGINES)
def test_shared_coordinate_keeps_its_units(tmp_path: Path, engine: str) -> None:
    data = open_values(tmp_path, [1.0, 2.0]).assign_coords(x=[1, 2])
    write_output(assign_units(data, x="m"), tmp_path, engine)
    with expect_refusal(match="'x' differs"):
        write_output(assign_units(data.rename(tas="pr"), x="km"), tmp_path, engine, mode="a")
    assert load_output(tmp_path, engine).x.units == "m"


@pytest.mark.parametrize("file_count", [1, series.MIN_FILE_COUNT])
def test_output_keeps_the_references_to_decoded_coordinates(
    tmp_path: Path, file_count: int
) -> None:
    attributes = {"grid_mapping": "crs", "cell_measures": "area: cell_area"}
    variables = {"tas": (("time", "x"), [[1.0]], attributes), "cell_area": ("x", [3.0]), "crs": 0}
    for index in range(file_count):
        xr.Dataset(variables, {"time": [index]}).to_netcdf(tmp_path / f"{index:03}.nc")
    # The second opening uses the cache.
    for engine in ("zarr", "netcdf4"):
        (directory := tmp_path / engine).mkdir()
        data = hashfold.open_dataset(tmp_path / "*.nc", decode_coords="all")
        write_output(data, directory, engine)
        assert (
            load_output(directory, engine, decode_cf=False).tas.attrs.items() >= attributes.items()
        )


@pytest.mark.parametrize("engine", ENGINES)
def test_stored_boolean_refuses_other_numbers(
    result: xr.Dataset, tmp_path: Path, engine: str
) -> None:
    write_output(result.assign(mask=("x", [True, False])), tmp_path, engine)
    for dtype in ("i1", "f8"):
        data = result.assign(mask=("x", np.array([0, 2], dtype)))
        with expect_refusal(match="cannot represent the value 2"):
            write_output(data, tmp_path, engine, mode="a")
        write_output(data.assign(mask=data.mask // 2), tmp_path, engine, mode="a")
        assert load_output(tmp_path, engine).mask.values.tolist() == [False, True]


@pytest.mark.parametrize("engine", ["netcdf4", "scipy"])
@pytest.mark.parametrize("is_chunked", [False, True])
def test_shorter_text_replaces_stored_characters(
    result: xr.Dataset, tmp_path: Path, engine: str, is_chunked: bool
) -> None:
    for names in ([b"abc", b"def"], [b"g", b"h"], [b"ij", b"k"]):
        variable = xr.Variable("x", names)
        data = result.assign(name=variable.chunk(1) if is_chunked else variable)
        write_output(data, tmp_path, engine, mode="w" if names[0] == b"abc" else "a")
        assert load_output(tmp_path, engine)["name"].values.tolist() == names


def test_complex_number_is_rounded_but_does_not_overflow(
    result: xr.Dataset, tmp_path: Path
) -> None:
    options = {"mode": "w", "encoding": {"wave": {"dtype": "c8"}}}
    write_output(result.assign(wave=("x", [0.1j, nan])), tmp_path, "zarr", **options)
    with expect_refusal(match=r"value 1e\+300"):
        write_output(result.assign(wave=("x", [1e300j, 1])), tmp_path, "zarr", **options)
    np.testing.assert_allclose(load_output(tmp_path, "zarr").wave, [0.1j, nan])


@pytest.mark.parametrize("engine", ["zarr", "netcdf4"])
@pytest.mark.parametrize(
    ("encoding", "valid_range"), [({}, [0.0, 100]), (PACKING, [0, 10000]), (PACKING, [0.0, 100])]
)
def test_value_outside_the_stored_valid_range_is_refused(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, engine: str, encoding: Any, valid_range: Any
) -> None:
    monkeypatch.setattr(zarr_output, "MIN_STREAMED_BYTES", 0)
    stored = xr.Dataset({"tas": ("x", [1.0, 2.0], {"valid_range": valid_range}, encoding)})
    write_output(stored, tmp_path, engine)
    with expect_refusal(match="valid_range.* cannot represent the value 101"):
        write_output(open_values(tmp_path, [nan, 101]), tmp_path, engine, mode="a")
    write_output(open_values(tmp_path, [nan, 100]), tmp_path, engine, mode="a")
    np.testing.assert_array_equal(hashfold.open_dataset(tmp_path / "output").tas.values, [nan, 100])


@pytest.mark.parametrize(
    "encoding", [PACKING, SINGLE_PACKING, {"dtype": "f4"}, {"dtype": "f4", "_FillValue": -9999}]
)
def test_extremes_suffice_to_check_a_streamed_conversion(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, encoding: Any
) -> None:
    """Decoding each value on the cluster takes up to six times the fuel."""
    decode_values, decoded_types = round_trip.NumberFormat.decode_values, set()

    def record_type(number_format: round_trip.NumberFormat, raw: Any) -> Any:
        decoded_types.add(type(raw))
        return decode_values(number_format, raw)

    monkeypatch.setattr(zarr_output, "MIN_STREAMED_BYTES", 0)
    monkeypatch.setattr(round_trip.NumberFormat, "decode_values", record_type)
    values = [275.5, nan, 300]
    write_output(open_values(tmp_path, values), tmp_path, "zarr", encoding={"tas": encoding})
    assert decoded_types == {np.ndarray}
    np.testing.assert_allclose(load_output(tmp_path, "zarr").tas, values, rtol=3e-6)


@pytest.mark.parametrize("engine", ["zarr", "netcdf4"])
@pytest.mark.parametrize(
    ("dims", "stored", "equal", "other"),
    [
        ((), 20200103.0, 20200103.0, 20200104.0),
        ((), 20200101.5, 20200101.5 + 1e-7, 20200115.5),
        ("x", [1e9 + 1, 1e9 + 2], [1e9 + 1, 1e9 + 2], [1e9 + 2, 1e9 + 1]),
        ((), 5000000.2, 5000000.0, 5000003.0),
    ],
)
def test_large_labels_differ_by_their_last_digits(
    result: xr.Dataset, tmp_path: Path, engine: str, dims: Any, stored: Any, equal: Any, other: Any
) -> None:
    write_output(result.assign_coords(label=(dims, stored)), tmp_path, engine)
    data = result.rename(result="tas")
    with expect_refusal(match="'label' differs"):
        write_output(data.assign_coords(label=(dims, other)), tmp_path, engine, mode="a")
    write_output(data.assign_coords(label=(dims, equal)), tmp_path, engine, mode="a")


@pytest.mark.parametrize("engine", ENGINES)
def test_shared_grid_mapping_keeps_its_parameters(
    result: xr.Dataset, tmp_path: Path, engine: str
) -> None:
    def write_variable(name: str, mode: str, **changes: Any) -> None:
        attributes = {"grid_mapping_name": "mercator", "standard_parallel": [10.1], "crs_wkt": name}
        variable = result.result.assign_attrs(grid_mapping="crs")
        data = xr.Dataset({name: variable, "crs": ((), 0, attributes | changes)})
        write_output(data, tmp_path, engine, mode=mode)

    write_variable("tas", "w")
    with expect_refusal(match="grid mapping 'crs'"):
        write_variable("pr", "a", standard_parallel=20.0)
    with expect_refusal(match="grid mapping 'crs'"):
        write_variable("pr", "a", grid_mapping_name="polar_stereographic")
    write_variable("pr", "a")
    assert np.ravel(load_output(tmp_path, engine).crs.standard_parallel).tolist() == [10.1]
