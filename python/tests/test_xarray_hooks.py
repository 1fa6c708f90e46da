"""Lazy arrays stay lazy under any of xarray's options, and other arrays behave as without them."""

from pathlib import Path
from typing import Any

import dask.array
import hashfold
import numpy as np
import pytest
import xarray as xr
from hashfold.arrays.array import LazyArray
from support import PLAIN_OPTIONS, assert_agreement, create_dataset, write_and_open

pytestmark = [pytest.mark.usefixtures("cluster"), pytest.mark.filterwarnings("ignore:Consolidated")]


@pytest.fixture
def datasets(tmp_path: Path) -> tuple[xr.Dataset, xr.Dataset]:
    eager = create_dataset(40)
    eager = eager.assign(date=eager.time).assign_coords(band=("lat", list("aabbcc")))
    eager.to_netcdf(tmp_path / "data.nc")
    return hashfold.open_dataset(tmp_path / "data.nc"), eager


def test_other_arrays_keep_their_libraries(tmp_path: Path) -> None:
    with xr.set_options(**dict.fromkeys(PLAIN_OPTIONS, True)):
        options = dict(xr.get_options())
        computed = write_and_open(tmp_path / "data.nc", np.array([1, np.nan])).compute()
        assert dict(xr.get_options()) == options
    with xr.set_options(use_bottleneck=True, use_numbagg=False):
        assert computed.ffill("x0").values.tolist() == [1, 1]
    chunked = computed.chunk(1)
    assert isinstance(chunked.data, dask.array.Array)
    # Only flox can group by a Dask array.
    grouper = xr.groupers.UniqueGrouper(labels=np.array([1.0]))
    assert chunked.assign_coords(key=chunked).groupby(key=grouper).count().values == [1]


@pytest.mark.parametrize(
    "operation",
    [
        lambda data: data.groupby("band").mean().tas,
        lambda data: data.tas.resample(time="7D").quantile(0.5),
        lambda data: (
            data.tas.groupby("time.month") - data.tas.groupby("time.month").max().compute()
        ),
        lambda data: data.tas.groupby("band").fillna(data.tas.groupby("band").max().compute()),
        lambda data: data[["tas"]].rolling(time=3).mean().tas,
        lambda data: data.tas.weighted(data.lon).sum("lon"),
    ],
)
def test_operation_stays_lazy_with_every_library_on(datasets: Any, operation: Any) -> None:
    with xr.set_options(**dict.fromkeys(PLAIN_OPTIONS, True)):
        assert_agreement(operation, *datasets)


def test_chunk_keeps_lazy_arrays_and_leaves_the_others(datasets: Any, tmp_path: Path) -> None:
    lazy, eager = datasets
    for chunked in (
        lazy.chunk(time=15).tas,
        lazy.tas.chunk({"time": 15}),
        lazy.tas.variable.chunk(15),
    ):
        assert isinstance(chunked.data, LazyArray)
        assert chunked.chunksizes["time"] == (15, 15, 10)
    lazy.chunk(time=(15, 5, 20)).to_zarr(tmp_path / "result.zarr")
    written = xr.load_dataset(tmp_path / "result.zarr", engine="zarr")
    xr.testing.assert_equal(written, eager)
    assert written.tas.encoding["chunks"] == (20, 6, 20)
    with pytest.raises(hashfold.UnsupportedOperationError, match="dask"):
        lazy.chunk(time=15, chunked_array_type="dask")
    with pytest.raises(hashfold.UnsupportedOperationError, match="mixes lazy arrays with Dask"):
        xr.concat([eager.tas.chunk(), lazy.tas], "member")


@pytest.mark.parametrize("method", ["to_zarr", "to_netcdf"])
def test_failed_job_leaves_no_output(tmp_path: Path, method: str) -> None:
    array = write_and_open(tmp_path / "data.nc", np.array([1, 1 << 60])).astype(float)
    for item in (array, array.to_dataset()):
        with pytest.raises(hashfold.StepFailedError):
            getattr(item, method)(tmp_path / "result")
        assert not (tmp_path / "result").exists()


def test_conversions_to_pandas_compute(datasets: Any) -> None:
    result, expected = (data.tas.max("time") for data in datasets)
    for method in ("to_pandas", "to_series", "to_dataframe"):
        assert getattr(result, method)().equals(getattr(expected, method)())
