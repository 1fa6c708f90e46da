"""A function must give NumPy's and SciPy's values in the runtime, or fail its step.

With `--control`, the series has 1,000 values instead of 3,000, and the guard compares the divisor.
"""

import numpy as np
import scipy.stats
import xarray as xr
from array_library import IS_CONTROL, compare_values, open_lazily, run_cases


def compute_kurtosis_statistic(series):
    return scipy.stats.mstats.kurtosistest(series).statistic


def divide_with_errstate(series):
    try:
        with np.errstate(divide="raise"):
            return series[0] / series[1]
    except FloatingPointError:
        return np.float64("nan")


def divide_with_comparison(series):
    return series[0] / series[1] if series[1] else np.float64("nan")


def compare_function(directory, function, values):
    lazy_dataset = open_lazily(xr.Dataset({"pr": ("time", values)}), directory / "pr.nc")
    options = {"input_core_dims": [["time"]], "dask": "parallelized", "output_dtypes": [float]}
    return compare_values(
        function(values),
        lambda: xr.apply_ufunc(function, lazy_dataset.pr, **options).compute(),
        accepts_error=not IS_CONTROL,
    )


def test_scipy_statistic(directory):
    values = np.random.default_rng(0).gamma(2.0, size=1000 if IS_CONTROL else 3000)
    return compare_function(directory, compute_kurtosis_statistic, values)


def test_floating_point_error(directory):
    return compare_function(
        directory,
        divide_with_comparison if IS_CONTROL else divide_with_errstate,
        np.array([3.0, 0.0]),
    )


run_cases(test_scipy_statistic, test_floating_point_error, needs_runtime=True)
