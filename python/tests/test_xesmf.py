"""xESMF gets the variables of a grid in memory. A stub replaces it, since ESMF is not on PyPI."""

from types import SimpleNamespace
from typing import Any

import numpy as np
import pytest
import xarray as xr
from hashfold.arrays.array import LazyArray, convert_to_lazy
from hashfold.arrays.compat import xesmf_hooks


@pytest.mark.usefixtures("cluster")
@pytest.mark.parametrize("name", ["ds_to_ESMFgrid", "ds_to_ESMFlocstream"])
def test_only_the_grid_is_computed(name: str) -> None:
    module: Any = SimpleNamespace(_get_lon_lat=lambda grid: (grid.lon, grid.lat))
    module.ds_to_ESMFgrid = module.ds_to_ESMFlocstream = lambda grid: grid
    xesmf_hooks.hook_module(module)
    values = np.arange(4.0).reshape(2, 2)
    names = ["lon", "lon_b", "lat_bnds", "mask"]
    variables = {key: (("lat", "x"), convert_to_lazy(values)) for key in [*names, "pr"]}
    dataset = xr.Dataset(variables, {"lat": ("lat", [0, 1], {"bounds": "lat_bnds"})})
    grid = getattr(module, name)(dataset.set_coords("lon_b"))
    np.testing.assert_array_equal([np.asarray(grid[key]) for key in names], [values] * 4)
    assert isinstance(grid.pr.data, LazyArray) and isinstance(dataset.mask.data, LazyArray)
