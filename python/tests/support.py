"""Test data and assertions."""

import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

import hashfold
import numpy as np
import xarray as xr
from hashfold.arrays.array import LazyArray

REPOSITORY = Path(__file__).resolve().parents[2]
# Makes xarray compute expected values with NumPy. These libraries have other dtypes and roundings.
PLAIN_OPTIONS = dict.fromkeys(
    ("use_bottleneck", "use_flox", "use_numbagg", "use_opt_einsum"), False
)


def parse_lines(graph: hashfold.Graph) -> dict[str, dict[str, Any]]:
    """The lines of the graph's file, by their names."""
    lines = map(json.loads, graph._definitions.encode_lines().splitlines())
    return {line.pop("name"): line for line in lines}


def create_dataset(
    day_count: int, shape: tuple[int, int] = (6, 20), calendar: str = "standard"
) -> xr.Dataset:
    """Daily temperatures from 2000, with scattered NaN and one cell that is always NaN."""
    values = np.random.default_rng(0).normal(288, 10, (day_count, *shape)).astype(np.float32)
    values[np.random.default_rng(1).random(values.shape) < 0.1] = np.nan
    values[:, 1, 2] = np.nan
    coordinates = {
        "time": xr.date_range("2000-01-01", periods=day_count, calendar=calendar),
        "lat": np.linspace(-80, 80, shape[0]),
        "lon": np.linspace(0, 360, shape[1], endpoint=False),
    }
    return xr.Dataset({"tas": (("time", "lat", "lon"), values, {"units": "K"})}, coordinates)


def write_and_open(path: Path, values: Any, **options: Any) -> xr.DataArray:
    """The axes are named x0, x1, ..."""
    dims = [f"x{axis}" for axis in range(values.ndim)]
    xr.Dataset({"values": (dims, values)}).to_netcdf(path, engine="h5netcdf")
    return hashfold.open_dataset(path, **options)["values"]


def count_executions(client: hashfold.Client, result: xr.DataArray) -> int:
    return client.run_graph(hashfold.build_graph(result)).get_status().execution_count


def assert_agreement(
    operation: Callable[[xr.Dataset], xr.DataArray],
    lazy: xr.Dataset,
    eager: xr.Dataset,
    absolute_tolerance: float = 0,
) -> None:
    """NumPy accumulates float32 in float32, so the tolerance for that dtype covers its error."""
    result = operation(lazy)
    with xr.set_options(**PLAIN_OPTIONS):
        expected = operation(eager)
    assert isinstance(result.data, LazyArray)
    assert result.dtype == expected.dtype
    is_single_precision = any(item.dtype == np.float32 for item in eager.data_vars.values())
    tolerance = 2e-5 if is_single_precision else 1e-11
    xr.testing.assert_allclose(result.compute(), expected, rtol=tolerance, atol=absolute_tolerance)
