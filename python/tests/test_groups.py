"""Grouped reductions give xarray's and flox's results, at the cost of one pass."""

import random
from pathlib import Path
from typing import Any

import dask.array
import flox.xarray
import hashfold
import numpy as np
import pytest
import scipy.sparse
import xarray as xr
from hashfold.arrays.array import LazyArray, convert_to_lazy
from hashfold.arrays.expressions import batching, grouping
from support import PLAIN_OPTIONS, count_executions, create_dataset
from test_differential import OPERATIONS, SEEDS, apply_reduction, assert_close, write_files
from xarray.groupers import BinGrouper, SeasonGrouper, UniqueGrouper

pytestmark = [pytest.mark.usefixtures("cluster"), pytest.mark.filterwarnings("ignore")]


def reduce_random_groups(array: Any, generator: random.Random) -> Any:
    def draw_labels(name: str) -> xr.DataArray:
        dims = generator.sample(array.dims, generator.randint(1, array.ndim))
        shape = [array.sizes[dim] for dim in dims]
        values = np.random.default_rng(generator.randrange(99)).integers(0, 9, shape) * 1.0
        values = np.sort(values, None).reshape(shape) if generator.random() < 0.4 else values
        values[values == generator.randrange(18)] = np.nan
        return xr.DataArray(values, dims=dims, name=name)

    # NumPy's quantile of integers overflows between distant neighbors.
    is_quantile = generator.random() < 0.1
    array = array.astype("f8") if is_quantile else array
    array = array.assign_coords(first=draw_labels("first"), second=draw_labels("second"))
    item = xr.Dataset({"field": array, "crs": 4, "row": array.isel(time=0, drop=True)})
    item = generator.choice([array, item])
    choices: list[Any] = [
        lambda: item.groupby("first"),
        lambda: item.groupby("first"),
        lambda: item.groupby(["first", "second"]),
        lambda: item.groupby_bins("first", [-2, -1, 1, 2.5, 6]),
        lambda: item.isel(time=item.time.dt.day % 7 > 2).resample(time="2D"),
        lambda: item.groupby(time=SeasonGrouper(["DJF", "NDJ"])),
    ]
    groups = generator.choice(choices)()
    dim = generator.choice([None, None, ...])
    if is_quantile:
        return groups.quantile([0.5, 1], dim)
    return apply_reduction(groups, generator, dim)


@pytest.mark.parametrize("seed", SEEDS[: len(SEEDS) // 3])
def test_random_groups_agree_with_xarray(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    monkeypatch.setattr(grouping, "MAX_TILE_RESULTS", [1, 50, 1 << 20][seed % 3])
    monkeypatch.setattr("hashfold.arrays.planning.planner.MERGE_FAN_IN", 2 + seed % 5)
    eager = write_files(tmp_path, seed)
    lazy = hashfold.open_dataset(tmp_path / "*").field
    lazy = lazy.chunk({dim: 3 + seed % 7 for dim in lazy.dims}) if seed % 2 else lazy
    if eager.dtype.kind == "f":
        # NumPy's quantile is NaN next to an infinity.
        eager, lazy = (item.clip(-1e3, 1e3) for item in (eager, lazy))
    for operation_seed in range(3 * seed, 3 * seed + 3):
        try:
            with xr.set_options(**PLAIN_OPTIONS):
                expected = reduce_random_groups(eager, random.Random(operation_seed))
        except (LookupError, TypeError, ValueError):
            continue
        actual = reduce_random_groups(lazy, random.Random(operation_seed)).compute()
        assert type(actual) is type(expected)
        names = list(expected) if isinstance(expected, xr.Dataset) else [...]
        for name in names:
            item = expected[name].astype("f8") if expected[name].dtype == object else expected[name]
            if actual[name].dtype == object:
                actual[name] = actual[name].astype("f8")
            assert_close(actual[name], item, eager)


@pytest.mark.parametrize("seed", SEEDS[: len(SEEDS) // 5])
def test_random_functions_of_groups_agree_with_xarray(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    """The groups of one size are computed together."""
    monkeypatch.setattr(batching, "MIN_PART_COUNT", 2)
    eager = write_files(tmp_path, seed)
    lazy = hashfold.open_dataset(tmp_path / "*").field
    eager, lazy = (item.astype("f8").clip(-1e3, 1e3) for item in (eager, lazy))
    positions, generator = np.arange(eager.sizes["time"]), random.Random(seed)
    labels = xr.DataArray(positions // 3 if seed % 2 else positions % 5, dims="time", name="label")
    for operation in generator.sample(OPERATIONS, 4):

        def apply_operation(group: Any, operation: Any = operation) -> Any:
            return operation(group - group.time.dt.day.max(), random.Random(seed))

        try:
            with xr.set_options(**PLAIN_OPTIONS):
                expected = eager.groupby(labels).map(apply_operation)
        except (ArithmeticError, AttributeError, LookupError, TypeError, ValueError):
            continue
        expected = expected.astype("f8") if expected.dtype.kind == "O" else expected
        assert_close(lazy.groupby(labels).map(apply_operation).compute(), expected, eager + 30)


@pytest.fixture
def arrays(tmp_path: Path) -> tuple[xr.DataArray, xr.DataArray]:
    eager = create_dataset(70).tas.astype("f8")
    eager.to_netcdf(tmp_path / "tas.nc", encoding={"tas": {"zlib": True}})
    return hashfold.open_dataset(tmp_path / "tas.nc").tas.chunk(time=30, lat=4), eager


def assert_equal_results(operation: Any, arrays: tuple[Any, Any]) -> None:
    actual, expected = map(operation, arrays)
    assert isinstance(actual.data, LazyArray) and actual.dtype == expected.dtype
    xr.testing.assert_allclose(actual.compute(), expected, rtol=1e-9)


@pytest.mark.parametrize("func", ["count", "sum", "mean", "max", "std", "any"])
def test_flox_and_lazy_labels_agree_with_flox(arrays: Any, func: str) -> None:
    regions = xr.DataArray(np.arange(120).reshape(6, 20) % 7, dims=("lat", "lon"), name="region")
    edges, reduce = np.array([200, 240, 280, 285, 300]), flox.xarray.xarray_reduce
    fill_value = False if func == "any" else -1
    operations = [
        lambda x: reduce(x, regions, func=func),
        lambda x: reduce(x, regions, "time.month", func=func, skipna=False),
        lambda x: reduce(x, regions, func=func, expected_groups=[9, 3, 1], fill_value=fill_value),
        lambda x: reduce(x, regions, func=func, expected_groups=[8, 9], fill_value=fill_value),
        lambda x: reduce(x, regions, func=func, dim="lon", fill_value=fill_value),
        lambda x: reduce(
            x, x.rename("bin"), func=func, expected_groups=edges, isbin=True, fill_value=fill_value
        ),
    ]
    for operation in operations:
        is_logical = func == "any"
        assert_equal_results(operation, tuple(x > 290 if is_logical else x for x in arrays))


def test_groupby_accepts_lazy_labels(arrays: Any) -> None:
    def group_values(array: Any, labels: Any, grouper: Any) -> Any:
        return array.assign_coords(label=labels).groupby(label=grouper)

    edges = [270, 280, 290, 300]
    operations = [
        lambda x: group_values(x, x, BinGrouper(edges)).mean(),
        lambda x: group_values(x, x.round(), BinGrouper(edges, include_lowest=True)).var(),
        lambda x: group_values(x, x.round(), BinGrouper(edges, right=False)).max(),
        lambda x: group_values(x, x.round(), UniqueGrouper(labels=np.array([280, 291]))).mean(),
    ]
    for operation in operations:
        assert_equal_results(operation, arrays)


@pytest.mark.parametrize("density", [0.002, 0.1, 1])
def test_products_with_sparse_factors_agree_with_numpy(arrays: Any, density: float) -> None:
    matrix = scipy.sparse.random_array((30, 120), density=density, rng=0)
    weights = xr.DataArray(matrix.toarray().reshape(30, 6, 20), dims=("region", "lat", "lon"))
    masks = xr.DataArray(np.arange(20), dims="lon") % 5 == xr.DataArray(np.arange(5), dims="band")

    def add_outliers(array: Any) -> Any:
        return array.fillna(0).where((array < 315) | array.isnull(), np.inf)

    with xr.set_options(**PLAIN_OPTIONS):
        assert_equal_results(lambda x: x.weighted(weights).mean(("lat", "lon")), arrays)
        assert_equal_results(lambda x: xr.dot(weights, add_outliers(x)), arrays)
        assert_equal_results(lambda x: xr.dot(add_outliers(x), masks), arrays)
    lazy, eager = (item.data.reshape(70, 120) for item in arrays)
    actual: Any = np.tensordot(lazy, matrix, (1, 1))
    np.testing.assert_allclose(actual.compute(), (matrix @ eager.T).T)


def test_counting_functions_agree_with_numpy(arrays: Any) -> None:
    edges = [260, 280, 288, 289, 310]
    functions: list[Any] = [
        lambda x: np.digitize(x.round(), edges),
        lambda x: np.digitize(x.round(), edges[::-1], right=True),
        lambda x: np.searchsorted([*edges, np.nan], x.round(), "right"),
        lambda x: np.isin(x.round(), np.arange(200, 400, 2)),
        lambda x: np.interp(x, edges, [1, 5, 2, 2, 9], left=-1),
        lambda x: np.histogram(x.round(), edges)[0],
        lambda x: np.histogram(np.nan_to_num(x, nan=280), 7, weights=x > 0, density=False)[1],
        lambda x: np.histogram(x, 9, (270, 300), weights=np.nan_to_num(x), density=True)[0],
        lambda x: np.histogram2d(x[0].ravel(), x[1].ravel(), [edges, edges[1:]])[0],
        lambda x: np.bincount(np.digitize(x, edges).ravel(), minlength=9),
        lambda x: np.ravel_multi_index([np.digitize(x, edges), x > 288], (6, 2)),
    ]
    for function in functions:
        actual, expected = (function(item.data) for item in arrays)
        actual = convert_to_lazy(actual).compute()
        np.testing.assert_allclose(actual, expected, 1e-12, strict=True)


def test_xhistogram_agrees_with_its_result_for_numpy(arrays: Any) -> None:
    from xhistogram.xarray import histogram

    edges = np.array([260, 280, 288, 289, 300])
    operations: list[Any] = [
        lambda x: histogram(x.round(), bins=edges, dim=["time", "lon"]),
        lambda x: histogram(x, x.shift(lon=1).rename("next"), bins=edges, weights=x.lat**2),
        lambda x: histogram(x, bins=edges, dim=["lat", "lon"], density=True),
    ]
    for operation in operations:
        assert_equal_results(operation, arrays)


def test_sum_of_dataset_omits_time_bounds_and_text(tmp_path: Path) -> None:
    dataset = create_dataset(40, calendar="noleap")
    dataset["time_bnds"] = dataset.time.expand_dims(bnds=2, axis=1).variable
    dataset["rotated_pole"] = np.bytes_(b" ")
    dataset.to_netcdf(tmp_path / "tas.nc")
    lazy, dataset = hashfold.open_dataset(tmp_path / "tas.nc"), xr.load_dataset(tmp_path / "tas.nc")
    for name in ("sum", "std", "mean", "max"):
        actual, expected = (getattr(item.resample(time="MS"), name)() for item in (lazy, dataset))
        assert set(actual) == ({"tas"} if name in ("sum", "std") else set(expected))
        names = list(actual.keys() - {"rotated_pole"})
        xr.testing.assert_allclose(actual[names].compute(), expected[names])


def test_cost_does_not_follow_the_number_of_groups(
    cluster: hashfold.Client, tmp_path: Path
) -> None:
    dataset = create_dataset(30, (90, 180))
    dataset.to_netcdf(tmp_path / "tas.nc", encoding={"tas": {"zlib": True}})
    tas, prices = hashfold.open_dataset(tmp_path / "tas.nc").tas, []
    for length in (90 * 180, 5):
        regions = np.arange(90 * 180).reshape(90, 180) // length
        means = tas.assign_coords(region=(("lat", "lon"), regions)).groupby("region").mean()
        prices.append(cluster.run_graph(hashfold.build_graph(means)).get_status().price)
    assert prices[1] <= 3 * prices[0]
    assert count_executions(cluster, tas.groupby("time.day").median()) <= 4
    anomaly = tas.groupby(tas.time.dt.day % 14).map(lambda group: group - group.mean("time"))
    assert count_executions(cluster, anomaly) <= 6


def test_selected_groups_read_only_their_files(cluster: hashfold.Client, tmp_path: Path) -> None:
    for index, part in create_dataset(120).resample(time="MS"):
        part.to_netcdf(tmp_path / f"{index}.nc")
    tas = hashfold.open_dataset(tmp_path / "*.nc").tas
    # The step of that file, the selection, and the result's tree.
    assert count_executions(cluster, tas.resample(time="MS").mean().isel(time=2)) == 3


@pytest.mark.parametrize(("name", "expected"), [("all", [0, 1, np.nan]), ("any", [1, 1, np.nan])])
def test_booleans_reduce_by_lazy_labels(name: str, expected: list[float]) -> None:
    flags, labels = (
        xr.DataArray(convert_to_lazy(np.array(values)), dims="time", name="depth")
        for values in ([True, True, False], [0.5, 1.5, 0.5])
    )
    result = getattr(flags.groupby_bins(labels, [0, 1, 2, 3]), name)()
    np.testing.assert_array_equal(result.values, expected)


@pytest.mark.parametrize("name", ["sum", "count", "any", "all", "mean", "max", "std"])
def test_empty_groups_of_lazy_labels_agree_with_xarray(name: str) -> None:
    def reduce_groups(convert: Any) -> Any:
        values, labels = (
            xr.DataArray(convert(np.array(items)), dims="time", name="depth")
            for items in ([1, np.nan, 2], [0.5, 1.5, 0.5])
        )
        return getattr(values.groupby_bins(labels, [0, 1, 2, 3]), name)().values

    actual = reduce_groups(convert_to_lazy)
    with xr.set_options(**PLAIN_OPTIONS):
        np.testing.assert_array_equal(actual, reduce_groups(np.asarray).astype(float))


@pytest.mark.parametrize("name", ["first", "last"])
def test_first_and_last_of_lazy_labels_are_refused(name: str) -> None:
    labels = xr.DataArray(convert_to_lazy(np.array([0, 0, 1])), dims="time", name="region")
    with pytest.raises(hashfold.UnsupportedOperationError, match=f"{name} of the groups"):
        getattr(xr.DataArray([1.0, 2, 3], dims="time").groupby(labels), name)()


@pytest.mark.parametrize("name", ["sum", "count", "any", "all", "mean", "max", "std"])
@pytest.mark.parametrize("items", [[1, 0, 2], [1, np.nan, 2], [True, True, False]])
def test_distinct_lazy_labels_keep_the_dtypes_of_xarray(name: str, items: list[Any]) -> None:
    def reduce_groups(convert: Any) -> Any:
        values, labels = (
            xr.DataArray(convert(np.array(item)), dims="time", name="region")
            for item in (items, [3, 5, 3])
        )
        return getattr(values.groupby(labels), name)().values

    actual = reduce_groups(convert_to_lazy)
    with xr.set_options(**PLAIN_OPTIONS):
        np.testing.assert_array_equal(actual, reduce_groups(np.asarray), strict=True)


@pytest.mark.parametrize("names", [["x"], ["time"], ["region"], ["x", "time"]])
@pytest.mark.parametrize("is_dataset", [False, True])
def test_lazy_labels_keep_the_dimension_order_of_xarray(names: list[str], is_dataset: bool) -> None:
    def reduce_groups(convert: Any) -> Any:
        array = xr.DataArray(convert(np.arange(24.0).reshape(3, 4, 2)), dims=("time", "x", "y"))
        labels = {
            "time_label": ("time", convert(np.array([0, 1, 0]))),
            "x_label": ("x", convert(np.array([0, 1, 0, 1]))),
            "region_label": (("time", "x"), convert(np.arange(12).reshape(3, 4) % 2)),
        }
        array = array.assign_coords({f"{name}_label": labels[f"{name}_label"] for name in names})
        item = array.to_dataset(name="tas") if is_dataset else array
        result = item.groupby([f"{name}_label" for name in names]).sum()
        return result["tas"].variable if is_dataset else result.variable

    actual = reduce_groups(convert_to_lazy).compute()
    with xr.set_options(**PLAIN_OPTIONS):
        xr.testing.assert_equal(actual, reduce_groups(np.asarray))


@pytest.mark.parametrize("name", ["any", "count", "sum"])
def test_lazy_bins_have_the_dtype_of_dask_bins(name: str) -> None:
    """xarray cannot know that no bin is empty, so it leaves room for NaN."""

    def reduce_bins(convert: Any) -> Any:
        values, labels = (
            xr.DataArray(convert(np.array(items)), dims="time", name="depth")
            for items in ([1, 0, 2], [0.5, 1.5, 0.5])
        )
        return getattr(values.groupby_bins(labels, [0, 1, 2]), name)().values

    actual, expected = reduce_bins(convert_to_lazy), reduce_bins(dask.array.from_array)
    np.testing.assert_array_equal(actual, expected, strict=True)


@pytest.mark.parametrize(
    "method", ["all", "any", "count", "first", "max", "mean", "median", "quantile", "std", "sum"]
)
@pytest.mark.parametrize("labels", [[3, 2, 1], [0, 1]])
def test_given_label_may_lack_elements(method: str, labels: list[int]) -> None:
    values = np.array([[1.0, 2, 4, 0], [np.nan, 5, 6, 7]])
    eager = xr.Dataset({"tas": (("time", "cell"), values)}, {"region": ("cell", [1, 1, 3, 3])})
    lazy = eager.copy(data={"tas": convert_to_lazy(values)})
    grouper, arguments = UniqueGrouper(labels=np.array(labels)), [0.5] * (method == "quantile")
    expected = getattr(eager.tas.groupby(region=grouper), method)(*arguments)
    for item in (lazy, lazy.tas):
        actual = xr.merge([getattr(item.groupby(region=grouper), method)(*arguments)]).tas.compute()
        xr.testing.assert_allclose(actual.transpose(*expected.dims), expected)
        assert actual.dtype == expected.dtype
