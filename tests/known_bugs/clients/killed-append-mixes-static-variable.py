"""An interrupted append to a bucket must not leave a static variable partly new. Needs rclone.

Every write after that of the variable's first chunk fails, as if the client was killed.
With `--control`, none fails.
"""

import contextlib
from unittest.mock import patch

import hashfold
import numpy as np
import xarray as xr
from array_library import IS_CONTROL, run_cases
from bucket_library import serve_bucket
from zarr.storage import FsspecStore


def test_changed_static_variable(directory):
    url, set_value, written_keys = "s3://bucket/output.zarr", FsspecStore.set, []

    async def set_or_fail(store, key, value):
        if written_keys and not IS_CONTROL:
            raise OSError("injected failure")
        if key.startswith("mask/c"):
            written_keys.append(key)
        await set_value(store, key, value)

    with serve_bucket(directory) as (dataset, options):
        encoding = {"mask": {"chunks": (1,)}}
        dataset.assign(mask=("lon", [1, 1])).to_zarr(url, encoding=encoding, **options)
        with (
            patch.object(FsspecStore, "set", set_or_fail),
            contextlib.suppress(OSError, hashfold.HashfoldError),
        ):
            dataset.assign(mask=("lon", [2, 2])).to_zarr(url, append_dim="lat", **options)
        try:
            actual = xr.open_zarr(url, **options)["mask"].values
        except (RuntimeError, ValueError) as error:
            return not IS_CONTROL, f"raised {error!r}"
        return len(np.unique(actual)) == 1, f"expected one version, got {actual.tolist()}"


run_cases(test_changed_static_variable)
