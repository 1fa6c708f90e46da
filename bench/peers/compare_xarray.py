"""Times one xarray audit on Hashfold and on Dask, before and after appending 2% of the files.

Usage: run_isolated.sh python compare_xarray.py --work-directory DIR [--size-gb 10]

The audit is a monthly climatology over the first third of the period, the anomaly, and its
area-weighted mean. A time covers opening the files, building the graph and receiving the result.
"""

import argparse
import json
import math
import os
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import hashfold
import numpy as np
import workload
import xarray as xr
from dask_peer import start_cluster

GRID_SHAPE = (360, 720)
# The measured size of one compressed month.
FILE_SIZE_BYTES = 17.2e6
APPENDED_SHARE = 0.02
DASK_CONFIGURATION = {"distributed.worker.profile.enabled": False, "logging.distributed": "error"}


def write_month(path: Path, month: int) -> None:
    """Daily temperatures with weather-like noise, compressed as CMIP6 files are."""
    if path.exists():
        return
    start = xr.date_range("1950-01-01", periods=month + 1, freq="MS")[-1]
    days = xr.date_range(start, periods=start.days_in_month)
    latitudes = np.linspace(-89.75, 89.75, GRID_SHAPE[0])
    steps = np.random.default_rng(month).normal(0, 0.3, (len(days), *GRID_SHAPE))
    values = 300 - 40 * np.sin(np.deg2rad(latitudes))[:, None] ** 2 + steps.cumsum(axis=2)
    coordinates = {"time": days, "lat": latitudes, "lon": np.arange(GRID_SHAPE[1]) / 2}
    dataset = xr.Dataset({"tas": (list(coordinates), values.astype(np.float32))}, coordinates)
    encoding = {"zlib": True, "shuffle": True, "complevel": 2, "chunksizes": (1, *GRID_SHAPE)}
    dataset.to_netcdf(
        f"{path}.tmp", engine="netcdf4", encoding={"tas": encoding | {"_FillValue": 1e20}}
    )
    os.rename(f"{path}.tmp", path)


def open_with_dask(paths: list[Path]) -> xr.Dataset:
    xr.set_options(use_flox=True, use_opt_einsum=True)
    options: dict[str, Any] = {"data_vars": "minimal", "coords": "minimal", "compat": "override"}
    return xr.open_mfdataset(paths, chunks={"time": -1}, parallel=True, engine="netcdf4", **options)


def time_audit(
    open_files: Callable[[list[Path]], xr.Dataset], paths: list[Path], baseline_end: str
) -> tuple[float, Any]:
    start_time = time.perf_counter()
    tas = open_files(paths).tas
    climatology = tas.sel(time=slice(None, baseline_end)).groupby("time.month").mean()
    anomaly = tas.groupby("time.month") - climatology
    series = anomaly.weighted(np.cos(np.deg2rad(tas.lat))).mean(("lat", "lon")).compute()
    return time.perf_counter() - start_time, series.values


def compare_systems(paths: list[Path], old_count: int, directory: Path, repeat_count: int) -> None:
    baseline_end = str(1949 + max(1, old_count // 36))
    # One thread for each process, because the HDF5 library has a global lock.
    start_cluster(DASK_CONFIGURATION, workload.CLUSTER_SIZE * workload.SLOT_COUNT, 1)
    time_audit(open_with_dask, paths[:24], "1950")
    for _ in range(repeat_count):
        times: dict[str, float] = {}
        times["dask_cold"], expected_old = time_audit(
            open_with_dask, paths[:old_count], baseline_end
        )
        times["dask_appended"], expected = time_audit(open_with_dask, paths, baseline_end)
        with (
            tempfile.TemporaryDirectory(dir=directory) as cluster_directory,
            hashfold.LocalCluster(
                Path(cluster_directory, "cluster"), node_count=4, slot_count=4
            ) as cluster,
        ):
            os.environ["XDG_CACHE_HOME"] = cluster_directory
            start_time = time.perf_counter()
            cluster.put_paths(paths[:old_count])
            times["hashfold_upload"] = time.perf_counter() - start_time
            times["hashfold_cold"], series_old = time_audit(
                hashfold.open_dataset, paths[:old_count], baseline_end
            )
            # This run uploads the appended files itself.
            times["hashfold_appended"], series = time_audit(
                hashfold.open_dataset, paths, baseline_end
            )
        # Dask accumulates the climatology in float32.
        np.testing.assert_allclose(series_old, expected_old, atol=1e-3)
        np.testing.assert_allclose(series, expected, atol=1e-3)
        print(json.dumps({name: round(seconds, 2) for name, seconds in times.items()}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--work-directory", type=Path, required=True, help="needs 4.5 times the size"
    )
    parser.add_argument("--size-gb", type=float, default=10, help="size of the compressed files")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--file-directory", type=Path, help="keeps the files for later runs")
    options = parser.parse_args()
    workload.require_isolation()

    old_count = max(24, round(options.size_gb * 1e9 / FILE_SIZE_BYTES))
    with tempfile.TemporaryDirectory(dir=options.work_directory) as directory:
        months = range(math.ceil(old_count * (1 + APPENDED_SHARE)))
        paths = [
            Path(options.file_directory or directory, f"tas_{month:05}.nc") for month in months
        ]
        with ProcessPoolExecutor(workload.CLUSTER_SIZE * workload.SLOT_COUNT) as pool:
            list(pool.map(write_month, paths, months))
        size_bytes = sum(path.stat().st_size for path in paths[:old_count])
        print(json.dumps({"file_count": old_count, "size_bytes": size_bytes}), flush=True)
        compare_systems(paths, old_count, Path(directory), options.repeats)


if __name__ == "__main__":
    main()
