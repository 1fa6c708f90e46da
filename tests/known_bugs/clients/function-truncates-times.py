"""`times.astype(int)` in a user's function must keep all 64 bits, or fail the step.

With `--control`, the functions convert to `"int64"`.
"""

import numpy as np
import xarray as xr
from array_library import IS_CONTROL, compare_values, open_lazily, run_cases

INTEGER_DTYPE = "int64" if IS_CONTROL else "int"
NANOSECONDS_PER_DAY = 86_400e9
DATASET = xr.Dataset(
    {"tas": (("time", "cell"), np.arange(8.0).reshape(4, 2))},
    {"time": xr.date_range("2000-01-01", periods=4, unit="ns")},
)


def fit_daily_slope(values, times):
    return np.polyfit(times.astype(INTEGER_DTYPE), values, 1)[0] * NANOSECONDS_PER_DAY


def apply_fit(temperature):
    return xr.apply_ufunc(
        fit_daily_slope,
        temperature,
        temperature.time,
        input_core_dims=[["time"], ["time"]],
        vectorize=True,
        dask="parallelized",
        output_dtypes=[float],
    ).compute()


def test_trend(directory):
    temperature = open_lazily(DATASET, directory / "tas.nc").tas
    return compare_values(
        apply_fit(DATASET.tas), lambda: apply_fit(temperature), accepts_error=not IS_CONTROL
    )


run_cases(test_trend, needs_runtime=True)
