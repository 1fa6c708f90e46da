"""After `to_zarr(mode="w")` to a bucket, a reader must not get fill values. Needs rclone.

With `--control`, each store is rewritten twice, which restores its chunk key separator.
"""

import numpy as np
import xarray as xr
from array_library import IS_CONTROL, run_cases
from bucket_library import VALUES, serve_bucket

REWRITE_COUNT = 2 if IS_CONTROL else 1


def test_reader_opened_earlier(directory):
    url = "s3://bucket/output.zarr"
    with serve_bucket(directory) as (dataset, options):
        dataset.to_zarr(url, **options)
        reader = xr.open_zarr(url, **options)
        for _ in range(REWRITE_COUNT):
            (dataset + 10).to_zarr(url, mode="w", **options)
        try:
            actual = reader.days.values
        except (OSError, RuntimeError, ValueError) as error:
            return not IS_CONTROL, f"raised {error!r}"
        is_passed = any(np.array_equal(actual, item) for item in (VALUES, VALUES + 10))
        return is_passed, f"expected the earlier or the new values, got {actual.tolist()}"


run_cases(test_reader_opened_earlier)
