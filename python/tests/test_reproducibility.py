"""Results do not depend on chunking or cluster size, and appending recomputes little."""

import json
import math
from pathlib import Path
from typing import Any

import hashfold
import numpy as np
import pytest
import xarray as xr
from hashfold import _native
from hashfold.arrays.planning import kernels
from hashfold.arrays.planning.planner import MERGE_FAN_IN
from support import REPOSITORY, count_executions, create_dataset, write_and_open

pytestmark = pytest.mark.usefixtures("cluster")


def test_sum_is_the_same_for_any_chunking_and_cluster_size(tmp_path: Path) -> None:
    """https://github.com/pydata/xarray/issues/2902"""
    array = write_and_open(tmp_path / "data.nc", np.full((128,) * 3, 1.9))
    sums = [array.chunk(edge, chunked_array_type="hashfold").sum() for edge in (8, 32, 128)]
    assert [item.values.item() for item in sums] == [math.fsum([1.9] * 128**3)] * 3
    with hashfold.LocalCluster(node_count=1, slot_count=2):
        assert sums[1].values.item() == math.fsum([1.9] * 128**3)


def test_statistics_have_the_same_bytes_for_any_chunking(tmp_path: Path) -> None:
    dataset = create_dataset(200)
    dataset["tas"] = dataset.tas.astype(np.float64) / 3
    dataset.to_netcdf(tmp_path / "data.nc")
    results = set()
    for chunks in ({}, {"time": 1}, {"time": 33, "lat": 4}, {"lon": 3}, {"time": 7, "lon": 19}):
        tas = hashfold.open_dataset(tmp_path / "data.nc", chunks=chunks).tas
        statistics = {
            "mean": tas.mean("time"),
            "deviation": tas.std(),
            "weighted": tas.weighted(np.cos(np.deg2rad(tas.lat))).mean(("lat", "lon")),
            "slope": hashfold.fit_trend(tas, "time").slope,
        }
        results.add(
            tuple(item.values.tobytes() for item in xr.Dataset(statistics).compute().values())
        )
    assert len(results) == 1


def test_float32_mean_does_not_drift(tmp_path: Path) -> None:
    """https://github.com/pydata/xarray/issues/1346"""
    dataset = xr.Dataset({"ones": ("x", np.ones(1 << 25, np.float32))})
    dataset.to_netcdf(
        tmp_path / "ones.nc", encoding={"ones": {"zlib": True, "chunksizes": (1 << 20,)}}
    )
    ones = hashfold.open_dataset(tmp_path / "ones.nc").ones
    assert (float(ones.mean()), float(ones.std())) == (1, 0)


def test_non_finite_terms_give_numpys_sums(tmp_path: Path) -> None:
    values = np.array([[np.inf, np.inf, np.nan, 1e308], [1, -np.inf, 1, 1e308], [2, 3, 4, -1e308]])
    array = write_and_open(tmp_path / "data.nc", values, chunks={"x0": 1})
    np.testing.assert_array_equal(array.sum("x0").values, [np.inf, np.nan, 5, 1e308])
    np.testing.assert_array_equal(
        array.sum("x0", skipna=False).values, [np.inf, np.nan, np.nan, 1e308]
    )


def test_integers_that_would_be_rounded_are_errors(tmp_path: Path) -> None:
    array = write_and_open(tmp_path / "data.nc", np.array([1, (1 << 53) + 1]))
    with pytest.raises(hashfold.StepFailedError, match="too large"):
        array.compute()


def compute_audit(paths: Any) -> xr.DataArray:
    tas = hashfold.open_dataset(paths).tas
    climatology = tas.sel(time=slice("2000", "2002")).groupby("time.month").mean()
    anomaly = tas.groupby("time.month") - climatology
    series: xr.DataArray = anomaly.weighted(np.cos(np.deg2rad(tas.lat))).mean(("lat", "lon"))
    return series


def test_appending_a_day_to_ten_years_executes_few_steps(
    cluster: hashfold.Client, tmp_path: Path
) -> None:
    dataset = create_dataset(3654)
    # Files of a month each, then of a day each, as an archive has them.
    stops = [*range(30, 3600, 30), *range(3600, 3655)]
    paths = [tmp_path / f"{stop}.nc" for stop in stops]
    for path, start, stop in zip(paths, [0, *stops], stops, strict=False):
        dataset.isel(time=slice(start, stop)).to_netcdf(path)
    level_count = math.ceil(math.log(len(paths), MERGE_FAN_IN))

    def compute_mean(files: list[Path]) -> Any:
        return hashfold.open_dataset(files).tas.mean("time")

    assert count_executions(cluster, compute_mean(paths[:-1])) > len(paths)
    # The day's step, one merge on each level, and the steps that gather and describe the output.
    assert count_executions(cluster, compute_mean(paths)) == 3 + level_count
    assert count_executions(cluster, compute_audit(paths[:-1])) > len(paths)
    # The day's step, the one that divides and gathers the last days, and the description.
    assert count_executions(cluster, compute_audit(paths)) == 3
    assert count_executions(cluster, compute_audit(paths)) == 0


def test_a_selection_reads_only_its_byte_ranges(tmp_path: Path) -> None:
    encoding = {"tas": {"zlib": True, "chunksizes": (1, 64, 128)}}
    create_dataset(100, (64, 128)).to_netcdf(tmp_path / "data.nc", encoding=encoding)
    days = hashfold.open_dataset(tmp_path / "data.nc").tas.isel(time=[10, 90])
    hashfold.build_graph(days).write_file(tmp_path / "graph.jsonl")
    lines = map(json.loads, (tmp_path / "graph.jsonl").read_text().splitlines())
    lengths = [line["length"] for line in lines if "select" in line]
    assert len(lengths) == 2
    assert sum(lengths) < 2 * 64 * 128 * 4


def test_kernels_hash_names_the_bundled_and_committed_module() -> None:
    assert _native.hash_blob(_native.KERNELS) == hashfold.KERNELS_HASH
    assert (REPOSITORY / "procedures/modules/arrays.wasm").read_bytes() == _native.KERNELS


def test_pinned_kernels_are_used_or_the_computation_fails(
    cluster: hashfold.Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(kernels, "_pinned_hash", hashfold.KERNELS_HASH)
    total = write_and_open(tmp_path / "data.nc", np.arange(77.0)).sum()
    # The same code with an extra custom section stands for another release.
    other_module = _native.KERNELS + b"\x00\x02\x01x"
    hashfold.pin_kernels(_native.hash_blob(other_module))
    with pytest.raises(hashfold.InvalidInputError, match=_native.hash_blob(other_module)):
        total.compute()
    (tmp_path / "other.wasm").write_bytes(other_module)
    cluster.put_paths([tmp_path / "other.wasm"])
    assert float(total) == sum(range(77))
