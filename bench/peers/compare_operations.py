"""Times single xarray operations on Hashfold and on Dask's threads, with their CPU time.

Usage: run_isolated.sh python compare_operations.py --work-directory DIR [NAME...]

Both get one thread or slot for each core that the process may use. Every run starts from the
compressed files: Hashfold's has a new salt, so that no step is memoized, and Dask's has new file
handles, so that HDF5 has cached no decoded chunk. The files are already opened and stored, and the
modules compiled. An operation whose result is as large as its input is followed by a spatial mean,
so that the download is not what is timed.
"""

import argparse
import functools
import json
import os
import time
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest import mock

import compare_xarray
import hashfold
import numpy as np
import psutil
import scipy.signal
import workload
import xarray as xr
import xclim
from xclim.core.calendar import percentile_doy

SPACE = ("lat", "lon")


def merge_time(tas: Any) -> Any:
    """Dask needs this before an operation on whole time series."""
    return tas.chunk(time=-1, lat="auto") if hasattr(tas.data, "dask") else tas


def detrend_series(tas: Any) -> Any:
    dims = [["time"]]
    return xr.apply_ufunc(
        scipy.signal.detrend,
        merge_time(tas),
        input_core_dims=dims,
        output_core_dims=dims,
        dask="parallelized",
        output_dtypes=[tas.dtype],
    ).std("time")


def mask_gaps(tas: Any) -> Any:
    return tas.where(tas - np.floor(tas) > 0.1)


def count_dry_days(tas: Any) -> Any:
    pr = (3 * (tas - np.floor(tas))).assign_attrs(units="mm/d")
    return xclim.atmos.maximum_consecutive_dry_days(pr, freq="YS")


OPERATIONS: dict[str, Callable[[Any], Any]] = {
    "mean": lambda tas: tas.mean("time"),
    "quantile": lambda tas: merge_time(tas).quantile(0.9, "time"),
    "exceedances": lambda tas: (tas > merge_time(tas).quantile(0.9, "time")).sum(SPACE),
    "rolling-5": lambda tas: tas.rolling(time=5).mean().mean(SPACE),
    "rolling-31": lambda tas: tas.rolling(time=31).mean().mean(SPACE),
    "rolling-91": lambda tas: tas.rolling(time=91).mean().mean(SPACE),
    "cumsum": lambda tas: tas.cumsum("time").mean(SPACE),
    "prod": lambda tas: (tas / 280).prod("time"),
    "argmax": lambda tas: tas.argmax("time"),
    "first": lambda tas: mask_gaps(tas).resample(time="YS").first(),
    "interp": lambda tas: tas.interp(lat=np.arange(-80, 80, 1.3), lon=np.arange(0, 170, 1.3)).mean(
        SPACE
    ),
    "interpolate_na": lambda tas: merge_time(mask_gaps(tas)).interpolate_na("time").mean(SPACE),
    "ffill": lambda tas: mask_gaps(tas).ffill("time").mean(SPACE),
    "differentiate": lambda tas: tas.differentiate("time", datetime_unit="D").mean(SPACE),
    "polyfit": lambda tas: merge_time(mask_gaps(tas)).polyfit("time", 2).polyfit_coefficients,
    "weighted-quantile": lambda tas: tas.weighted(np.cos(np.deg2rad(tas.lat))).quantile(
        0.9, dim=SPACE
    ),
    "dry-days": count_dry_days,
    "percentile_doy": lambda tas: percentile_doy(tas, per=90).mean(SPACE),
    "python-detrend": detrend_series,
}


def measure_cpu_seconds() -> float:
    """Of all processes in the PID namespace, which includes the nodes."""
    return float(sum(sum(process.cpu_times()[:4]) for process in psutil.process_iter()))


def time_operation(operation: Callable[[Any], Any], dataset: xr.Dataset) -> tuple[list[float], Any]:
    tas = dataset.tas.assign_attrs(units="K")
    start_time, start_cpu_seconds = time.perf_counter(), measure_cpu_seconds()
    result = operation(tas).compute()
    times = [time.perf_counter() - start_time, measure_cpu_seconds() - start_cpu_seconds]
    result = next(iter(result.values())) if isinstance(result, xr.Dataset) else result
    return [round(seconds, 2) for seconds in times], result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--work-directory", type=Path, required=True, help="kept for later runs")
    parser.add_argument("--months", type=int, default=24)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("names", nargs="*", default=list(OPERATIONS))
    options = parser.parse_args()
    workload.require_isolation()
    warnings.simplefilter("ignore")

    compare_xarray.GRID_SHAPE = (180, 360)
    paths = [options.work_directory / f"tas_{month:05}.nc" for month in range(options.months)]
    for month, path in enumerate(paths):
        compare_xarray.write_month(path, month)
    core_count = len(os.sched_getaffinity(0))
    openers: dict[str, Callable[[], xr.Dataset]] = {
        "dask": lambda: xr.open_mfdataset(paths, chunks={"time": -1}),
        "hashfold": lambda: hashfold.open_dataset(paths),
    }
    directory = options.work_directory / "cluster"
    with hashfold.LocalCluster(directory, node_count=1, slot_count=core_count) as cluster:
        cluster.put_paths(paths)
        for name in options.names:
            # Compiles Numba's functions and the modules.
            for open_files in openers.values():
                with open_files() as dataset:
                    time_operation(OPERATIONS[name], dataset.isel(lat=slice(2), lon=slice(2)))
            times: dict[str, list[list[float]]] = {system: [] for system in openers}
            for _ in range(options.repeats):
                add_step = functools.partialmethod(
                    hashfold.Graph.add_step, salt=os.urandom(8).hex()
                )
                results = []
                with mock.patch.object(hashfold.Graph, "add_step", add_step):
                    for system, open_files in openers.items():
                        with open_files() as dataset:
                            seconds, result = time_operation(OPERATIONS[name], dataset)
                        times[system].append(seconds)
                        results.append(result.transpose(*sorted(result.dims)))
                xr.testing.assert_allclose(*results, rtol=1e-3, atol=1e-3)
                assert cluster.last_job is not None
                cluster.last_job.release()
            print(json.dumps({"operation": name, "wall_and_cpu_seconds": times}), flush=True)


if __name__ == "__main__":
    main()
