"""Arithmetic on time labels. NumPy's wraps around, at 292 years for nanoseconds."""

import datetime
from typing import Any

import numpy as np
from numpy.typing import NDArray

MICROSECOND = datetime.timedelta(microseconds=1)


def get_tick(dtype: np.dtype[Any]) -> np.timedelta64:
    return np.timedelta64(1, np.datetime_data(dtype))  # type: ignore[arg-type]


def subtract_times(left: NDArray[Any], right: NDArray[Any]) -> NDArray[np.float64]:
    """`left - right` in microseconds, or NaN for NaT. It also takes cftime's dates."""
    if "O" in (left.dtype.kind, right.dtype.kind):
        return np.asarray((left - right) / MICROSECOND, np.float64)
    microsecond = np.timedelta64(1, "us")
    tick = min(get_tick(left.dtype), get_tick(right.dtype), microsecond)
    left_ticks, right_ticks = (
        item.astype(np.int64).astype(object) * int(get_tick(item.dtype) // tick)
        for item in (left, right)
    )
    differences = np.asarray(left_ticks - right_ticks, np.float64) / (microsecond / tick)
    return np.where(np.isnat(left) | np.isnat(right), np.nan, differences)
