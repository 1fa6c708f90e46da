"""A lost chunk of an integer Zarr array that xarray wrote must not read as zeros. With `--control`, no chunk is lost."""

import hashfold
import numpy as np
import xarray as xr
from array_library import IS_CONTROL, compare_values, run_cases


def test_lost_chunk(directory):
    path, values = directory / "counts.zarr", np.arange(1, 7)
    xr.Dataset({"count": ("cell", values)}).to_zarr(
        path, zarr_format=2, encoding={"count": {"chunks": [2]}}
    )
    if not IS_CONTROL:
        (path / "count/1").unlink()
        values = [1, 2, np.nan, np.nan, 5, 6]
    return compare_values(
        values, lambda: hashfold.open_dataset(path)["count"].compute(), accepts_error=not IS_CONTROL
    )


run_cases(test_lost_chunk)
