"""Support for the tests that generate a file from a seed, and compare it with a reference reader.

`HASHFOLD_FORMAT_SEEDS=START:STOP` selects other seeds.
"""

import contextlib
import os
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, TypeVar

import hashfold
import numpy as np
import pytest
import xarray as xr

Item = TypeVar("Item")

INTEGER_DTYPES = ("i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8")
for_each_seed = pytest.mark.parametrize(
    "seed", range(*map(int, os.getenv("HASHFOLD_FORMAT_SEEDS", "0:24").split(":")))
)


def choose_item(generator: np.random.Generator, items: Sequence[Item]) -> Item:
    return items[int(generator.integers(len(items)))]


def generate_values(generator: np.random.Generator, shape: Sequence[int], dtype: Any) -> Any:
    """Noise over the dtype's range, a few codes, or runs. Integers stay below 2^53."""
    dtype = np.dtype(dtype)
    if dtype.kind == "f":
        exponent = generator.uniform(-0.9, 0.9) * np.log10(float(np.finfo(dtype).max) / 8)
        values = (generator.normal(size=shape) * 10**exponent).astype(dtype)
        special_values = [0, -0.0, np.nan, np.inf, np.finfo(dtype).smallest_subnormal]
        is_special = generator.random(shape) < choose_item(generator, [0, 0.1])
        values = np.where(is_special, generator.choice(special_values, shape), values)
    else:
        low, high = (0, 1) if dtype.kind == "b" else (np.iinfo(dtype).min, np.iinfo(dtype).max)
        limit = choose_item(generator, [7, 2**53 - 1])
        values = generator.integers(max(low, -limit), min(high, limit), shape, endpoint=True)
    runs = np.repeat(np.ravel(values), choose_item(generator, [1, 1, 5, 300]))
    return runs[: np.size(values)].reshape(shape).astype(dtype)


def assert_same_values(actual: xr.Dataset, expected: xr.Dataset) -> None:
    actual = actual.compute()
    xr.testing.assert_equal(actual, expected)
    for name, variable in expected.items():
        assert actual[name].dtype.name == variable.dtype.name


def assert_truncation_is_detected(
    generator: np.random.Generator,
    path: Path,
    check_values: Callable[[], None],
    valid_sizes: Sequence[int] = (),
) -> None:
    """After `path` has lost its end, `check_values` must pass or raise a `HashfoldError`."""
    contents = path.read_bytes()
    for lost_size in generator.integers(1, [len(contents), min(40, len(contents))], endpoint=True):
        if (size := len(contents) - lost_size) not in valid_sizes:
            path.unlink()
            path.write_bytes(contents[:size])
            with contextlib.suppress(hashfold.HashfoldError):
                check_values()
