"""A killed `to_zarr(mode="w")` to a bucket must leave the earlier or the new version.

The writer gets `SIGKILL` before its first write of metadata. With `--control`, it gets no signal.
Needs rclone.
"""

import json
import os
import signal
import subprocess
import sys

import xarray as xr
from array_library import IS_CONTROL, run_cases
from bucket_library import VALUES, serve_bucket

WRITER_SOURCE = """
import json, signal, sys
import hashfold
from zarr.storage import FsspecStore

input_path, url, options, is_killed = json.loads(sys.argv[1])
set_value = FsspecStore.set

async def set_or_kill(store, key, value):
    if is_killed and key.endswith("zarr.json"):
        signal.raise_signal(signal.SIGKILL)
    await set_value(store, key, value)

FsspecStore.set = set_or_kill
(hashfold.open_dataset(input_path) + 10).to_zarr(url, mode="w", **options)
"""


def test_kill_during_commit(directory):
    url = "s3://bucket/output.zarr"
    with serve_bucket(directory) as (dataset, options):
        dataset.to_zarr(url, **options)
        arguments = json.dumps([str(directory / "input.nc"), url, options, not IS_CONTROL])
        # A killed writer leaves its temporary directory.
        environment = os.environ | {"TMPDIR": str(directory)}
        command = [sys.executable, "-Wignore", "-c", WRITER_SOURCE, arguments]
        status = subprocess.run(command, env=environment, timeout=120).returncode
        assert status == (0 if IS_CONTROL else -signal.SIGKILL), f"the writer's status is {status}"
        try:
            actual = xr.open_zarr(url, **options)["days"].values.tolist()
        except (FileNotFoundError, KeyError, ValueError) as error:
            return False, f"raised {type(error).__name__}: {str(error)[:200]}"
        expected = [VALUES.tolist(), (VALUES + 10).tolist()]
        return actual in expected, f"expected one of {expected}, got {actual}"


run_cases(test_kill_during_commit)
