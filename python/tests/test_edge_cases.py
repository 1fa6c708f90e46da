"""Unusual operands, grids and files give xarray's values, or an error."""

import gc
import operator
import weakref
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import hashfold
import netCDF4
import numpy as np
import pytest
import xarray as xr
from hashfold.arrays.compat import xarray_hooks
from hashfold.functions import mapping
from support import PLAIN_OPTIONS, write_and_open

pytestmark = [pytest.mark.usefixtures("cluster"), pytest.mark.filterwarnings("ignore")]


def open_copy(directory: Path, array: xr.DataArray) -> Any:
    array.rename("field").to_netcdf(directory / "field.nc")
    return hashfold.open_dataset(directory / "field.nc").field


@pytest.mark.parametrize("dtype", ["float32", "int16"])
@pytest.mark.parametrize(
    "operation",
    [
        operator.mul,
        operator.truediv,
        operator.floordiv,
        operator.gt,
        np.maximum,
        np.fmax,
        lambda array, operand: np.subtract(operand, array),
        lambda array, operand: array - operand[1],
        lambda array, operand: array.clip(max=operand),
        lambda array, operand: (array > 0) & (operand > 1),
    ],
)
def test_masked_elements_are_missing(tmp_path: Path, operation: Any, dtype: str) -> None:
    eager = xr.DataArray(np.array([10, 20, 30, 40], dtype))
    operand: Any = np.ma.array([2, 9999, 4, 0], dtype, mask=[False, True, False, False])
    result = operation(open_copy(tmp_path, eager), operand).values
    assert np.isnan(result[1])
    np.testing.assert_array_equal(result, operation(eager, operand).values.astype(float))


def test_no_function_reads_under_a_mask(tmp_path: Path) -> None:
    array = write_and_open(tmp_path / "data.nc", np.array([1.0, 2.0]))
    operand = np.ma.array([5.0, 1e20], mask=[False, True])
    np.testing.assert_array_equal(array.where(array > 9, operand).values, [5, np.nan])
    regridded = hashfold.regrid_array(array, operand[None], ["x0"], {"y": [0]})
    assert regridded.values.tolist() == [5]
    with pytest.raises(hashfold.UnsupportedOperationError, match="masked bool"):
        np.where(operand > 1, array.data, 0)
    array[0] = np.ma.masked
    np.testing.assert_array_equal(array.values, [np.nan, 2])


@pytest.mark.parametrize("step", [0.1, -0.1, 1 / 3])
@pytest.mark.parametrize("dtype", ["float32", "float64"])
def test_nearest_cell_of_an_edge_is_xarrays(tmp_path: Path, dtype: str, step: float) -> None:
    grid = (np.arange(40) * step).astype(dtype)
    eager = xr.DataArray(np.arange(40.0), {"lon": grid})
    lazy = open_copy(tmp_path, eager)
    for targets in ((grid[1:] + grid[:-1]) / 2, (np.arange(39) + 0.5) * step):
        result, expected = (item.interp(lon=targets, method="nearest") for item in (lazy, eager))
        xr.testing.assert_equal(result.compute(), expected)


def test_points_are_interpolated_at_the_only_level(tmp_path: Path) -> None:
    eager = xr.DataArray([[1.0, 3.0]], {"level": [850.0], "lon": [0.0, 10.0]})
    points = {"level": xr.DataArray([850.0, 850.0, 900.0]), "lon": xr.DataArray([5.0, 10.0, 5.0])}
    result = open_copy(tmp_path, eager).interp(points).values
    np.testing.assert_array_equal(result, [2, 3, np.nan])


@pytest.mark.parametrize(("degree", "count"), [(2, 10), (3, 90), (4, 365)])
def test_short_record_on_a_long_axis_is_fitted(tmp_path: Path, degree: int, count: int) -> None:
    values = np.full(10957, np.nan)
    values[-count:] = 280 + 10 * np.sin(np.arange(count) * 2 * np.pi / 365)
    eager = xr.DataArray(values, {"day": np.arange(10957.0)})
    lazy = open_copy(tmp_path, eager)
    with xr.set_options(**PLAIN_OPTIONS):
        fits = [
            item.polyfit("day", degree).polyfit_coefficients.compute() for item in (lazy, eager)
        ]
    result, expected = (xr.polyval(eager.day[-count:], item) for item in fits)
    xr.testing.assert_allclose(result, expected, rtol=1e-6)
    with pytest.raises(hashfold.UnsupportedOperationError, match="rcond"):
        lazy.polyfit("day", degree, rcond=0.5)


@pytest.mark.parametrize("dtype", ["i4", "f4", "f8"])
def test_arccosh_of_a_negative_number_is_nan(tmp_path: Path, dtype: str) -> None:
    values = np.array([-12714196, -653417, -32768, -1, 0, 1, 32768], dtype)
    actual: Any = np.arccosh(write_and_open(tmp_path / "data.nc", values))
    np.testing.assert_allclose(actual.values, np.arccosh(values), rtol=1e-6, strict=True)


@pytest.mark.parametrize("dtype", ["f4", "f8"])
def test_zero_from_floor_division_has_the_sign_of_the_quotient(tmp_path: Path, dtype: str) -> None:
    values = np.array([-np.inf, -3, -0.5, -0.0, 0, 0.5, 3, np.inf], dtype)
    lazy = write_and_open(tmp_path / "data.nc", values)
    actual, expected = (lazy // lazy.rename({lazy.dims[0]: "y"})).values, values[:, None] // values
    np.testing.assert_array_equal(actual, expected, strict=True)
    assert np.signbit(actual[actual == 0]).tolist() == np.signbit(expected[actual == 0]).tolist()


def test_any_nonzero_boolean_byte_counts_as_one(tmp_path: Path) -> None:
    mask = np.array([0, 255, 2, 1], "uint8").view(bool)
    xr.Dataset({"mask": ("x", mask)}).to_zarr(tmp_path)
    lazy = hashfold.open_dataset(tmp_path).mask
    assert int(lazy.sum()) == int((lazy == np.True_).sum()) == 3


@pytest.mark.parametrize("is_variable", [False, True])
def test_assignment_to_values_changes_the_variable(tmp_path: Path, is_variable: bool) -> None:
    array = write_and_open(tmp_path / "data.nc", np.array([1.0, 2.0]))
    item: Any = array.variable if is_variable else array
    earlier_copy = item.copy()
    item.to_numpy()[0] = array.to_series().iloc[0] = 100
    item.values[item.values < 2] = 5
    assert float(array.sum()) == 7
    view = item.values[1:]
    copies = [item.copy(), item.astype(float), item.round(), array.ffill("x0")]
    view += 1
    assert float(array.sum()) == 8
    view += 1
    del view
    assert array.chunks
    assert array.compute().values.tolist() == [5, 4]
    item.values *= 2
    assert float(array.sum()) == 18
    assert [float(copy.sum()) for copy in (earlier_copy, *copies)] == [3, 7, 7, 7, 7]


@pytest.mark.parametrize("holds_values", [False, True])
def test_edit_by_another_thread_during_the_job_is_kept(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, holds_values: bool
) -> None:
    array = write_and_open(tmp_path / "data.nc", np.ones(3))
    convert_to_numpy, held_values = xarray_hooks.convert_to_numpy, []

    def edit_values() -> None:
        array.values[0] = 5
        if holds_values:
            held_values.append(array.values)

    def convert_and_edit(*args: Any) -> Any:
        monkeypatch.undo()
        values = convert_to_numpy(*args)
        with ThreadPoolExecutor(1) as pool:
            pool.submit(edit_values).result()
        return values

    monkeypatch.setattr(xarray_hooks, "convert_to_numpy", convert_and_edit)
    array.values[1] = 7
    assert array.to_numpy().tolist() == [5, 7, 1]
    assert all(values.tolist() == [5, 7, 1] for values in held_values)


@pytest.mark.parametrize("dtype", ["f8", "c16"])
def test_augmented_assignment_changes_each_reference(tmp_path: Path, dtype: str) -> None:
    def update_array(array: xr.DataArray) -> list[Any]:
        array = array.astype(dtype)
        shallow_copy, deep_copy, derived = array.copy(deep=False), array.copy(), array + 0
        alias = data = array.data
        alias += 1
        array *= 2
        with pytest.raises(ValueError, match="shape"):
            alias += np.ones((2, 3))
        arrays = [array, shallow_copy, deep_copy, derived, xr.DataArray(data)]
        return [item.values.tolist() for item in arrays]

    array = xr.DataArray([1.0, 2, 3], dims="x")
    assert update_array(open_copy(tmp_path, array)) == update_array(array)


def test_values_stay_shared_after_item_assignment(tmp_path: Path) -> None:
    array = write_and_open(tmp_path / "data.nc", np.ones(4))
    values = array.values
    array[0] = 5
    assert array.data.expression.reads_files
    array[1] = array.sum()
    values[2] = 7
    assert values.tolist() == array.to_numpy().tolist() == [5, 8, 7, 1]


@pytest.mark.parametrize("kind", ["Dataset", "DataArray", "DataTree", "Variable"])
def test_values_stay_shared_after_load(tmp_path: Path, kind: str) -> None:
    dataset = open_copy(tmp_path, xr.DataArray(np.ones(2))).to_dataset()
    parent: Any = xr.DataTree(dataset) if kind == "DataTree" else dataset
    item = {"DataArray": parent.field, "Variable": parent.field.variable}.get(kind, parent)
    values, computed = parent.field.values, item.compute()
    item.load()
    values[1] = 7
    assert parent.field.data.tolist() == [1, 7]
    assert (computed if item is not parent else computed.field).data.tolist() == [1, 1]


@pytest.mark.parametrize(
    ("operation", "expected"),
    [
        (lambda edited, _: edited.resample(time="QS").mean(), (4,)),
        (lambda edited, _: edited.roll(time=2), (12,)),
        (lambda edited, other: xr.concat([edited, other], "time"), (12, 12)),
    ],
)
def test_edited_values_keep_the_requested_blocks(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, operation: Any, expected: Any
) -> None:
    monkeypatch.setattr(xarray_hooks, "map_blocks", lambda _, item, *args: item.chunks)
    times = xr.date_range("2000", periods=12, freq="MS")
    array = open_copy(tmp_path, xr.DataArray(np.arange(12.0), {"time": times})).chunk(time=-1)
    edited = array.copy()
    for index in range(2):
        edited.values[index] = np.nan
    assert operation(edited, array).map_blocks(abs) == (expected,)


def test_unchanged_values_are_not_retained(tmp_path: Path) -> None:
    array = write_and_open(tmp_path / "data.nc", np.array([1.0, np.nan]))
    expression = array.data.expression
    values: Any = array.values
    buffer = weakref.ref(values.base.values)
    del values
    gc.collect()
    assert buffer() is None
    assert array.data.expression is expression


@pytest.mark.parametrize(
    ("block_length", "operation", "expected"),
    [
        (-1, lambda array: array.resample(time="QS").mean(), (4,)),
        (-1, lambda array: array.resample(time="QS").first(), (4,)),
        (-1, lambda array: array.to_dataset().resample(time="QS").max().field, (4,)),
        (-1, lambda array: array.groupby("time.season").mean(), (4,)),
        (-1, lambda array: array.groupby("time.quarter").quantile(0.5), (4,)),
        (-1, lambda array: array.roll(time=2), (12,)),
        (6, lambda array: array.roll(time=2), (6, 6)),
        (6, lambda array: array.shift(time=2), (6, 6)),
        (6, lambda array: array.cumsum("time"), (6, 6)),
        (6, lambda array: array.cumprod("time", skipna=False), (6, 6)),
        (6, lambda array: array.ffill("time"), (6, 6)),
        (6, lambda array: array.bfill("time"), (6, 6)),
        (-1, lambda array: array.differentiate("time"), (12,)),
        (6, lambda array: array.differentiate("time"), (6, 6)),
        (-1, lambda array: mapping.map_blocks(abs, array).resample(time="QS").mean(), (4,)),
        (6, lambda array: mapping.map_blocks(abs, array).shift(time=2), (6, 6)),
        (-1, lambda array: xr.apply_ufunc(abs, array, dask="parallelized"), (12,)),
    ],
)
def test_groups_and_scans_keep_the_requested_blocks(
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    block_length: int,
    operation: Any,
    expected: Any,
) -> None:
    monkeypatch.setattr("hashfold.arrays.expressions.rechunking.LINE_BLOCK_ELEMENTS", 5)
    monkeypatch.setattr(xarray_hooks, "map_blocks", lambda _, item, *args: item.chunks)
    times = xr.date_range("2000", periods=12, freq="MS")
    array = open_copy(tmp_path, xr.DataArray(np.arange(12.0), {"time": times}))
    assert operation(array.chunk(time=block_length)).map_blocks(abs) == (expected,)


def test_names_in_netcdf3_are_utf8(tmp_path: Path) -> None:
    with netCDF4.Dataset(tmp_path / "data.nc", "w", format="NETCDF3_CLASSIC") as file:
        file.createDimension("höhe", 2)
        for name in ("höhe", "température"):
            file.createVariable(name, "f8", ("höhe",))[:] = [1, 2]
        file["température"].setncattr("qualité", "é")
    expected = xr.load_dataset(tmp_path / "data.nc", engine="netcdf4")
    xr.testing.assert_identical(hashfold.open_dataset(tmp_path / "data.nc").compute(), expected)


def test_objects_of_a_built_graph_are_not_executed_again(
    cluster: hashfold.Client, tmp_path: Path
) -> None:
    array = write_and_open(tmp_path / "data.nc", np.arange(8.0) + 7013, chunks=2)
    results = [array.mean(), array.max(), array - array.mean()]
    cluster.run_graph(hashfold.build_graph(*results)).get_results()
    for result in results:
        result.compute()
        assert cluster.last_job is not None
        assert cluster.last_job.get_status().execution_count == 0


@pytest.mark.parametrize("block_length", [-1, 12])
@pytest.mark.parametrize(
    "operation",
    [
        lambda array: array.mean("x1").mean("x2"),
        lambda array: (array - array.mean("x0")).max("x2").T.min("x1"),
        lambda array: array.sum("x2").rolling(x0=5).mean().sum("x1"),
        lambda array: array.sum("x2").shift(x0=1).sum("x1"),
    ],
)
def test_map_blocks_gets_the_requested_blocks(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, operation: Any, block_length: int
) -> None:
    monkeypatch.setattr("hashfold.arrays.expressions.blocks.MAX_BLOCK_RESULTS", 20)
    monkeypatch.setattr(xarray_hooks, "map_blocks", lambda _, item, *args: item.chunks)
    array = write_and_open(tmp_path / "data.nc", np.zeros((36, 4, 2))).chunk(x0=block_length)
    [lengths] = operation(array).map_blocks(abs)
    # A shift moves the boundaries, as it does with Dask.
    assert lengths in ([(36,)] if block_length == -1 else [(12, 12, 12), (13, 12, 11)])


def test_recurrence_holds_a_bounded_number_of_origins(tmp_path: Path) -> None:
    values = np.arange(1200.0).reshape(600, 2)
    array = write_and_open(tmp_path / "values.nc", values).data
    state: Any = 0
    expected: Any = 0
    for index, row in enumerate(values):
        state, expected = state * 0.9 + array[index], expected * 0.9 + row
    assert len(state.expression.origins) <= 256
    np.testing.assert_array_equal(state.compute(), expected)
