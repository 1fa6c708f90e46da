"""The kernels' code for blocks that exceed the CPU's cache, and for axes of many blocks."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import hashfold
import numpy as np
import pytest
import xarray as xr
from support import PLAIN_OPTIONS, write_and_open

pytestmark = [pytest.mark.usefixtures("cluster"), pytest.mark.filterwarnings("ignore")]

SHAPE = (37, 61, 131)
OPERATIONS: dict[str, Callable[[Any], Any]] = {
    "copy": lambda array: array,
    "reversal": lambda array: array[::-1, ::-1, ::-1],
    "transposition": lambda array: array.transpose("x1", "x2", "x0"),
    "inner transposition": lambda array: array.transpose("x0", "x2", "x1"),
    "selection": lambda array: array.isel(x1=[60, 3, 3, 17], x2=np.arange(131) ** 2 % 131),
    "difference": lambda array: array.shift(x0=1) - array.shift(x0=-1),
    "filling": lambda array: array.ffill("x0"),
    "window": lambda array: array.rolling(x0=3).max(),
    "short quantile": lambda array: array[:9].quantile([0, 0.5], "x0"),
    "two outputs": lambda array: xr.Dataset({"first": array + 1, "second": array > 0}),
}


@pytest.mark.parametrize("name", OPERATIONS)
@pytest.mark.parametrize("is_single_precision", [True, False])
@pytest.mark.parametrize("encoding", [{}, {"zlib": True, "chunksizes": (2, 61, 50)}])
def test_large_block_gives_xarrays_values(
    tmp_path: Path, name: str, is_single_precision: bool, encoding: dict[str, Any]
) -> None:
    values = np.random.default_rng(0).integers(-999, 999, SHAPE) / 8
    values[values > 100] = np.nan
    if not is_single_precision:
        # All values before this one fit in float32.
        values[30, 7, 5] = 0.1
    eager = xr.DataArray(values, dims=("x0", "x1", "x2"), name="field")
    eager.to_netcdf(tmp_path / "field.nc", encoding={"field": encoding})
    result = OPERATIONS[name](hashfold.open_dataset(tmp_path / "field.nc").field).compute()
    with xr.set_options(**PLAIN_OPTIONS | {"use_bottleneck": name == "filling"}):
        xr.testing.assert_equal(result, OPERATIONS[name](eager))


@pytest.mark.parametrize("block_length", [1, 7, 40])
@pytest.mark.parametrize("axis", [0, 1])
def test_ordered_reductions_do_not_depend_on_the_blocks(
    tmp_path: Path, block_length: int, axis: int
) -> None:
    generator = np.random.default_rng(0)
    values = generator.choice([np.nan, -np.inf, -0.0, 0.0, 1.0, np.inf], (40, 40))
    values[generator.random(values.shape) < 0.7] = np.nan
    values[:, 0], values[:, 1] = np.inf, -np.inf
    values[:9, :2], values[20, 2:] = np.nan, -0.0
    values, dim = np.moveaxis(values, 0, axis), f"x{axis}"
    array = write_and_open(tmp_path / "values.nc", values, chunks={dim: block_length})
    for function in (np.argmin, np.argmax, np.nanargmin, np.nanargmax):
        result = xr.DataArray(function(array.data, axis=axis))
        np.testing.assert_array_equal(result.values, function(values, axis=axis))
    first = array.assign_coords(group=(dim, [0] * 40)).groupby("group").first().values
    indexes = np.argmax(~np.isnan(values), axis, keepdims=True)
    assert first.tobytes() == np.take_along_axis(values, indexes, axis).tobytes()


@pytest.mark.parametrize("probabilities", [[0, 0.37, 1], np.linspace(0, 1, 9)])
def test_weighted_quantiles_of_long_lines_agree_with_xarray(
    tmp_path: Path, probabilities: Any
) -> None:
    generator = np.random.default_rng(0)
    values = generator.normal(0, [[1], [100]], (2, 3000)).round(1)
    weights = xr.DataArray(generator.random(3000) ** 8, dims="x1")
    arrays = write_and_open(tmp_path / "values.nc", values), xr.DataArray(values, dims=("x0", "x1"))
    result, expected = (item.weighted(weights).quantile(probabilities, dim="x1") for item in arrays)
    xr.testing.assert_allclose(result.compute(), expected, rtol=1e-9)
