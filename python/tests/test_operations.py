"""Each supported xarray operation stays lazy and agrees with xarray; the others are refused."""

import math
from collections.abc import Callable
from typing import Any

import hashfold
import numpy as np
import pytest
import scipy.sparse
import xarray as xr
from hashfold.arrays.expressions import blocks, rechunking
from support import assert_agreement, create_dataset, parse_lines, write_and_open

pytestmark = [
    pytest.mark.usefixtures("cluster"),
    pytest.mark.filterwarnings("ignore::RuntimeWarning"),
]

Datasets = tuple[xr.Dataset, xr.Dataset]


@pytest.fixture(scope="module")
def datasets(tmp_path_factory: pytest.TempPathFactory) -> Datasets:
    """Three files whose chunks divide none of the axes."""
    directory, eager = tmp_path_factory.mktemp("operations"), create_dataset(500)
    for index, days in enumerate([slice(0, 100), slice(100, 366), slice(366, None)]):
        encoding = {"tas": {"zlib": True, "shuffle": True, "chunksizes": (7, 4, 11)}}
        eager.isel(time=days).to_netcdf(directory / f"{index}.nc", encoding=encoding)
    return hashfold.open_dataset(directory / "*.nc", chunks={"time": 90, "lon": 11}), eager


def compute_weights(data: xr.Dataset) -> Any:
    return np.cos(np.deg2rad(data.lat))


def compute_anomaly(data: xr.Dataset) -> Any:
    climatology = data.tas.sel(time="2000").groupby("time.month").mean()
    return data.tas.groupby("time.month") - climatology


def stack_members(data: xr.Dataset) -> Any:
    return xr.concat([data.tas, data.tas * 1.01, data.tas.shift(time=1)], "member")


POINTS = xr.DataArray([3, 1, 5, 1], dims="point")
DENSE_WEIGHTS = xr.DataArray(
    np.random.default_rng(2).random((6, 20, 4)), dims=("lat", "lon", "box")
)
EXACT_OPERATIONS: dict[str, Callable[[Any], Any]] = {
    "identity": lambda data: data.tas,
    "label selection": lambda data: data.tas.sel(time=slice("2000-03", "2001-02"), lat=80),
    "strided selection": lambda data: data.tas.isel(time=slice(400, 3, -13), lon=slice(1, None, 3)),
    "outer selection": lambda data: data.tas.isel(time=[499, 0, 250, 0], lon=[19, 2]),
    "pointwise selection": lambda data: data.tas.isel(lat=POINTS, lon=POINTS * 3),
    "mask selection": lambda data: data.tas.sel(time=data.time.dt.season == "JJA"),
    "empty selection": lambda data: data.tas.isel(time=slice(0, 0)),
    "transpose": lambda data: data.tas.transpose("lon", "time", "lat"),
    "stack": lambda data: data.tas.stack(cell=("lat", "lon")),
    "unstack": lambda data: data.tas.stack(cell=("time", "lon"))[:, 3:].unstack(),
    "roll": lambda data: data.tas.roll(lon=7),
    "pad": lambda data: data.tas.pad(lon=2, mode="wrap").pad(lat=(1, 0)),
    "difference": lambda data: data.tas.diff("time"),
    "arithmetic": lambda data: abs(-((data.tas - 273.15) * 1.8 + 32) / data.tas) ** 2,
    "division with remainder": lambda data: (data.tas - 288) // 3 + (data.tas - 288) % -3,
    "coordinate arithmetic": lambda data: data.tas * data.lat + data.time.dt.day,
    "comparisons": lambda data: ((data.tas > 290) & ~(data.tas >= 300)) | (data.tas == data.tas[0]),
    "where": lambda data: data.tas.where(data.tas > 285).where(data.lat > 0, -1),
    "membership": lambda data: data.tas.round().isin([*range(226, 289), np.nan]),
    "empty membership": lambda data: data.tas.isin([]),
    "constants": lambda data: xr.ones_like(data.tas) + xr.full_like(data.tas, 2.7, "i1"),
    "top-level where": lambda data: xr.where(data.tas.isnull(), 0, 1),
    "rounding": lambda data: data.tas.fillna(0).clip(280, 300).round(1).astype(np.int16),
    "count": lambda data: data.tas.count("time"),
    "threshold count": lambda data: (data.tas > 300).resample(time="YS").sum(),
    "minimum": lambda data: data.tas.min(("time", "lon")),
    "maximum": lambda data: data.tas.max("lat"),
    "maximum with NaN": lambda data: data.tas.max("lat", skipna=False),
    "any and all": lambda data: (data.tas > 320).any("time") ^ (data.tas > 260).all("time"),
}
ROUNDED_OPERATIONS: dict[str, Callable[[Any], Any]] = {
    "logarithms": lambda data: np.log1p(data.tas) + 3 * np.log2(data.tas) + 5 * np.cbrt(data.tas),
    "exponentials": lambda data: np.expm1(data.tas / 99) + 3 * np.exp2(data.tas / 99),
    "hyperbolic functions": lambda data: np.sinh(data.tas / 999) + 3 * np.cosh(data.tas / 999),
    "functions": lambda data: np.log(data.tas) + np.sqrt(data.tas) * np.exp(np.sin(data.tas)),
    "sum": lambda data: data.tas.sum("time"),
    "sum with a minimum count": lambda data: data.tas.sum("lat", min_count=5),
    "sum with NaN": lambda data: data.tas.sum("lat", skipna=False),
    "empty sum": lambda data: data.tas.isel(time=slice(0, 0)).sum("time"),
    "mean": lambda data: data.tas.mean(),
    "dataset mean": lambda data: data.mean("lon").tas,
    "standard deviation": lambda data: data.tas.std("time", ddof=1),
    "variance": lambda data: data.tas.var(("lat", "lon")),
    "weighted mean": lambda data: data.tas.weighted(compute_weights(data)).mean(("lat", "lon")),
    "weighted deviation": lambda data: data.tas.weighted(compute_weights(data)).std("lat"),
    "climatology": lambda data: data.tas.groupby("time.month").mean(),
    "seasonal maximum": lambda data: data.tas.groupby("time.season").max(),
    "anomaly": compute_anomaly,
    "anomaly series": lambda data: (
        compute_anomaly(data).weighted(compute_weights(data)).mean(("lat", "lon"))
    ),
    "resample": lambda data: data.tas.resample(time="5D").mean(),
    "coarsen": lambda data: data.tas.coarsen(time=7, lon=3, boundary="pad").mean(),
    "rolling mean": lambda data: data.tas.rolling(time=31, center=True, min_periods=20).mean(),
    "rolling maximum": lambda data: data.tas.rolling(lat=2, lon=3).max(),
    "ensemble mean": lambda data: stack_members(data).mean("member"),
    "ensemble deviation": lambda data: stack_members(data).std("member"),
    "quantiles": lambda data: data.tas.quantile([0, 0.05, 0.5, 1], "time"),
    "quantile with NaN": lambda data: data.tas.quantile(0.3, "lat", skipna=False),
    "monthly quantile": lambda data: data.tas.groupby("time.month").quantile(0.9),
    "median": lambda data: data.tas.median(("lat", "lon")),
    "dense regridding": lambda data: xr.dot(data.tas.fillna(0), DENSE_WEIGHTS),
    "correlation": lambda data: xr.corr(
        data.tas.astype("f8"), data.tas.shift(time=1).astype("f8"), "time"
    ),
    "polyfit": lambda data: data.tas.fillna(288).polyfit("lon", 1).polyfit_coefficients,
    "cubic fit in time": lambda data: data.tas.polyfit("time", 3, full=True).polyfit_residuals,
    "weighted fit": lambda data: (
        data.tas.polyfit("lon", 1, w=data.lon.values + 1).polyfit_coefficients
    ),
    "interpolation in time": lambda data: data.tas.interp(time=["2000-04-09T18", "2003-01-01"]),
    "interpolation to points": lambda data: data.tas.interp(lat=POINTS * 7.5, lon=POINTS * 70),
    "extrapolation": lambda data: data.tas.interp(
        lat=[-90, 85], kwargs={"fill_value": "extrapolate"}
    ),
    "derivative in time": lambda data: data.tas.differentiate("time", datetime_unit="D"),
    "cumulative": lambda data: data.tas.cumulative("lon").sum(),
}
REFUSED_OPERATIONS: dict[str, Callable[[Any], Any]] = {
    "eigenvalues": lambda array: np.linalg.eigvals(array.data),
    "conversion": np.asarray,
    "unknown ufunc": np.spacing,
    "quantile method": lambda array: array.quantile(0.5, method="nearest"),
    "complex numbers": lambda array: np.sqrt(array * 1j),
}


@pytest.mark.parametrize("name", EXACT_OPERATIONS)
def test_exact_operation_gives_xarrays_values(datasets: Datasets, name: str) -> None:
    result, expected = map(EXACT_OPERATIONS[name], datasets)
    assert result.chunks is not None
    assert result.dtype == expected.dtype
    xr.testing.assert_identical(result.compute(), expected)


@pytest.mark.parametrize("name", ROUNDED_OPERATIONS)
def test_rounded_operation_agrees_with_xarray(datasets: Datasets, name: str) -> None:
    assert_agreement(ROUNDED_OPERATIONS[name], *datasets, absolute_tolerance=2e-4)


@pytest.mark.parametrize("name", REFUSED_OPERATIONS)
def test_other_operation_is_refused(datasets: Datasets, name: str) -> None:
    with pytest.raises(hashfold.UnsupportedOperationError):
        REFUSED_OPERATIONS[name](datasets[0].tas)


def test_building_an_expression_runs_no_job(cluster: hashfold.Client, datasets: Datasets) -> None:
    previous_job = cluster.last_job
    for operation in (EXACT_OPERATIONS | ROUNDED_OPERATIONS).values():
        assert "LazyArray" in repr(operation(datasets[0]))
    assert cluster.last_job is previous_job


def test_explicit_conversions_compute(datasets: Datasets, tmp_path: Any) -> None:
    result, expected = (data.tas.max("time") for data in datasets)
    np.testing.assert_array_equal(result.values, expected.values)
    np.testing.assert_array_equal(result.to_numpy(), expected.values)
    assert float(result.max()) == float(expected.max())
    result.to_netcdf(tmp_path / "result.nc")
    xr.testing.assert_equal(xr.load_dataarray(tmp_path / "result.nc"), expected)


def test_oversized_blocks_are_split(datasets: Datasets, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(blocks, "MAX_BLOCK_ELEMENTS", 300)
    monkeypatch.setattr(blocks, "MAX_BLOCK_RESULTS", 16)
    assert max(datasets[0].tas.mean("time").chunksizes["lat"]) == 1
    assert_agreement(lambda data: data.tas.mean("time"), *datasets)


def test_quantiles_rechunk_in_stages(datasets: Datasets, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(rechunking, "LINE_BLOCK_ELEMENTS", 4000)
    monkeypatch.setattr(rechunking, "RECHUNK_FAN_IN", 2)
    assert max(datasets[0].tas.quantile(0.5, "time").chunksizes["lon"]) <= 4000 // 500
    assert_agreement(lambda data: data.tas.quantile([0.1, 0.5], "time"), *datasets)


def count_decoding_steps(array: xr.DataArray) -> int:
    return sum("(tas in" in name for name in parse_lines(hashfold.build_graph(array)))


@pytest.mark.parametrize("name", ["median", "cumsum"])
def test_operand_that_is_cut_in_space_does_not_cut_the_files(
    datasets: Datasets, monkeypatch: pytest.MonkeyPatch, name: str
) -> None:
    def compare_values(data: Any) -> Any:
        return (data.tas - getattr(data.tas.astype("f8"), name)("time")).max("lon")

    monkeypatch.setattr(rechunking, "LINE_BLOCK_ELEMENTS", 4000)
    monkeypatch.setattr(rechunking, "RECHUNK_FAN_IN", 2)
    assert count_decoding_steps(compare_values(datasets[0])) == 2 * count_decoding_steps(
        datasets[0].tas
    )
    assert_agreement(compare_values, *datasets)


@pytest.mark.parametrize("chunks", [{"time": -1}, {"time": -1, "lat": 1}])
def test_merging_an_axis_decodes_each_block_once(
    datasets: Datasets, monkeypatch: pytest.MonkeyPatch, chunks: dict[str, int]
) -> None:
    monkeypatch.setattr(rechunking, "LINE_BLOCK_ELEMENTS", 4000)
    lazy, eager = (data.tas for data in datasets)
    result = lazy.chunk(chunks).median("time")
    assert count_decoding_steps(result) == count_decoding_steps(lazy)
    xr.testing.assert_allclose(result.compute(), eager.median("time"))


def test_rolling_statistics_of_large_blocks_are_staged(
    datasets: Datasets, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(rechunking, "LINE_BLOCK_ELEMENTS", 1000)
    assert max(datasets[0].tas.rolling(time=40).mean().chunksizes["lon"]) < 11
    assert_agreement(lambda data: data.tas.rolling(time=40, min_periods=9).mean(), *datasets)


def test_rolling_price_does_not_grow_with_the_window(
    cluster: hashfold.Client, tmp_path: Any
) -> None:
    create_dataset(4000, (10, 20)).to_netcdf(tmp_path / "data.nc")
    tas = hashfold.open_dataset(tmp_path / "data.nc").tas
    for name in ("mean", "max"):
        short, long = (
            cluster.run_graph(hashfold.build_graph(getattr(tas.rolling(time=n), name)()))
            .get_status()
            .price
            for n in (5, 365)
        )
        assert long < 1.5 * short


def test_rolling_and_cumulative_sums_are_exact(tmp_path: Any) -> None:
    generator = np.random.default_rng(4)
    values = generator.normal(size=300) * 10.0 ** generator.integers(-200, 200, 300)
    array = write_and_open(tmp_path / "data.nc", values, chunks={"x0": 50})
    expected = [math.fsum(values[max(0, stop - 7) : stop]) for stop in range(1, 301)]
    assert array.rolling(x0=7, min_periods=1).sum().values.tolist() == expected
    assert array.cumsum().values.tolist() == [math.fsum(values[:stop]) for stop in range(1, 301)]


def test_assigning_a_scalar_changes_only_that_array(datasets: Datasets) -> None:
    lazy, eager = (data.tas.copy() for data in datasets)
    for array in (lazy, eager):
        array[{"time": [0, 200], "lon": slice(3, 5)}] = -1
    xr.testing.assert_identical(lazy.compute(), eager)
    assert float(datasets[0].tas.min()) > 0


def test_labels_of_extrema_may_be_times(datasets: Datasets) -> None:
    xr.testing.assert_identical(*(data.tas.idxmax("time") for data in datasets))
    with pytest.raises(hashfold.StepFailedError, match="missing value"):
        datasets[0].tas.argmax("time").compute()


def test_trend_agrees_with_polyfit(datasets: Datasets) -> None:
    lazy, eager = datasets
    trend = hashfold.fit_trend(lazy.tas, "time").compute()
    expected = eager.tas.assign_coords(time=np.arange(500)).polyfit("time", 1).polyfit_coefficients
    np.testing.assert_allclose(trend.slope, expected.sel(degree=1), rtol=1e-8)
    np.testing.assert_allclose(trend.intercept, expected.sel(degree=0), rtol=1e-10)


@pytest.mark.parametrize("skipna", [False, True])
def test_regridding_is_a_sparse_product(datasets: Datasets, skipna: bool) -> None:
    lazy, eager = datasets
    generator = np.random.default_rng(3)
    dense = generator.random((12, 120)) * (generator.random((12, 120)) < 0.04)
    dense[5] = 0
    weights, target = scipy.sparse.csr_array(dense), {"y": range(3), "x": range(4)}
    result = hashfold.regrid_array(lazy.tas, weights, ("lat", "lon"), target, skipna=skipna)

    fields = eager.tas.values.reshape(500, -1).T.astype(np.float64)
    expected = weights @ (np.nan_to_num(fields) if skipna else fields)
    if skipna:
        expected *= dense.sum(axis=1, keepdims=True) / (weights @ ~np.isnan(fields))
    expected[dense.sum(axis=1) == 0] = np.nan
    assert result.dims == ("time", "y", "x")
    np.testing.assert_allclose(result.values, expected.T.reshape(500, 3, 4), rtol=1e-12)
