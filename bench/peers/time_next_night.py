"""Times a Python client that computes over many daily files, of which one is new.

Each night is a new process, and its time runs from `open_dataset` to the downloaded result. With
`--url`, an S3 server must serve DIRECTORY as that URL, and the AWS variables must name the server.
"""

import argparse
import os
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import hashfold
import netCDF4
import numpy as np
import xarray as xr

SHAPE = (16, 32)
# Longer than it takes until a file's version may be cached.
SETTLING_SECONDS = 3.5


def create_field(day: int) -> np.ndarray:
    return np.random.default_rng(day).normal(288, 10, (1, *SHAPE)).astype(np.float32)


def write_day(directory: Path, day: int) -> None:
    with netCDF4.Dataset(directory / f"tas_{day:05}.nc", "w") as file:
        latitudes, longitudes = np.linspace(-80, 80, SHAPE[0]), np.arange(SHAPE[1])
        coordinates = {"time": np.array([day]), "lat": latitudes, "lon": longitudes}
        for name, values in coordinates.items():
            file.createDimension(name, None if name == "time" else len(values))
            file.createVariable(name, "f8", name)[:] = values
        file["time"].units = "days since 1990-01-01"
        file.createVariable("tas", "f4", tuple(coordinates), zlib=True)[:] = create_field(day)
        file["tas"].units = "K"


def apply_operation(tas: xr.DataArray, operation: str) -> xr.DataArray:
    if operation == "mean":
        return tas.mean("time")
    climatology = tas.sel(time=slice("1990", "1999")).groupby("time.month").mean()
    anomaly = tas.groupby("time.month") - climatology
    return anomaly.weighted(np.cos(np.deg2rad(tas.lat))).mean(("lat", "lon"))


def run_night(pattern: str, operation: str) -> None:
    client = hashfold.Client()
    times, cpu_seconds = [time.perf_counter()], time.process_time()
    tas = hashfold.open_dataset(pattern).tas
    times.append(time.perf_counter())
    result = apply_operation(tas, operation).compute()
    times.append(time.perf_counter())
    cpu_seconds = time.process_time() - cpu_seconds
    fields = np.concatenate(list(map(create_field, range(tas.sizes["time"])))).astype(float)
    expected = apply_operation(tas.copy(data=fields), operation)
    xr.testing.assert_allclose(result, expected, atol=1e-4)
    assert client.last_job is not None
    open_seconds, compute_seconds = np.diff(times)
    print(
        f"{tas.sizes['time']} files: {open_seconds + compute_seconds:.2f} s (open "
        f"{open_seconds:.2f}, compute {compute_seconds:.2f}), {cpu_seconds:.2f} s of client CPU, "
        f"{client.last_job.get_status().execution_count} executions"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--url")
    parser.add_argument("--file-count", type=int, default=10_000)
    parser.add_argument("--night-count", type=int, default=5)
    parser.add_argument("--operation", choices=("mean", "anomaly"), default="mean")
    parser.add_argument("--one-night", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    directory = arguments.directory
    if arguments.one_night:
        return run_night(f"{arguments.url or directory}/tas_*.nc", arguments.operation)
    directory.mkdir(parents=True, exist_ok=True)
    days = range(len(os.listdir(directory)), arguments.file_count)
    with ProcessPoolExecutor() as pool:
        list(pool.map(write_day, [directory] * len(days), days, chunksize=100))
    for _ in range(1 + arguments.night_count):
        time.sleep(SETTLING_SECONDS)
        subprocess.run([sys.executable, *sys.argv, "--one-night"], check=True)
        write_day(directory, len(os.listdir(directory)))


if __name__ == "__main__":
    main()
