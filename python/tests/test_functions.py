"""Users' own Python functions and WebAssembly modules run on blocks in the sandbox.

The tests of Python functions install the runtime in `XDG_DATA_HOME` if it is absent.
"""

import array
import dataclasses
import enum
import functools
import importlib
import importlib.util
import numbers
import os
import pickle
import platform
import ssl
import struct
import subprocess
import sys
import traceback
from collections.abc import Callable, Iterator
from pathlib import Path, PurePosixPath
from typing import Any

import dask.array
import hashfold
import numba
import numpy as np
import pandas as pd
import pytest
import scipy.ndimage
import scipy.signal
import scipy.sparse
import scipy.spatial
import scipy.special
import xarray as xr
from hashfold.arrays.array import LazyArray
from hashfold.arrays.expressions import rechunking
from hashfold.functions import optional_imports, packages, runtime
from numeric_cases import COUNT, FAILING_FUNCTIONS, FUNCTIONS, apply_to_held_indexes, scale_maximum
from scipy.stats import linregress
from sklearn.cluster import DBSCAN, AgglomerativeClustering, KMeans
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

    def use_calendar(block: xr.DataArray) -> xr.DataArray:
        months = block.astype("f8").groupby("time.month")
        anomaly = (months - months.mean()).drop_vars("month").differentiate("time", 1, "D")
        return anomaly + block.sel(time="2000-02").resample(time="10D").max().min("time")

    actual = lazy.map_blocks(use_calendar, template=lazy.astype("f8")).compute()
    xr.testing.assert_allclose(actual, use_calendar(eager.tas))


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
        hashfold.build_graph(apply_function(np.spacing, arrays[0]))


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


PACKAGE_FILES = {
    "__init__.py": "from .model import Model",
    "offset.txt": "100",
    "model.py": """
import pathlib, threading, numba
LOCK, FACTOR = threading.Lock(), 2
@numba.njit
def scale(x): return x * 3
class Model:
    def predict_values(self, values):
        with LOCK:
            offset = float(pathlib.Path(__file__).with_name("offset.txt").read_text())
        return scale(values) * FACTOR + offset + self.bias
""",
}


@needs_runtime
def test_own_package_runs_with_its_files_and_settings(
    arrays: Arrays, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "auditlib").mkdir()
    for name, text in PACKAGE_FILES.items():
        (tmp_path / "auditlib" / name).write_text(text)
    monkeypatch.setattr(sys, "path", [*sys.path])
    hashfold.use_packages(tmp_path / "auditlib")
    package = __import__("auditlib")
    model = package.Model()
    model.bias, package.model.FACTOR = 0.5, 4
    for offset in (100, 200):
        (tmp_path / "auditlib/offset.txt").write_text(str(offset))
        result = apply_function(model.predict_values, arrays[0], output_dtypes=[float])
        xr.testing.assert_allclose(result.compute(), arrays[1] * 12 + offset + 0.5)
    for requirement in ("absent-package", "./absent", "pint==0.0.1", "numpy", "h5py"):
        with pytest.raises(hashfold.HashfoldError, match=requirement.split("=")[0]):
            hashfold.use_packages(requirement)


SETTINGS_MODULE = """
import dataclasses, enum, numpy
class Mode(enum.Enum):
    LOW, HIGH = 1, 2
@dataclasses.dataclass
class Config:
    scale: float = 1
class Model:
    gain = 1
CONFIG, OVERRIDE, MODE, TRANSFORM, HOOKS = Config(), None, Mode.LOW, numpy.sin, {"first": abs}
def get_settings(values, config=CONFIG):
    override = OVERRIDE.scale if OVERRIDE else 0
    hook = HOOKS.get("last", abs)
    is_high = MODE is Mode.HIGH
    return numpy.array([config.scale, override, is_high, Model.gain, TRANSFORM(0), hook(1)])
"""


@needs_runtime
def test_own_package_keeps_settings_in_objects(
    arrays: Arrays, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "settingslib.py").write_text(SETTINGS_MODULE)
    monkeypatch.setattr(sys, "path", [*sys.path])
    hashfold.use_packages(tmp_path / "settingslib.py")
    package: Any = __import__("settingslib")
    package.CONFIG.scale, package.OVERRIDE, package.MODE = 3, package.Config(5), package.Mode.HIGH
    package.Model.gain, package.TRANSFORM = 7, np.cos
    package.HOOKS["last"] = lambda value: value + 8
    values = arrays[0][:6, 0, 0].chunk(-1)
    result = apply_function(package.get_settings, values, output_dtypes=[float])
    assert result.values.tolist() == [3, 5, 1, 7, 1, 9]


TABLE_MODULE = """
import collections, contextvars, datetime, functools, logging, pathlib, re, typing, uuid
import numpy, pandas
from os import environ
from random import random
from numpy.random import normal
RUN_ID, IMPORT_TIME = uuid.uuid4(), datetime.datetime.now(datetime.UTC)
class Opaque:
    def __getstate__(self):
        return None
OPAQUE_ITEMS = [Opaque()]
@functools.singledispatch
def get_zero(value):
    return 0
def get_identity(values):
    return numpy.array([RUN_ID.int % 10**9, IMPORT_TIME.microsecond, get_zero(1)])
TABLE = pandas.DataFrame({"scale": [1.0], "name": ["a"], "kind": pandas.Categorical(["b"])})
KEY, DIRECTORY, START = "/a", pathlib.Path(__file__).parent, datetime.date(2000, 1, 1)
LOGGER, PATTERN, MISSING = logging.getLogger(__name__), re.compile("a"), object()
OPTIONS, FACTORS, GENERATOR = {"offset": 100}, [1], numpy.random.default_rng(0)
CONTEXT, Item = contextvars.ContextVar("context"), typing.TypeVar("Item")
class Point(typing.NamedTuple):
    x: int = 0
class Model:
    weights = pandas.Series([1], pandas.date_range("2000", periods=1))
@functools.cache
def get_offset():
    return OPTIONS.get("offset", 0)
def get_settings(values, factors=FACTORS, default=MISSING):
    assert default is MISSING and DIRECTORY.joinpath("tablelib.py").exists()
    return numpy.array([TABLE.scale[0], len(KEY), START.day, Model.weights.sum(), get_offset()])
"""


@pytest.fixture
def table_package(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Any]:
    (tmp_path / "tablelib.py").write_text(TABLE_MODULE)
    monkeypatch.setattr(sys, "path", [*sys.path])
    hashfold.use_packages(tmp_path / "tablelib.py")
    yield __import__("tablelib")
    del sys.modules["tablelib"]


@needs_runtime
def test_own_package_keeps_changed_settings_of_other_types(
    arrays: Arrays, table_package: Any
) -> None:
    package = table_package
    package.TABLE.loc[0, "scale"] = 3
    package.KEY, package.START = "/group", package.START.replace(day=9)
    package.Model.weights *= 4
    del package.OPTIONS["offset"]
    values = xr.ones_like(arrays[0][:5, 0, 0]).chunk(-1)
    result = apply_function(package.get_settings, values, output_dtypes=[float])
    assert result.values.tolist() == [3, 6, 9, 4, 0]


@needs_runtime
def test_own_package_keeps_values_that_differ_at_each_import(
    arrays: Arrays, table_package: Any
) -> None:
    expected = table_package.get_identity(None).tolist()
    values = xr.ones_like(arrays[0][:3, 0, 0]).chunk(-1)
    result = apply_function(table_package.get_identity, values, output_dtypes=[float])
    assert result.values.tolist() == expected


@needs_runtime
def test_own_package_may_have_an_unused_generator_without_a_seed(
    arrays: Arrays, table_package: Any
) -> None:
    source = TABLE_MODULE.replace("default_rng(0)", "default_rng()")
    source += "def draw_samples(values):\n    return GENERATOR.random(len(values))\n"
    Path(table_package.__file__).write_text(source)
    importlib.reload(table_package)
    values = xr.ones_like(arrays[0][:5, 0, 0]).chunk(-1)
    result = apply_function(table_package.get_settings, values, output_dtypes=[float])
    assert result.values.tolist() == table_package.get_settings(None).tolist()
    with pytest.raises(hashfold.StepFailedError, match=r"tablelib.GENERATOR, which has no seed"):
        apply_function(table_package.draw_samples, values, output_dtypes=[float]).compute()


@needs_runtime
@pytest.mark.parametrize(
    ("statement", "name"),
    [
        ("DIRECTORY /= 'other'", "DIRECTORY"),
        ("GENERATOR.random()", "GENERATOR"),
        ("FACTORS.append(2)", "get_settings"),
        ("get_zero.register(int, abs)", "get_zero"),
        ("OPAQUE_ITEMS[0].scale = numpy.random.default_rng(0)", "OPAQUE_ITEMS"),
        ("(DIRECTORY / 'tablelib.py').write_text(edited_source)", "get_offset"),
    ],
)
def test_changed_setting_that_cannot_be_copied_is_refused(
    arrays: Arrays, table_package: Any, statement: str, name: str
) -> None:
    edited_source = TABLE_MODULE.replace('"offset", 0', '"offset", 10')
    exec(statement.replace("edited_source", repr(edited_source)), vars(table_package))
    with pytest.raises(hashfold.UnsupportedOperationError, match=f"tablelib -> {name}"):
        apply_function(table_package.get_settings, arrays[0], output_dtypes=[float])


ENVIRONMENT_MODULE = """
import configparser, dataclasses, datetime, os, pandas
from time import time
TODAY, MIDNIGHT = datetime.date.today(), pandas.Timestamp.now().normalize().to_pydatetime()
OFFSETS = pandas.read_csv(PATH).offset if os.path.exists(PATH) else pandas.Series([0])
@dataclasses.dataclass
class Record:
    created: datetime.datetime = dataclasses.field(default_factory=datetime.datetime.now)
def get_settings(values, clock=time):
    return values * 0 + [TODAY.toordinal(), MIDNIGHT.toordinal(), OFFSETS[0]]
"""


@needs_runtime
def test_own_package_keeps_values_from_other_files_and_the_date(
    arrays: Arrays, table_package: Any, tmp_path: Path
) -> None:
    def reload_package(text: str, path: Path) -> Any:
        Path(table_package.__file__).write_text(f"PATH = {str(path)!r}{text}")
        del sys.modules["tablelib"]
        return __import__("tablelib")

    values = xr.ones_like(arrays[0][:3, 0, 0], float).chunk(-1)
    (tmp_path / "offsets.csv").write_text("offset\n5\n")
    package = reload_package(ENVIRONMENT_MODULE, tmp_path / "offsets.csv")
    result = apply_function(package.get_settings, values, output_dtypes=[float])
    assert result.values.tolist() == package.get_settings(np.zeros(3)).tolist()

    (tmp_path / "settings.ini").write_text("[bias]\noffset = 5\n")
    text = f"{ENVIRONMENT_MODULE}SETTINGS = configparser.ConfigParser()\n"
    text += f"SETTINGS.read({str(tmp_path / 'settings.ini')!r})\n"
    package = reload_package(text, tmp_path / "offsets.csv")
    with pytest.raises(hashfold.UnsupportedOperationError, match="tablelib -> SETTINGS"):
        apply_function(package.get_settings, values, output_dtypes=[float])


@needs_runtime
def test_compiled_function_applies_its_signature(arrays: Arrays) -> None:
    @numba.njit("UniTuple(int64, 2)(float64[:], float64)")
    def count_periods(lengths: Any, period: Any) -> Any:
        return lengths[0] / period, period * period - 10_266_755_620

    def apply_to_lengths(values: Any) -> Any:
        return np.array(count_periods(values * 250_000, np.float32(101_325)))

    values = xr.ones_like(arrays[0][:2, 0, 0], float).chunk(-1)
    assert apply_function(apply_to_lengths, values, output_dtypes=[float]).values.tolist() == [2, 5]


@needs_runtime
def test_function_gets_the_indexes_and_field_types_of_its_values(arrays: Arrays) -> None:
    pattern = xr.DataArray([[1, 2], [3, 4]], {"y": [0, 1], "x": [0, 1]}).stack(cell=["y", "x"])

    @dataclasses.dataclass
    class Weights:
        scale: float = 2
        transform: Callable[[Any], Any] = abs

    @dataclasses.dataclass
    class MoreWeights(Weights):
        offset: int = 0

    def scale_block(block: Any) -> Any:
        scale = sum(x.default for x in dataclasses.fields(MoreWeights) if x.type is float)  # type: ignore[misc]
        return block * pattern.unstack().ndim * scale + len(block.xindexes)

    lazy, eager = (item[:4, 0, 0].drop_indexes("time") for item in arrays)
    actual = xr.map_blocks(scale_block, lazy.chunk(-1), template=lazy.chunk(-1))
    np.testing.assert_allclose(actual.values, scale_block(eager), 1e-6)


@needs_runtime
def test_scalar_overflow_in_a_compiled_function_fails(arrays: Arrays) -> None:
    @numba.njit
    def add_elements(values: Any) -> Any:
        total = 0
        for value in values:
            total += value
        return total

    values = xr.full_like(arrays[0][:3, 0, 0], 200, "u1")
    options = {"input_core_dims": [["time"]], "vectorize": True, "output_dtypes": [int]}
    assert apply_function(add_elements, values.astype(int), **options).values == 600
    with pytest.raises(hashfold.StepFailedError, match="convert its arguments to int64"):
        apply_function(add_elements, values, **options).compute()


@needs_runtime
def test_installed_package_is_mounted_without_a_call(arrays: Arrays) -> None:
    import boltons.statsutils

    def compute_trimean(values: Any) -> Any:
        return boltons.statsutils.Stats(values.tolist()).trimean

    options = {"input_core_dims": [["time"]], "vectorize": True, "output_dtypes": [float]}
    actual, expected = (apply_function(compute_trimean, item[:, 0], **options) for item in arrays)
    xr.testing.assert_allclose(actual.compute(), expected)


@needs_runtime
def test_compiled_functions_run_in_the_sandbox(arrays: Arrays) -> None:
    halve = numba.vectorize(["float32(float32)"])(lambda x: x / 2)  # type: ignore[no-untyped-call]
    double = numba.njit(lambda x: x * 2)
    actual, expected = (
        scipy.special.gammainc(290.0, apply_function(lambda x: double(halve(x)), item))
        for item in arrays
    )
    xr.testing.assert_allclose(actual.compute(), expected, 1e-4)


@needs_runtime
@pytest.mark.parametrize("boundary", ["none", "reflect", {0: "periodic", 2: 7}])
def test_block_functions_agree_with_dask(arrays: Arrays, boundary: Any) -> None:
    def apply_functions(array: Any) -> Any:
        options = {"depth": {0: 2, 2: 1}, "boundary": boundary, "size": (5, 1, 3)}
        array = dask.array.map_overlap(scipy.ndimage.maximum_filter, array, **options)
        array = array.map_blocks(lambda x, y, z: x - x.min() + y * z, array[0], 2, dtype="f4")
        return dask.array.map_blocks(lambda x: x.max(0), array, drop_axis=0, dtype="f4").compute()

    actual, expected = (item.chunk(time=50, lat=-1, lon=15).data for item in arrays)
    np.testing.assert_array_equal(apply_functions(actual), apply_functions(expected), strict=True)


@needs_runtime
def test_ranks_and_splines_agree_with_xarray(arrays: Arrays) -> None:
    operations: list[Callable[[Any], Any]] = [
        lambda array: array.round().where(array < 300).rank("time", pct=True),
        lambda array: array.astype("i2").rank("lon"),
        lambda array: array.interp(lon=[5, 100], method="cubic"),
        lambda array: array[:, 0, :2].where(array[:, 0, 0] < 300).interpolate_na("time", "pchip"),
    ]
    for operation in operations:
        actual, expected = map(operation, arrays)
        xr.testing.assert_allclose(actual.compute(), expected)


@needs_runtime
def test_memory_option_limits_a_function(arrays: Arrays) -> None:
    def apply_allocation() -> Any:
        def allocate_memory(values: Any) -> Any:
            return values + len([np.empty(1_100_000_000, "u1") for _ in "ab"])

        return apply_function(allocate_memory, arrays[0][0, 0], output_dtypes=["f4"])

    with pytest.raises(hashfold.StepFailedError, match="memory"):
        apply_allocation().compute()
    with hashfold.set_options(memory="3GiB"):
        result = apply_allocation()
    xr.testing.assert_equal(result.compute(), arrays[1][0, 0] + 2)


@needs_runtime
def test_failed_call_is_repeated_locally(cluster: hashfold.Client, arrays: Arrays) -> None:
    maximum = float(arrays[1].max())

    def check_range(values: Any, weights: Any) -> Any:
        if values.max() >= maximum:
            raise OverflowError("too warm")
        return values * weights

    weights = xr.DataArray(WEIGHTS, dims="lon")
    result = apply_function(check_range, arrays[0], weights, output_dtypes=[float]).mean()
    with pytest.raises(hashfold.StepFailedError) as failure:
        result.compute()
    block = arrays[1].values[failure.value.slices[0]]
    assert block.max() == maximum and block.size < arrays[1].size
    np.testing.assert_array_equal(failure.value.load_inputs()[0], block)
    with pytest.raises(OverflowError) as local_failure:
        failure.value.rerun_locally()
    frame = traceback.extract_tb(local_failure.tb)[-1]
    assert (frame.filename, frame.line) == (__file__, 'raise OverflowError("too warm")')


@needs_runtime
def test_own_package_has_the_files_of_a_linked_directory(
    series: xr.DataArray, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    for name in ("linkedlib", "corrections"):
        (tmp_path / name).mkdir()
    (tmp_path / "corrections/bias.txt").write_text("10")
    (tmp_path / "linkedlib/corrections").symlink_to("../corrections")
    (tmp_path / "linkedlib/__init__.py").write_text(
        "import pathlib\n"
        "def sum_corrections(values):\n"
        "    paths = pathlib.Path(__file__).with_name('corrections').glob('*.txt')\n"
        "    return sum(float(path.read_text()) for path in paths)\n"
    )
    monkeypatch.setattr(sys, "path", [*sys.path])
    hashfold.use_packages(tmp_path / "linkedlib")
    assert apply_to_series(importlib.import_module("linkedlib").sum_corrections, series) == 10
    del sys.modules["linkedlib"]
    (tmp_path / "corrections/loop").symlink_to(".")
    with pytest.raises(hashfold.InvalidInputError, match="a directory that contains it"):
        hashfold.use_packages(tmp_path / "linkedlib")


@needs_runtime
def test_numba_function_widens_booleans_and_shifted_bytes(series: xr.DataArray) -> None:
    compute_code: Any = numba.njit(lambda x: (x[9] >= 0) + (x[9] >= 0) + (np.uint8(3) << 7))

    def compute_codes(values: Any) -> Any:
        # Outside the Numba function, NumPy's rules hold.
        return compute_code(values) + 1000 * ((values[9] >= 0) + (values[9] >= 0))

    assert apply_to_series(compute_codes, series) == compute_codes(series.to_numpy()) == 1386
    with pytest.raises(hashfold.StepFailedError, match="negating a bool"):
        apply_to_series(numba.njit(lambda x: ~(len(x) > 1)), series)


@needs_runtime
@pytest.mark.parametrize("name", ["concatenate", "dot"])
def test_array_class_recognizes_numpy_function(series: xr.DataArray, name: str) -> None:
    class DuckArray:
        def __array_function__(self, function: Any, *_: Any) -> Any:
            return 7 if function is getattr(np, name) else NotImplemented

    def call_function(_: Any) -> Any:
        arrays: Any = [DuckArray(), DuckArray()]
        return np.concatenate(arrays) if name == "concatenate" else np.dot(*arrays)

    assert apply_to_series(call_function, series) == 7


@needs_runtime
@pytest.mark.parametrize("boundary", ["none", "reflect"])
def test_block_function_gets_the_arguments_of_dask(series: xr.DataArray, boundary: str) -> None:
    def apply_weights(row: Any) -> Any:
        matrix: Any = np.broadcast_to(row, (2, 6))
        options: Any = {"depth": (0, 1), "boundary": boundary, "dtype": float}
        if isinstance(row, dask.array.Array):
            options["depth"] = [(0, 1), (1,)]
        arrays = matrix.rechunk((2, 3)), row + 1
        return dask.array.map_overlap(lambda x, w: x * w / w.sum(), *arrays, **options).compute()

    row = series[:6].chunk(3).data
    expected = apply_weights(xr.DataArray(series[:6].to_numpy()).chunk(3).data)
    np.testing.assert_allclose(apply_weights(row), expected)
    with pytest.raises(hashfold.UnsupportedOperationError, match="block_id"):
        row.map_blocks(functools.partial(lambda block, block_id=None: block), dtype=float)


@needs_runtime
def test_own_package_has_the_subclasses_of_the_imported_modules(
    series: xr.DataArray, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (directory := tmp_path / "pluginlib").mkdir()
    (directory / "__init__.py").write_text(
        "class Plugin: ...\ndef count_plugins(values): return len(Plugin.__subclasses__())\n"
    )
    (directory / "bias.py").write_text("import pluginlib\nclass Bias(pluginlib.Plugin): ...\n")
    (directory / "compiled.py").write_text("import google_crc32c\n")
    monkeypatch.setattr(sys, "path", [*sys.path])
    hashfold.use_packages(directory)
    names = ("pluginlib", "pluginlib.bias", "pluginlib.compiled")
    package, *_ = map(importlib.import_module, names)
    assert apply_to_series(package.count_plugins, series) == 1
    for name in names:
        del sys.modules[name]


@needs_runtime
def test_undefined_cast_has_the_value_of_x86(series: xr.DataArray) -> None:
    def check_casts(_: Any) -> Any:
        values = [np.nan, np.inf, -np.inf, -1.5, 300, 2.5]
        expected = {
            "i1": [0, 0, 0, -1, 44, 2],
            "u1": [0, 0, 0, 255, 44, 2],
            "i2": [0, 0, 0, -1, 300, 2],
            "u2": [0, 0, 0, 2**16 - 1, 300, 2],
            "i4": [-(2**31)] * 3 + [-1, 300, 2],
            "u4": [0, 0, 0, 2**32 - 1, 300, 2],
            "i8": [-(2**63)] * 3 + [-1, 300, 2],
            "u8": [2**63, 0, 2**63, 2**64 - 1, 300, 2],
        }
        for source in ("f2", "f4", "f8", "c8", "c16"):
            for target, integers in expected.items():
                # With a stride, no compiler vectorizes the cast.
                actual = np.repeat(np.array(values, source), 2)[::2].astype(target).tolist()
                np.testing.assert_equal(actual, integers, f"{source} to {target}")
        np.testing.assert_equal(np.full(9, np.nan).astype(int).tolist(), [-(2**63)] * 9)
        np.testing.assert_equal(
            np.array([2.0**63, 1.5e19]).astype("u8").tolist(), [2**63, 15 * 10**18]
        )
        return 0

    if platform.machine() == "x86_64":
        check_casts(None)
    apply_to_series(check_casts, series)


@needs_runtime
def test_annotation_may_name_a_module_that_the_runtime_lacks(series: xr.DataArray) -> None:
    class Downloader:
        def create_context(self) -> Any:
            return ssl.create_default_context()

    class Settings:
        context: ssl.SSLContext | None
        downloader: Downloader
        factor = 2

    assert apply_to_series(lambda _: Settings.factor, series) == 2


@needs_runtime
def test_subclass_of_path_is_initialized_for_the_runtime(series: xr.DataArray) -> None:
    class Key(PurePosixPath): ...

    key = Key("tas/2000")
    assert apply_to_series(lambda _: len(key.parts), series) == 2


@needs_runtime
def test_numba_function_keeps_a_shift_of_unsigned_scalars_unsigned(series: xr.DataArray) -> None:
    @numba.njit
    def combine_bits(_: Any) -> Any:
        bits = np.uint64(1) | np.uint8(3) << np.uint8(7) | np.uint32(1) << np.uint64(3)
        return bits * np.float64(np.uint32(2**31) << np.uint32(32) > 0)

    assert apply_to_series(combine_bits, series) == combine_bits(0) == 393


@needs_runtime
def test_numba_function_widens_powers_of_narrow_integers(series: xr.DataArray) -> None:
    square_value: Any = numba.vectorize(lambda value: value**2)  # type: ignore[no-untyped-call]
    compute_powers: Any = numba.njit(lambda x: x[0] ** 2 + 2 ** np.uint8(9) + x[1] ** np.int8(2))

    def sum_powers(_: Any) -> Any:
        elevations = np.array([300, 1000], np.int16)
        return compute_powers(elevations) + square_value(elevations).sum()

    assert apply_to_series(sum_powers, series) == sum_powers(0) == 2 * 1_090_000 + 512


@needs_runtime
def test_overflow_of_a_literal_fails_a_numba_function(series: xr.DataArray) -> None:
    @numba.njit
    def draw_number(count: Any) -> Any:
        state, mask = 1, (1 << 62) - 1
        for _ in range(count):
            state *= 6364136223846793005
        return (state & mask) % 1000

    counts: Any = [1, 2]
    assert apply_to_series(lambda _: draw_number(counts[0]), series) == draw_number(counts[0])
    with pytest.raises(hashfold.StepFailedError, match="overflow of a 64-bit integer"):
        apply_to_series(lambda _: draw_number(counts[1]), series)


@needs_runtime
def test_wrapped_methods_of_numpy_can_be_pickled(series: xr.DataArray) -> None:
    def call_copies(_: Any) -> Any:
        methods = np.ndarray.take, np.ndarray.dot, np.ndarray.astype, np.ufunc.reduce
        take, dot, astype, reduce = pickle.loads(pickle.dumps(methods))
        values = astype(np.arange(4), float)
        return take(values, 5, mode="wrap") + dot(values, values) + reduce(np.add, values)

    assert apply_to_series(call_copies, series) == call_copies(0) == 21


INTEGER_MODULE = """
import numpy as np
def hash_cell(_):
    is_narrow = np.issubdtype(np.zeros(1, "int32").dtype, np.int32)
    return (np.array([70000], np.int32) * np.int32(70000))[0] + is_narrow
"""


@needs_runtime
def test_own_package_has_the_integer_types_of_the_client(
    series: xr.DataArray, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "integerlib.py").write_text(INTEGER_MODULE)
    monkeypatch.setattr(sys, "path", [*sys.path])
    hashfold.use_packages(tmp_path / "integerlib.py")
    function = importlib.import_module("integerlib").hash_cell
    assert apply_to_series(function, series) == function(0) == 70000**2 % 2**32 + 1


@needs_runtime
def test_classes_and_encodings_are_restored_in_the_runtime(series: xr.DataArray) -> None:
    """`test_capture.py` runs the same scripts, but in this version of Python."""
    scales = []

    class Scaled:
        def __init_subclass__(cls, scale: int = 1) -> None:
            scales.append(scale)

    class Quality(Scaled, int, enum.Flag, boundary=enum.CONFORM, scale=3):  # type: ignore[misc]
        CLOUD = 1
        __str__ = int.__repr__

    array = xr.DataArray(0.0)
    array.encoding = {"scale_factor": 0.5, "source": "/data/tas.nc"}
    numbers.Number.register(Scaled)

    def describe_values(_: Any) -> Any:
        factor = array.copy(deep=True).encoding["scale_factor"]
        return int(str(Quality(3))) + sum(scales) + factor + issubclass(Scaled, numbers.Number)

    assert apply_to_series(describe_values, series) == describe_values(0) == 5.5


LAYOUT_MODULE = """
from __future__ import annotations
import collections, csv, functools, itertools, sys
import numpy as np, pandas as pd, scipy.sparse

csv.field_size_limit(csv.field_size_limit(sys.maxsize))

class Table:
    def view(self, layout):
        return len(layout)

@functools.lru_cache(maxsize=sys.maxsize)
def get_length(dtype: np.int32):
    return len(dtype)

def get_indices(matrix):
    return matrix.indices

def count_levels(count, dtype=None):
    return count and 1 + count_levels(count - 1, dtype=dtype)

def pass_own_strings(_):
    labels = pd.DataFrame([0]).assign(dtype="p").dtype[0], dict(dtype="p")["dtype"]
    return Table().view("long") + get_length(dtype="p") + len("".join(labels))

def pass_type_names(_):
    options = {"dtype": "long"}
    create_array = functools.partial(np.full, dtype="l")
    return np.full(1, 3e9, **options)[0] + create_array(1, 4e9)[0]

def pass_options(_):
    limit, options = 1, {"engine": "python"}
    return len(pd.DataFrame({"a": [1, 2]}).query("a > @limit", **options)) + count_levels(800)

def assign_index(_):
    matrix = scipy.sparse.csr_matrix(np.eye(3))
    get_indices(matrix)[0] = 2
    return matrix.toarray()[0, 2]

def read_annotation(_):
    return len(get_length.__wrapped__.__annotations__["dtype"])

def pass_maximum_size(_, limit=sys.maxsize):
    return sum(collections.deque(itertools.islice(range(3), limit), maxlen=limit)) + (limit > 3e9)

def write_indexes(_):
    indexes = np.empty(2, np.intp)
    return np.argmax(np.eye(2), axis=0, out=indexes).sum() + indexes[1]
"""


@needs_runtime
def test_own_package_keeps_its_arguments_and_references(
    series: xr.DataArray, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "layoutlib.py").write_text(LAYOUT_MODULE)
    monkeypatch.setattr(sys, "path", [*sys.path])
    hashfold.use_packages(tmp_path / "layoutlib.py")
    members = vars(importlib.import_module("layoutlib"))
    names = ["pass_own_strings", "pass_type_names", "pass_options", "pass_maximum_size"]
    names += ["assign_index", "read_annotation", "write_indexes"]
    actual = {name: apply_to_series(members[name], series) for name in names}
    assert actual == {name: members[name](0) for name in names}


@needs_runtime
def test_captured_function_passes_its_own_strings(series: xr.DataArray) -> None:
    class Table:
        def view(self, layout: str, dtype: str) -> int:
            return len(layout + dtype)

    assert apply_to_series(lambda _: Table().view("long", dtype="p"), series) == 5


@needs_runtime
def test_numba_function_masks_an_overflow(series: xr.DataArray) -> None:
    @numba.njit
    def draw_number(multiplier: Any, bit_count: Any) -> Any:
        state = 12345
        for index in range(5):
            state = ((state ^ index) * multiplier + 1) & 0xFFFFFFFF
        return state + ((1 << bit_count) - 1) % 1000

    function: Any = draw_number
    expected = function(6364136223846793005, 63)
    assert apply_to_series(lambda _: function(6364136223846793005, 63), series) == expected
    with pytest.raises(hashfold.StepFailedError, match="overflow of a 64-bit integer"):
        apply_to_series(lambda _: function(1, 64), series)


@needs_runtime
def test_python_integer_widens_an_array_in_a_numba_function(series: xr.DataArray) -> None:
    @numba.njit
    def combine_values(values: Any, codes: Any) -> Any:
        codes |= codes << 1
        codes += codes * 100
        powers = (values**2).sum() + np.power(values[0], 2)
        return powers + (200 * values).sum() + (codes - 255).sum()

    def call_function(_: Any) -> Any:
        values = np.array([300, 2], np.int16)
        return combine_values(values, np.array([3, 200], np.int16)) + int((values**2)[0])

    assert apply_to_series(call_function, series) == call_function(0)
    values, codes = np.zeros(1, np.int16), np.ones(1, np.uint8)
    function: Any = combine_values
    assert apply_to_series(lambda _: function(values, codes), series) == 303 % 256 - 255


@needs_runtime
def test_negative_exponent_of_an_integer_fails_a_numba_function(series: xr.DataArray) -> None:
    @numba.njit
    def compute_power(base: Any, exponent: Any) -> Any:
        base **= exponent
        return base + 2**exponent

    function: Any = compute_power
    assert apply_to_series(lambda _: function(3, 2) + function(2, -1.0), series) == 14
    for base in (2, 2.0):
        with pytest.raises(hashfold.StepFailedError, match="negative exponent -2"):
            apply_to_series(lambda _, base=base: function(base, -2), series)


@needs_runtime
def test_only_the_numba_copy_of_a_function_checks_integers(series: xr.DataArray) -> None:
    def compute_square(value: Any) -> Any:
        return value * value

    a_wrapper = wrapper = numba.njit(compute_square)
    # Variables are captured in alphabetical order.
    assert apply_to_series(lambda _: a_wrapper(2) + compute_square(2**40) % 10, series) == 10
    with pytest.raises(hashfold.StepFailedError, match="overflow of a 64-bit integer"):
        apply_to_series(lambda _: compute_square(2) + wrapper(2**40), series)


NUMBA_MODULE = """
import numba, numpy as np
from numba import njit as compile_function

@numba.njit
def square(value): return value * value
@compile_function(cache=False)
def increment(value): return value + 1
@numba.njit
def negate(value): return -value
@numba.njit
def take_absolute(value): return abs(value)
@numba.njit
def sum_list(value): return sum([value, value])
@numba.njit
def compute_power(exponent): return pow(2, exponent)
@numba.njit
def scale_item(value):
    items = [value]
    items[0] *= value
    return items[0]
@numba.vectorize(["float64(int64)"])
def square_elements(value): return value * value
def square_by_closure(value):
    return numba.njit(lambda: value * value)()
"""
# By function, an argument for which Python's integers differ from Numba's.
NUMBA_CALLS = dict.fromkeys(["square", "scale_item", "square_elements", "square_by_closure"], 2**40)
NUMBA_CALLS |= {"increment": 2**63 - 1, "negate": -(2**63), "take_absolute": -(2**63)}
NUMBA_CALLS |= {"sum_list": 2**62, "compute_power": -1}


@needs_runtime
@pytest.mark.parametrize("name", NUMBA_CALLS)
def test_numba_function_of_a_package_has_no_unbounded_integers(
    series: xr.DataArray, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, name: str
) -> None:
    (tmp_path / "squarelib.py").write_text(NUMBA_MODULE)
    monkeypatch.setattr(sys, "path", [*sys.path])
    monkeypatch.delitem(sys.modules, "squarelib", raising=False)
    hashfold.use_packages(tmp_path / "squarelib.py")
    function = getattr(importlib.import_module("squarelib"), name)
    assert apply_to_series(lambda _: function(3), series) == function(3)
    argument = NUMBA_CALLS[name]
    with pytest.raises(hashfold.StepFailedError, match=r"overflow|negative exponent"):
        apply_to_series(lambda _: function(argument) % 1000, series)


@needs_runtime
def test_numba_function_that_a_step_compiles_has_no_unbounded_integers(
    series: xr.DataArray,
) -> None:
    def compute_square(value: Any) -> Any:
        return numba.njit(lambda x: x * x)(value) % 1000

    assert apply_to_series(lambda _: compute_square(50), series) == 500
    with pytest.raises(hashfold.StepFailedError, match="overflow of a 64-bit integer"):
        apply_to_series(lambda _: compute_square(2**40), series)


@needs_runtime
def test_numba_function_raises_a_sign_to_a_negative_exponent(series: xr.DataArray) -> None:
    @numba.njit
    def sum_alternating_terms(sign: Any) -> Any:
        total = 0
        for index in range(4):
            total += sign ** (index - 2) * 10**index
        return total

    function: Any = sum_alternating_terms
    for sign, expected in ((-1, -909), (1, 1111)):
        assert function(sign) == expected
        assert apply_to_series(lambda _, sign=sign: function(sign), series) == expected


POINTS = np.arange(12.0).reshape(6, 2)
# Each returns an array and its owner. An array in a returned tuple would be converted again.
INDEX_SOURCES: dict[str, Callable[[], Any]] = {
    "returned labels": lambda: [(model := DBSCAN()).fit_predict(POINTS), model],
    "held labels": lambda: [(model := AgglomerativeClustering().fit(POINTS)).labels_, model],
    "returned int32": lambda: [(model := KMeans(2, random_state=0)).fit_predict(POINTS), model],
    "new int32": lambda: [KMeans(2, random_state=0).fit(POINTS).predict(POINTS), None],
    "tree": lambda: [(tree := scipy.spatial.cKDTree(POINTS)).indices, tree],
    "sparse": lambda: [(matrix := scipy.sparse.csr_matrix(POINTS)).indices, matrix],
    "dictionary": lambda: [
        (found := scipy.signal.find_peaks([0, 2, 0], prominence=1)[1])["left_bases"],
        found,
    ],
}


@needs_runtime
@pytest.mark.parametrize("name", INDEX_SOURCES)
def test_index_array_of_a_library_has_the_width_of_the_client(
    series: xr.DataArray, name: str
) -> None:
    create_indexes = INDEX_SOURCES[name]

    def measure_widths(_: Any) -> int:
        indexes, _holder = create_indexes()
        widths = [np.iinfo(indexes.dtype).bits // 8, indexes.itemsize, indexes[0].nbytes]
        widths += [len(indexes[:1].tobytes()), len(bytes(indexes[:1].copy()))]
        widths += [np.iinfo(type(indexes[0])).bits // 8, np.result_type(indexes).itemsize]
        widths += [memoryview(indexes).itemsize, len(indexes[:1].view("u1"))]
        return int("".join(map(str, widths)))

    assert apply_to_series(measure_widths, series) == measure_widths(None)


@needs_runtime
def test_write_reaches_the_index_array_that_a_library_holds(series: xr.DataArray) -> None:
    def get_labels(model: Any) -> Any:
        return model.labels_, None

    def write_labels(_: Any) -> Any:
        (model := DBSCAN()).fit_predict(POINTS)[0] = 1
        model.labels_.reshape(2, 3)[0, 1] = 20
        get_labels(model)[0][2] = 300
        return model.labels_[:3].sum()

    assert apply_to_series(write_labels, series) == write_labels(None) == 321


def import_source(directory: Path, name: str, source: str) -> Any:
    """Call it with the fixture `isolate_packages`."""
    (directory / f"{name}.py").write_text(source)
    hashfold.use_packages(directory / f"{name}.py")
    return importlib.import_module(name)


@pytest.fixture
def isolate_packages(monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    monkeypatch.setattr(sys, "path", [*sys.path])
    monkeypatch.setattr(optional_imports, "_accepted_names", set())
    monkeypatch.setattr(packages, "_used_packages", used_packages := dict[str, Any]())
    yield
    for name in used_packages:
        sys.modules.pop(name, None)


# Each defines `probe`, which returns whether MODULE could be imported.
OPTIONAL_IMPORTS = {
    **{
        f"except {errors}": f"try:\n import MODULE\n FOUND = True\nexcept {errors}:\n"
        " FOUND = False\ndef probe(_): return FOUND"
        for errors in ("ImportError", "(KeyError, ModuleNotFoundError)", "Exception", "")
    },
    "module or None": "try: import MODULE as found\nexcept ImportError: found = None\n"
    "def probe(_): return found is not None",
    "find_spec": "from importlib.util import find_spec as find\n"
    "FLAGS = {'found': find('MODULE') is not None}\ndef probe(_): return FLAGS['found']",
    "suppress": "import contextlib\ndef probe(_):\n with contextlib.suppress(ImportError):\n"
    "  import MODULE\n  return True\n return False",
    "computed name": "import importlib\ndef load(name):\n"
    " try: return importlib.import_module(name)\n"
    " except ImportError: return None\ndef probe(_): return bool(load('MODULE'))",
    "caller catches": "def load():\n import MODULE\n return True\n"
    "def probe(_):\n try: return load()\n except ImportError: return False",
    "decorator catches": "def catch(function):\n def call():\n  try: return function()\n"
    "  except ImportError: return False\n return call\n"
    "@catch\ndef load():\n import MODULE\n return True\ndef probe(_): return load()",
}


@needs_runtime
@pytest.mark.usefixtures("isolate_packages")
@pytest.mark.parametrize("name", OPTIONAL_IMPORTS)
def test_optional_import_of_a_client_module_is_refused_until_it_is_accepted(
    series: xr.DataArray, tmp_path: Path, name: str
) -> None:
    source = OPTIONAL_IMPORTS[name].replace("MODULE", "google_crc32c")
    probe = import_source(tmp_path, "optionlib", source).probe
    assert probe(None)
    with pytest.raises(hashfold.UnsupportedOperationError, match=r"_modules\('google_crc32c'\)"):
        apply_to_series(probe, series)
    hashfold.accept_missing_modules("google_crc32c")
    assert apply_to_series(probe, series) == 0


@needs_runtime
@pytest.mark.usefixtures("isolate_packages")
@pytest.mark.parametrize("name", OPTIONAL_IMPORTS)
def test_unmounted_module_enters_no_hash(
    cluster: hashfold.Client, series: xr.DataArray, tmp_path: Path, name: str
) -> None:
    def list_computations() -> list[str]:
        sys.modules.pop("optionlib", None)
        source = OPTIONAL_IMPORTS[name].replace("MODULE", "fastlib")
        assert apply_to_series(import_source(tmp_path, "optionlib", source).probe, series) == 0
        assert cluster.last_job is not None
        return sorted(item.computation for item in cluster.last_job.get_results().values())

    expected = list_computations()
    (directory := tmp_path / "installed").mkdir()
    (directory / "fastlib.py").touch()
    sys.path.append(str(directory))
    hashfold.accept_missing_modules("fastlib")
    try:
        assert list_computations() == expected
    finally:
        sys.modules.pop("fastlib", None)


@needs_runtime
@pytest.mark.usefixtures("isolate_packages")
@pytest.mark.parametrize(
    ("statement", "module_name"),
    [
        ("import google_crc32c", "google_crc32c"),
        ("import fcntl", "fcntl"),
        ("from numba import stencil", "numba.stencil"),
    ],
)
def test_optional_import_of_a_package_covers_its_imports(
    series: xr.DataArray, tmp_path: Path, statement: str, module_name: str
) -> None:
    import_source(tmp_path, "middlelib", f"{statement}\nLIMIT = 1")
    source = OPTIONAL_IMPORTS["except ImportError"].replace("MODULE", "middlelib")
    probe = import_source(tmp_path, "optionlib", source).probe
    with pytest.raises(
        hashfold.UnsupportedOperationError, match=rf"'{module_name}' \(in middlelib"
    ):
        apply_to_series(probe, series)
    hashfold.accept_missing_modules(module_name)
    assert apply_to_series(probe, series) == 0


@needs_runtime
@pytest.mark.usefixtures("isolate_packages")
def test_optional_import_mounts_a_used_package(series: xr.DataArray, tmp_path: Path) -> None:
    import_source(tmp_path, "middlelib", "")
    source = OPTIONAL_IMPORTS["computed name"].replace("MODULE", "middlelib")
    assert apply_to_series(import_source(tmp_path, "optionlib", source).probe, series) == 1


@needs_runtime
@pytest.mark.usefixtures("isolate_packages")
def test_import_that_cannot_change_a_result_is_not_refused(
    series: xr.DataArray, tmp_path: Path
) -> None:
    source = OPTIONAL_IMPORTS["suppress"].replace("MODULE", "google_crc32c")
    source += "\ndef scale(values):\n if values is None: import google_crc32c\n return 2"
    assert apply_to_series(import_source(tmp_path, "optionlib", source).scale, series) == 2


@needs_runtime
@pytest.mark.usefixtures("isolate_packages")
def test_probe_in_a_captured_function_is_refused(series: xr.DataArray) -> None:
    with pytest.raises(hashfold.UnsupportedOperationError, match="'google_crc32c'"):
        apply_to_series(lambda _: bool(importlib.util.find_spec("google_crc32c")), series)


@needs_runtime
@pytest.mark.usefixtures("isolate_packages")
def test_unforeseen_optional_import_fails_the_step(series: xr.DataArray, tmp_path: Path) -> None:
    source = OPTIONAL_IMPORTS["computed name"].replace("'MODULE'", "'google_crc32' + 'c'")
    probe = import_source(tmp_path, "optionlib", source).probe
    with pytest.raises(hashfold.StepFailedError, match=r"_modules\('google_crc32c'\)"):
        apply_to_series(probe, series)
    hashfold.accept_missing_modules("google_crc32c")
    assert apply_to_series(probe, series) == 0


@needs_runtime
def test_runtime_has_its_listed_modules(series: xr.DataArray) -> None:
    names = sorted(runtime.TOP_LEVEL_MODULES)
    assert apply_to_series(lambda _: all(map(importlib.util.find_spec, names)), series) == 1


@needs_runtime
def test_gufunc_gets_a_scalar_argument_in_its_declared_form(series: xr.DataArray) -> None:
    @numba.guvectorize(  # type: ignore[no-untyped-call, untyped-decorator]
        ["void(float64[:], float64, float64[:], float64[:])"], "(),(),(n)->()"
    )
    def scale_sum(offset: Any, factor: Any, values: Any, result: Any) -> None:
        result[0] = offset[0] + factor * values.sum()

    assert apply_to_series(lambda x: scale_sum(1.0, 2.0, np.ones(3)), series) == 7


INSTALLED_MODULE = """
import sys, numpy as np
def sum_squares(values): return np.inner(order := np.argsort(values), order)
def wrap_product(values): return (np.full(1, 70000, np.int32) * np.int32(70000))[0]
def wrap_size(values): return (np.zeros(1, np.uintp) - 1)[0]
def get_maximum(values): return sys.maxsize
"""


@needs_runtime
@pytest.mark.usefixtures("isolate_packages")
@pytest.mark.parametrize("name", ["sum_squares", "wrap_product", "wrap_size", "get_maximum"])
def test_installed_package_has_the_integer_types_of_the_client(
    series: xr.DataArray, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, name: str
) -> None:
    (metadata := tmp_path / "site-packages/indexlib-1.dist-info").mkdir(parents=True)
    (metadata / "METADATA").write_text("Name: indexlib\nVersion: 1\n")
    (metadata / "RECORD").write_text("indexlib.py,,\n")
    (metadata.parent / "indexlib.py").write_text(INSTALLED_MODULE)
    sys.path.append(str(metadata.parent))
    monkeypatch.setattr(packages, "list_distributions", lambda: {"indexlib": ["indexlib"]})
    hashfold.use_packages("indexlib")
    function = getattr(importlib.import_module("indexlib"), name)
    assert apply_to_series(function, series) == float(function(series.to_numpy()))


GUARDED_STATEMENT = """
import importlib.metadata, pandas as pd, xarray as xr
def probe(_):
    try:
        {}
    except ImportError:
        return False
    return True
"""


@needs_runtime
@pytest.mark.usefixtures("isolate_packages")
@pytest.mark.parametrize(
    ("statement", "module_name"),
    [
        ("xr.DataArray([1.0]).ffill('dim_0')", "bottleneck"),
        ("xr.DataArray([1.0]).rank('dim_0')", "bottleneck"),
        ("pd.DataFrame({'a': [1]}).to_parquet()", "pyarrow"),
        ("importlib.metadata.version('google-crc32c')", "google_crc32c"),
        ("import namespacelib.kernels", "namespacelib"),
        ("import ssl", "ssl"),
    ],
)
def test_caught_import_error_needs_the_acceptance_of_its_module(
    series: xr.DataArray, tmp_path: Path, statement: str, module_name: str
) -> None:
    (tmp_path / "namespacelib").mkdir()
    (tmp_path / "namespacelib/kernels.py").touch()
    probe = import_source(tmp_path, "optionlib", GUARDED_STATEMENT.format(statement)).probe
    with pytest.raises(hashfold.HashfoldError, match=rf"_modules\('{module_name}'\)"):
        apply_to_series(probe, series)
    hashfold.accept_missing_modules(module_name)
    assert apply_to_series(probe, series) == 0


def list_open_bug_cases(control: Any, *triggers: Any, reason: str) -> list[Any]:
    """The parameter `control` must pass, and each of `triggers` must fail an assertion."""
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return [control, *(pytest.param(trigger, marks=mark) for trigger in triggers)]


@needs_runtime
@pytest.mark.parametrize(
    "default", list_open_bug_cases(0, 0.5, reason="the interpreter does not unify to float64")
)
def test_numba_variable_has_the_unified_type_of_its_assignments(
    series: xr.DataArray, default: float
) -> None:
    @numba.njit
    def compute_remainder(values: Any) -> Any:
        number = 2**53 + 1 if values.size else default
        return number % 2

    assert apply_to_series(compute_remainder, series) == compute_remainder(series.to_numpy())


MEMBER_PROBES = {
    "present member": GUARDED_STATEMENT.format("from os import getcwd"),
    "guarded import": GUARDED_STATEMENT.format("from os import fork"),
    "hasattr": "import os\ndef probe(_): return hasattr(os, 'fork')",
}


@needs_runtime
@pytest.mark.usefixtures("isolate_packages")
@pytest.mark.parametrize(
    "name", list_open_bug_cases(*MEMBER_PROBES, reason="only whole modules are checked")
)
def test_probe_of_a_standard_library_member_has_the_result_of_the_client(
    series: xr.DataArray, tmp_path: Path, name: str
) -> None:
    probe = import_source(tmp_path, "optionlib", MEMBER_PROBES[name]).probe
    assert apply_to_series(probe, series) == probe(None)


@needs_runtime
@pytest.mark.parametrize("code", list_open_bug_cases("q", *"lLnP", reason="the runtime is 32-bit"))
def test_native_struct_format_has_the_size_of_the_client(series: xr.DataArray, code: str) -> None:
    assert apply_to_series(lambda _: struct.calcsize(code), series) == struct.calcsize(code)


@needs_runtime
@pytest.mark.parametrize("code", list_open_bug_cases("q", *"lL", reason="the runtime is 32-bit"))
def test_array_type_code_has_the_size_of_the_client(series: xr.DataArray, code: str) -> None:
    expected = array.array(code).itemsize
    assert apply_to_series(lambda _: array.array(code).itemsize, series) == expected


@needs_runtime
@pytest.mark.parametrize(
    "needs_cast", list_open_bug_cases(True, False, reason="int32_results.py lacks this result")
)
def test_unlisted_int32_result_wraps_as_on_the_client(
    series: xr.DataArray, needs_cast: bool
) -> None:
    def scale_indexes(values: Any) -> Any:
        indexes = pd.arrays.SparseArray(values).sp_index.indices
        return scale_maximum(indexes.astype(np.int32) if needs_cast else indexes)

    assert apply_to_series(scale_indexes, series) == scale_indexes(series.to_numpy())


@needs_runtime
@pytest.mark.parametrize(
    "uses_alias", list_open_bug_cases(False, True, reason="calls are matched by name")
)
def test_alias_of_an_accumulating_function_widens_held_indexes(
    series: xr.DataArray, uses_alias: bool
) -> None:
    def sum_squares(indexes: Any) -> Any:
        alias = np.inner
        return alias(indexes, indexes) if uses_alias else np.inner(indexes, indexes)

    function = functools.partial(apply_to_held_indexes, function=sum_squares)
    assert apply_to_series(function, series) == function(series.to_numpy())
