"""A kill of a program and its watchdog after `to_zarr(compute=False)` leaves only the template.

The control writes with `compute=True`, and is killed in its Dask task.
"""

import os
import signal
import subprocess
import sys
import warnings
from pathlib import Path

import dask.array
import numpy
import xarray

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from cluster_library import print_log, run_main
from leads_library import LeadsCluster

warnings.simplefilter("ignore")


def kill_process(*_):
    """With its children, as a power loss or the end of a container would."""
    for path in Path("/proc/self/task").glob("*/children"):
        for child_id in path.read_text().split():
            os.kill(int(child_id), signal.SIGKILL)
    os.kill(os.getpid(), signal.SIGKILL)


def write_store(directory, should_compute):
    import hashfold

    dataset = hashfold.open_dataset(directory / "input.nc") + 1
    values = dask.array.full(4, 2.0, chunks=2).map_blocks(kill_process, meta=numpy.empty(0))
    dataset["pr"] = ("x", values)
    write = dataset.to_zarr(directory / "out.zarr", mode="w", compute=should_compute)
    kill_process()
    write.compute()


def main(is_control):
    with LeadsCluster() as cluster:
        cluster.export_client_variables()
        earlier = xarray.Dataset({"tas": ("x", numpy.ones(4)), "pr": ("x", numpy.ones(4))})
        earlier.to_netcdf(cluster.directory / "input.nc")
        earlier.to_zarr(cluster.directory / "out.zarr")
        process = subprocess.run(
            [sys.executable, __file__, "--write", cluster.directory, str(is_control)]
        )
        assert process.returncode == -signal.SIGKILL, process.returncode
        stored = xarray.open_zarr(cluster.directory / "out.zarr").load()
        print_log(f"after the kill: tas {stored.tas.values}, pr {stored.pr.values}")
        return not stored.equals(earlier)


if "--write" in sys.argv:
    write_store(Path(sys.argv[2]), sys.argv[3] == "True")
else:
    run_main(main)
