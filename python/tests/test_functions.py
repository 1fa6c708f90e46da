"""Users' own Python functions and WebAssembly modules run on blocks in the sandbox.

The tests of Python functions install the runtime in `XDG_DATA_HOME` if it is absent.
"""

import functools
import os
import subprocess
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import hashfold
import numpy as np
import pytest
import scipy.signal
import xarray as xr
from hashfold.arrays import rechunking
from hashfold.arrays.array import LazyArray
from numeric_cases import COUNT, FAILING_FUNCTIONS, FUNCTIONS
from scipy.stats import linregress
from support import REPOSITORY, count_executions, create_dataset, write_and_open

pytestmark = [
    pytest.mark.usefixtures("cluster"),
    pytest.mark.filterwarnings("ignore"),
    # Each cluster compiles the runtime.
    pytest.mark.xdist_group("runtime"),
]
needs_runtime = pytest.mark.usefixtures("install_runtime")

Arrays = tuple[xr.DataArray, xr.DataArray]
TOOLBOX = REPOSITORY / "procedures/modules/toolbox.wasm"
WEIGHTS = np.linspace(0, 1, 20)


@pytest.fixture(scope="module")
def install_runtime() -> None:
    subprocess.run([sys.executable, "-m", "hashfold", "install-runtime"], check=True)


@pytest.fixture(scope="module")
def cluster() -> Iterator[hashfold.Client]:
    """A node compiles with one thread for each slot."""
    with hashfold.LocalCluster(node_count=2, slot_count=min(16, os.cpu_count() or 1)) as client:
        yield client


@pytest.fixture(scope="module")
def arrays(tmp_path_factory: pytest.TempPathFactory) -> Arrays:
    directory, eager = tmp_path_factory.mktemp("functions"), create_dataset(90).fillna(280)
    for start in (0, 40, 80):
        eager.isel(time=slice(start, start + 40)).to_netcdf(directory / f"{start}.nc")
    return hashfold.open_dataset(directory / "*.nc", chunks={"lat": 4}).tas, eager.tas


def apply_function(function: Any, *arguments: Any, **options: Any) -> Any:
    return xr.apply_ufunc(function, *arguments, dask="parallelized", **options)


def fit_slope(values: Any, times: Any) -> Any:
    return linregress((times - times[0]) / np.timedelta64(1, "D"), values.astype("f8")).slope


def split_extremes(values: Any, *, count: int) -> Any:
    print("this goes to the log")
    ordered = np.sort(values, axis=-1)
    return ordered[..., :count], (values > 300).sum(axis=-1)


def summarize_block(block: xr.DataArray, offset: xr.DataArray, *, name: str) -> xr.Dataset:
    peak = block.mean("lon") + block.time.dt.day + offset
    return xr.Dataset({name: peak, "is_hot": block > len(block.attrs["units"]) * 300})


OPERATIONS: dict[str, Callable[[Any], Any]] = {
    "elementwise": lambda array: apply_function(lambda x, y: np.cbrt(x) * y, array, 2),
    "broadcast": lambda array: apply_function(np.copysign, array.max("time"), array.lat + array),
    "global array": lambda array: apply_function(
        lambda x: x @ WEIGHTS, array, input_core_dims=[["lon"]]
    ),
    "SciPy along files": lambda array: apply_function(
        scipy.signal.detrend,
        array.astype("f8"),
        input_core_dims=[["time"]],
        output_core_dims=[["time"]],
    ),
    # The runtime's single-precision LAPACK prints to descriptor 1.
    "library that prints": lambda array: apply_function(
        lambda x: x + 0 * scipy.signal.detrend(x),
        array,
        input_core_dims=[["time"]],
        output_core_dims=[["time"]],
    ),
    "vectorized": lambda array: apply_function(
        fit_slope,
        array,
        array.time,
        input_core_dims=[["time"], ["time"]],
        vectorize=True,
        output_dtypes=[float],
    ),
    "two outputs": lambda array: functools.reduce(
        np.add,
        apply_function(
            split_extremes,
            array,
            kwargs={"count": 3},
            input_core_dims=[["time"]],
            output_core_dims=[["rank"], []],
            dask_gufunc_kwargs={"output_sizes": {"rank": 3}},
        ),
    ),
    "chain": lambda array: apply_function(np.arcsinh, apply_function(np.arcsinh, array).mean()),
    "blocks": lambda array: array.map_blocks(lambda block: block * block.lat),
    "blocks to a dataset": lambda array: xr.map_blocks(
        summarize_block, array, [array.lat * 2], {"name": "peak"}
    ).to_dataarray(),
    "blocks with a template": lambda array: (
        array.chunk(time=-1).map_blocks(
            lambda block: block.groupby("time.month").max(),
            template=array.groupby("time.month").max(),
        )
        if array.chunks
        else array.groupby("time.month").max()
    ),
}


@needs_runtime
@pytest.mark.parametrize("name", OPERATIONS)
def test_function_gives_its_local_result(arrays: Arrays, name: str) -> None:
    result, expected = map(OPERATIONS[name], arrays)
    assert isinstance(result.data, LazyArray)
    assert result.dtype == expected.dtype
    xr.testing.assert_allclose(result.compute(), expected, rtol=1e-6, atol=1e-9)


@needs_runtime
def test_core_dimension_is_rechunked_in_stages(
    arrays: Arrays, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(rechunking, "LINE_BLOCK_ELEMENTS", 1000)
    result, expected = map(OPERATIONS["two outputs"], arrays)
    assert max(result.chunksizes["lon"]) <= 1000 // 90
    xr.testing.assert_equal(result.compute(), expected)


@needs_runtime
def test_function_runs_in_the_sandbox_and_is_memoized_by_content(
    cluster: hashfold.Client, arrays: Arrays
) -> None:
    def mark_platform(offset: int) -> Any:
        return apply_function(lambda x: x * 0 + (sys.platform == "wasi") + offset, arrays[0])

    assert set(mark_platform(10).values.flat) == {11}
    assert count_executions(cluster, mark_platform(10)) == 0
    assert set(mark_platform(20).values.flat) == {21}


@needs_runtime
@pytest.mark.parametrize(
    ("function", "message"),
    [
        (lambda x: x[100], r"x\[100\].*IndexError"),
        (lambda x: [print("from", "print"), 1 / 0], "from print"),
        (lambda x: x[:1], r"a result has shape \(1, "),
        (lambda x: x * 1j, "Cannot cast"),
    ],
)
def test_failed_function_names_its_cause(arrays: Arrays, function: Any, message: str) -> None:
    with pytest.raises(
        hashfold.StepFailedError,
        match=rf"(?s)lambda> \(from tas in .*{message}",
    ):
        apply_function(function, arrays[0], output_dtypes=["f4"]).compute()


@needs_runtime
def test_blocks_have_the_dates_of_a_model_calendar(tmp_path: Path) -> None:
    def add_days(block: xr.DataArray) -> xr.DataArray:
        days = [date.year * 1000 + date.month * 30 + date.day for date in block.time.values]
        return block - block.min("time") + xr.DataArray(np.array(days, "f4"), dims="time")

    eager = create_dataset(70, calendar="360_day").fillna(280)
    eager.to_netcdf(tmp_path / "tas.nc")
    lazy = hashfold.open_dataset(tmp_path / "tas.nc", chunks={"lat": 4}).tas
    xr.testing.assert_equal(lazy.map_blocks(add_days, template=lazy).compute(), add_days(eager.tas))
    with pytest.raises(hashfold.StepFailedError, match="ModelDate"):
        lazy.map_blocks(lambda block: block.differentiate("time"), template=lazy).compute()


@needs_runtime
def test_block_with_other_labels_than_the_template_fails(arrays: Arrays) -> None:
    with pytest.raises(hashfold.StepFailedError, match="coordinate 'lon' differs"):
        arrays[0].map_blocks(lambda block: block.isel(lon=slice(None, None, -1))).compute()


def open_values(directory: Path, **variables: Any) -> xr.Dataset:
    """Each of the two time steps is a block."""
    xr.Dataset(variables).to_netcdf(directory / "values.nc")
    return hashfold.open_dataset(directory / "values.nc").chunk(time=1)


@needs_runtime
@pytest.mark.parametrize("vectorize", [False, True])
def test_masked_result_is_missing_or_fails(tmp_path: Path, vectorize: bool) -> None:
    tas = open_values(tmp_path, tas=(("time", "cell"), [[np.nan, 310], [280, np.nan]])).tas

    def flag_hot_days(dtype: Any) -> Any:
        return apply_function(
            lambda x: np.ma.masked_invalid(x) > 300, tas, output_dtypes=[dtype], vectorize=vectorize
        ).values

    np.testing.assert_equal(flag_hot_days(float), [[np.nan, 1], [0, np.nan]])
    with pytest.raises(hashfold.StepFailedError, match="masked elements"):
        flag_hot_days(bool)


@pytest.mark.parametrize("argument", [np.ma.masked_equal([1, 9], 9), np.ones(2, np.longdouble)])
def test_argument_that_would_change_is_refused(tmp_path: Path, argument: Any) -> None:
    tas = open_values(tmp_path, tas=("time", [1.0, 2.0])).tas
    with pytest.raises(hashfold.UnsupportedOperationError, match=r"masked|float128"):
        apply_function(lambda x, y: x * y, tas, argument, output_dtypes=[float])


@needs_runtime
@pytest.mark.parametrize(
    ("function", "dtype", "vectorize", "message"),
    [
        (lambda x: x.astype("i8") * 20_000, "i2", False, "40000, which is no int16"),
        (lambda x: x * 1e60, "f4", False, "which is no float32"),
        (lambda x: x * np.nan, "i4", True, "nan, which is no int32"),
        (lambda x: x * np.nan, "?", True, "nan, which is no bool"),
        (lambda x: x / 2, "i4", True, "0.5, which is no int32"),
        (lambda x: 0 if x == 1 else 0.75, None, True, "0.75, which is no int64"),
    ],
)
def test_cast_that_changes_a_result_fails(
    tmp_path: Path, function: Any, dtype: str | None, vectorize: bool, message: str
) -> None:
    tas = open_values(tmp_path, tas=("time", [1.0, 2.0])).tas
    with pytest.raises(hashfold.StepFailedError, match=message):
        apply_function(function, tas, output_dtypes=dtype and [dtype], vectorize=vectorize).load()


@needs_runtime
def test_block_that_wraps_in_the_dtype_of_its_template_fails(tmp_path: Path) -> None:
    rain = open_values(tmp_path, rain=(("time", "cell"), np.full((2, 2), 20_000, "i2"))).rain
    with pytest.raises(hashfold.StepFailedError, match="40000, which is no int16"):
        rain.map_blocks(lambda block: block.cumsum("cell"), template=rain).compute()


@needs_runtime
def test_vectorized_results_have_the_declared_dtype_in_every_block(tmp_path: Path) -> None:
    rain = open_values(tmp_path, rain=(("time", "cell"), [[0, 0.75], [1.5, 2]])).rain
    means = apply_function(lambda x: x if x else 0, rain, vectorize=True)
    np.testing.assert_equal(means.values, [[0, 0.75], [1.5, 2]])
    is_wet = apply_function(lambda x: int(4 * x), rain, vectorize=True, output_dtypes=[bool])
    np.testing.assert_equal(is_wet.values, [[False, True], [True, True]])
    floors, limits = apply_function(
        lambda x: (np.floor(x), np.inf if x else None),
        rain,
        vectorize=True,
        output_core_dims=[[], []],
        output_dtypes=["i4", "f4"],
    )
    np.testing.assert_equal(floors.values, [[0, 0], [1, 2]])
    np.testing.assert_equal(limits.values, [[np.nan, np.inf], [np.inf, np.inf]])


@needs_runtime
@pytest.mark.parametrize(
    ("function", "name"),
    [
        (lambda block: block.sortby("elevation"), "elevation"),
        (lambda block: block.assign_coords(year=block.year + 1), "year"),
        (lambda block: block.assign_coords(height=10), "height"),
    ],
)
def test_block_with_other_auxiliary_coordinates_than_the_template_fails(
    tmp_path: Path, function: Any, name: str
) -> None:
    tas = open_values(tmp_path, tas=(("time", "station"), [[1.0, 2], [3, 4]])).tas
    tas = tas.assign_coords(elevation=("station", [9, 0]), year=("time", [2000, 2001]), height=2)
    xr.testing.assert_identical(tas.map_blocks(lambda block: block * 1).compute(), tas.compute())
    with pytest.raises(hashfold.StepFailedError, match=f"coordinate '{name}' differs"):
        tas.map_blocks(function, template=tas).compute()


@needs_runtime
def test_variable_without_the_chunked_dimension_must_be_equal_in_all_blocks(tmp_path: Path) -> None:
    dataset = open_values(
        tmp_path, rain=(("time", "cell"), [[1.0, 2], [3, 4]]), area=("cell", [5.0, 6]), scale=7
    ).chunk(cell=1)
    result = dataset.map_blocks(lambda block: block.assign(total=block.rain.sum("time")))
    xr.testing.assert_equal(result.drop_vars("total").compute(), dataset.compute())
    with pytest.raises(hashfold.StepFailedError, match=r"'total' lacks the dimensions \['time'\]"):
        result.total.compute()
    with pytest.raises(hashfold.InvalidInputError, match="'area' lacks the dimensions"):
        dataset.map_blocks(hashfold.WasmFunction(TOOLBOX, ["concatenate"]))


def test_reducing_a_dimension_of_several_blocks_is_refused(arrays: Arrays) -> None:
    with pytest.raises(hashfold.InvalidInputError, match="3 blocks along 'time'"):
        arrays[0].map_blocks(lambda block: block.sum("time"))


def test_missing_runtime_names_the_command(
    arrays: Arrays, monkeypatch: pytest.MonkeyPatch, tmp_path: Any
) -> None:
    monkeypatch.setenv("XDG_DATA_HOME", str(tmp_path))
    with pytest.raises(hashfold.HashfoldError, match="python -m hashfold install-runtime"):
        hashfold.build_graph(apply_function(np.arcsinh, arrays[0]))


def test_module_reads_and_writes_raw_blocks(arrays: Arrays) -> None:
    lazy, eager = arrays
    module = hashfold.WasmFunction(TOOLBOX, ["concatenate"])
    first, second = apply_function(
        module,
        lazy,
        lazy > 290,
        input_core_dims=[["time"], ["time"]],
        output_core_dims=[["time"], ["time"]],
        output_dtypes=["f4", bool],
    )
    xr.testing.assert_equal(first.transpose(*eager.dims).compute(), eager)
    xr.testing.assert_equal(second.transpose(*eager.dims).compute(), eager > 290)
    xr.testing.assert_identical(lazy.map_blocks(module).compute(), eager)


@pytest.mark.parametrize("dtype", ["i2", "f8"])
def test_module_output_of_another_size_fails(arrays: Arrays, dtype: str) -> None:
    module = hashfold.WasmFunction(TOOLBOX, ["concatenate"])
    with pytest.raises(hashfold.StepFailedError, match=r"the module wrote \d+ bytes"):
        apply_function(module, arrays[0], output_dtypes=[dtype]).compute()


@pytest.fixture(scope="module")
def series(tmp_path_factory: pytest.TempPathFactory) -> xr.DataArray:
    values = np.random.default_rng(0).gamma(2.0, size=COUNT)
    values[0] = 0
    return write_and_open(tmp_path_factory.mktemp("series") / "series.nc", values)


def apply_to_series(function: Any, series: xr.DataArray) -> float:
    options: Any = {"input_core_dims": [["x0"]], "dask": "parallelized", "output_dtypes": [float]}
    return float(xr.apply_ufunc(function, series, **options))


@pytest.mark.parametrize("name", FUNCTIONS)
@needs_runtime
def test_function_has_the_value_of_64_bit_numpy(series: xr.DataArray, name: str) -> None:
    expected = float(FUNCTIONS[name](series.to_numpy()))
    assert apply_to_series(FUNCTIONS[name], series) == pytest.approx(expected, rel=1e-9, abs=0)


@pytest.mark.parametrize("name", FAILING_FUNCTIONS)
@needs_runtime
def test_index_beyond_32_bits_fails(series: xr.DataArray, name: str) -> None:
    with pytest.raises(hashfold.StepFailedError, match="exceeds the runtime's 32-bit intp"):
        apply_to_series(FAILING_FUNCTIONS[name], series)


@needs_runtime
def test_legacy_sample_beyond_32_bits_fails(series: xr.DataArray) -> None:
    assert apply_to_series(lambda x: np.random.geometric(1), series) == 1
    with pytest.raises(hashfold.StepFailedError, match="a sample exceeds"):
        apply_to_series(lambda x: np.random.RandomState(0).geometric(1e-11), series)


@needs_runtime
def test_cast_to_the_type_of_a_nested_index_keeps_its_value(series: xr.DataArray) -> None:
    def fill_indexes(values: Any) -> Any:
        return np.full_like(scipy.signal.find_peaks(values, prominence=0)[1]["left_bases"], 3e9)[0]

    assert apply_to_series(fill_indexes, series) == 3e9


@needs_runtime
def test_int32_input_wraps_as_in_numpy(series: xr.DataArray) -> None:
    counts = (series * 1000).astype("int32")
    assert apply_to_series(lambda x: np.where(x < 0, x**4, 1).sum(), counts) == COUNT
    assert apply_to_series(lambda x: (x**4).max(), counts) == (counts.to_numpy() ** 4).max()


@needs_runtime
@pytest.mark.parametrize("vectorize", [False, True])
def test_default_integer_does_not_fit_a_declared_int32(
    series: xr.DataArray, vectorize: bool
) -> None:
    options: Any = {"output_dtypes": ["int32"], "vectorize": vectorize}
    with pytest.raises(hashfold.StepFailedError, match="which is no int32"):
        apply_function(lambda x: np.array(x * 1e12).astype(int), series, **options).compute()


def test_map_blocks_that_was_imported_first_runs_in_the_sandbox(tmp_path: Path) -> None:
    open_values(tmp_path, tas=("time", [1.0, 2.0]))
    script = f"""
from xarray import DataArray, map_blocks
import hashfold
tas = hashfold.open_dataset({str(tmp_path / "values.nc")!r}).tas
print(type(map_blocks(abs, tas, template=tas).data.expression).__name__)
print(map_blocks(abs, DataArray([-1])).item())
"""
    output = subprocess.check_output([sys.executable, "-c", script], text=True)
    assert output.split() == ["CallResult", "1"]
