"""Results next to infinities, cancellation and the limits of integers are right, or errors."""

from fractions import Fraction
from pathlib import Path
from typing import Any

import hashfold
import numpy as np
import pytest
import xarray as xr
from numpy import inf, nan
from support import write_and_open

pytestmark = [
    pytest.mark.usefixtures("cluster"),
    pytest.mark.filterwarnings("ignore::RuntimeWarning"),
]


def test_quantile_next_to_an_infinity_is_the_limit(tmp_path: Path) -> None:
    rows = [
        [1, 2, inf],
        [-inf, 2, 3],
        [1, inf, nan],
        [inf] * 3,
        [-inf, inf, nan],
        [-1e308, 1e308, nan],
    ]
    array = write_and_open(tmp_path / "data.nc", np.array(rows))
    np.testing.assert_array_equal(array.median("x1").values, [2, 2, inf, inf, nan, 0])
    np.testing.assert_array_equal(array[0].quantile([0, 0.25, 0.75, 1]).values, [1, 1.5, inf, inf])


def compute_exact_slope(positions: Any, values: Any) -> float:
    x, y = ([Fraction(item) for item in array.tolist()] for array in (positions, values))
    x_mean = sum(x) / len(x)
    covariance = sum((a - x_mean) * b for a, b in zip(x, y, strict=True))
    return float(covariance / sum((a - x_mean) ** 2 for a in x))


@pytest.mark.parametrize("is_lazy", [True, False])
@pytest.mark.parametrize("dtype", ["M8[s]", "i8", "u8", "f8"])
def test_trend_of_late_samples_loses_no_digits(tmp_path: Path, dtype: str, is_lazy: bool) -> None:
    positions = np.array([0, *range(1 << 30, (1 << 30) + 5)])
    values = np.array([nan, *101325 + np.random.default_rng(0).normal(0, 1e-4, 5)])
    array = write_and_open(tmp_path / "data.nc", values, chunks={"x0": 2})
    array = (array if is_lazy else array.compute()).assign_coords(x0=positions.astype(dtype))
    expected = compute_exact_slope(positions[1:], values[1:]) * (86400 if dtype == "M8[s]" else 1)
    for ordered in (array, array[::-1]):
        assert float(hashfold.fit_trend(ordered, "x0").slope) == pytest.approx(expected, 1e-12, 0)


def test_trend_needs_two_distinct_positions(tmp_path: Path) -> None:
    array = write_and_open(tmp_path / "data.nc", np.array([nan, 1, 2, 4]))
    array = array.assign_coords(x0=[0, 0.1, 0.1, 0.1])
    for length in range(5):
        assert np.isnan(float(hashfold.fit_trend(array[:length], "x0").slope))


def test_large_integer_is_compared_but_not_computed_with(tmp_path: Path) -> None:
    array = write_and_open(tmp_path / "data.nc", np.array([3, 1, 2]))
    np.testing.assert_array_equal(array.rolling(x0=2).max().values, [nan, 3, 2])
    assert (array < 1 << 70).values.all()
    large = xr.full_like(array, (1 << 60) + 1)
    operations: list[Any] = [lambda x: x % 7, np.sum, lambda x: x == x, xr.DataArray.compute]
    for operation in operations:
        with pytest.raises(hashfold.HashfoldError, match="too large"):
            operation(large)
    factors = write_and_open(tmp_path / "factors.nc", np.array([(1 << 30) + 1, 1 << 30]))
    with pytest.raises(hashfold.StepFailedError, match=r"(?s)values in factors\.nc.*too large"):
        xr.dot(factors, xr.DataArray([(1 << 30) + 1, -(1 << 30) - 2], dims="x0")).compute()


def test_long_chain_of_operations_needs_no_recursion(tmp_path: Path) -> None:
    array = write_and_open(tmp_path / "data.nc", np.arange(3650.0))
    assert float(sum(array[index] for index in range(3650))) == sum(range(3650))


def test_missing_value_never_becomes_an_integer(tmp_path: Path) -> None:
    array = write_and_open(tmp_path / "data.nc", np.array([1.5, nan, 3]))
    assert float(array.astype(int).where(array.notnull()).mean()) == 2
    for result in (array.astype("i2"), array.astype(int).sum()):
        with pytest.raises(hashfold.StepFailedError, match=r"(?s)values in data\.nc.*fillna"):
            result.compute()


def test_every_float16_is_decoded_and_rounded_as_in_numpy(tmp_path: Path) -> None:
    halves = np.arange(1 << 16, dtype=np.uint16).view(np.float16)
    xr.Dataset({"field": ("x", halves)}).to_zarr(tmp_path / "data.zarr", consolidated=False)
    field = hashfold.open_dataset(tmp_path / "data.zarr").field.astype("f8")
    np.testing.assert_array_equal(field.values, halves)
    midpoints = (field + field.roll(x=1)) / 2
    for factor in (1, 1 + 2.0**-50, 1 - 2.0**-50, 3):
        values = midpoints * factor
        np.testing.assert_array_equal(values.astype("f2").values, values.values.astype("f2"))
