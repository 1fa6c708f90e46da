"""A thread that a Dask task starts must be able to write another group of the enclosing write's store.

The enclosing write holds the store's lock while it waits for the task. Nothing distinguishes that
thread from an independent writer, which must wait. With `--control`, it writes another store.
"""

import threading

import dask.array
from array_library import IS_CONTROL, run_cases
from bucket_library import VALUES, serve_bucket

TIMEOUT_SECONDS = 30


def test_nested_write(directory):
    with serve_bucket(directory) as (dataset, options):
        result, url, timeouts = dataset.compute(), "s3://bucket/output.zarr", []
        inner_url = "s3://bucket/other.zarr" if IS_CONTROL else url
        thread = threading.Thread(
            target=lambda: result.to_zarr(inner_url, group="inner", **options)
        )

        def write_inner_group():
            thread.start()
            thread.join(TIMEOUT_SECONDS)
            timeouts.append(thread.is_alive())
            return VALUES

        values = dask.array.from_delayed(
            dask.delayed(write_inner_group)(), VALUES.shape, VALUES.dtype
        )
        result.assign(other=(("lat", "lon"), values)).to_zarr(url, group="outer", **options)
        thread.join()
        return timeouts == [False], f"the inner write timed out: {timeouts}"


run_cases(test_nested_write)
