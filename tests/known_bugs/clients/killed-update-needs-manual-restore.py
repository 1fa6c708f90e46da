"""Repeating a killed write to a bucket must complete it, also if it reads the array that it writes.

Every write after that of the first chunk fails, as if the client was killed. With `--control`, none
fails, and the write is not repeated. Needs rclone.
"""

import contextlib
from unittest.mock import patch

import hashfold
import xarray as xr
from array_library import IS_CONTROL, compare_values, run_cases
from bucket_library import VALUES, serve_bucket
from zarr.storage import FsspecStore


def test_update_in_place(directory):
    url, set_value, written_keys = "s3://bucket/output.zarr", FsspecStore.set, []

    async def set_or_fail(store, key, value):
        if written_keys and not IS_CONTROL:
            raise OSError("injected failure")
        if key.startswith("days/c"):
            written_keys.append(key)
        await set_value(store, key, value)

    with serve_bucket(directory) as (dataset, options):
        dataset.to_zarr(url, encoding={"days": {"chunks": (1, 2)}}, **options)

        def double_values():
            (hashfold.open_dataset(url, **options) * 2).to_zarr(url, mode="r+", **options)

        def complete_write():
            if not IS_CONTROL:
                double_values()
            return xr.open_zarr(url, **options)["days"]

        with (
            patch.object(FsspecStore, "set", set_or_fail),
            contextlib.suppress(OSError, hashfold.HashfoldError),
        ):
            double_values()
        return compare_values(2 * VALUES, complete_write, accepts_error=False)


run_cases(test_update_in_place)
