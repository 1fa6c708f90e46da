"""Computes the variables that describe a grid before xESMF converts them to NumPy's arrays."""

from types import ModuleType
from typing import Any

import xarray as xr

from hashfold.arrays.compat.import_hooks import hook_on_import
from hashfold.arrays.compat.xarray_hooks import Original, install_hook, is_lazy

GRID_NAMES = ("lat_b", "lon_b", "mask")


def compute_grid(grid: Any, centers: list[xr.DataArray]) -> Any:
    """Computes the `centers` of `grid`, their bounds and its mask, in one job."""
    dataset = grid if isinstance(grid, xr.Dataset) else grid.coords.to_dataset()
    names = [*GRID_NAMES, *(item.name for item in centers)]
    names += [(item.encoding | item.attrs).get("bounds") for item in centers]
    variables = {name: dataset.variables[name] for name in names if name in dataset.variables}
    computed = xr.Dataset({name: x for name, x in variables.items() if is_lazy(x)}).compute()
    for name, variable in computed.variables.items():
        grid = (grid.assign_coords if name in grid.coords else grid.assign)({name: variable})
    return grid


def hook_module(module: ModuleType) -> None:
    def convert_grid(original: Original, grid: Any, /, *args: Any, **options: Any) -> Any:
        if isinstance(grid, xr.Dataset | xr.DataArray) and is_lazy(grid):
            grid = compute_grid(grid, module._get_lon_lat(grid))
        return original(grid, *args, **options)

    for name in ("ds_to_ESMFgrid", "ds_to_ESMFlocstream"):
        install_hook(name, module)(convert_grid)


hook_on_import("xesmf.frontend", hook_module)
