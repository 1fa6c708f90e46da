"""A killed local `to_zarr(mode="a")` must leave the earlier arrays or all the new ones.

SIGKILL is sent once the first array is replaced. With `--control`, SIGTERM is sent instead.
"""

import signal
import subprocess
import sys

import numpy as np
import xarray as xr
from array_library import IS_CONTROL, run_cases

ARRAY_COUNT = 200
ATTEMPT_COUNT = 3
WRITER = """
import sys, warnings, hashfold
warnings.simplefilter("ignore")
with hashfold.Client():
    (hashfold.open_dataset(sys.argv[1]) + 1).to_zarr(sys.argv[2], mode="a")
"""


def get_inode(path):
    try:
        return path.stat().st_ino
    except FileNotFoundError:
        return None


def test_replaced_arrays(directory):
    dataset = xr.Dataset({f"tas_{index:03}": ("time", [1.0]) for index in range(ARRAY_COUNT)})
    dataset.to_netcdf(directory / "in.nc")
    for attempt in range(ATTEMPT_COUNT):
        path = directory / f"out-{attempt}.zarr"
        dataset.to_zarr(path)
        watched_paths = [path / name / "c/0" for name in list(dataset)[::20]]
        inodes = list(map(get_inode, watched_paths))
        writer = subprocess.Popen([sys.executable, "-c", WRITER, directory / "in.nc", path])
        while list(map(get_inode, watched_paths)) == inodes and writer.poll() is None:
            pass
        writer.send_signal(signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
        if writer.wait() > 0:
            raise RuntimeError(f"the writer failed with exit status {writer.returncode}")
        values = xr.load_dataset(path, engine="zarr").to_dataarray().values
        new_count = int(np.count_nonzero(values == 2))
        if 0 < new_count < ARRAY_COUNT:
            break
    description = f"the writer exited with {writer.returncode}, and {new_count} of {ARRAY_COUNT} arrays are new"
    return new_count in (0, ARRAY_COUNT), description


run_cases(test_replaced_arrays)
