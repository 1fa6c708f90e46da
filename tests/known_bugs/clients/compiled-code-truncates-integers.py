"""An integer beyond 32 bits in a library's compiled code must be exact, or fail the step.

With `--control`, the sums fit in 32 bits.
"""

import numpy as np
import scipy.ndimage
import xarray as xr
from array_library import IS_CONTROL, compare_values, open_lazily, run_cases


def sum_neighbors(values):
    return scipy.ndimage.convolve1d(values.astype(int), [1, 1, 1]) * 1.0


def test_sum_inside_convolution(directory):
    values = np.full(3, 5.0 if IS_CONTROL else 1e9)
    array = open_lazily(xr.Dataset({"count": ("cell", values)}), directory / "data.nc")["count"]
    options = {"dask": "parallelized", "output_dtypes": [float]}
    compute_values = lambda: xr.apply_ufunc(sum_neighbors, array, **options).compute()
    return compare_values(sum_neighbors(values), compute_values, accepts_error=not IS_CONTROL)


run_cases(test_sum_inside_convolution, needs_runtime=True)
