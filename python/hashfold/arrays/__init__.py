"""Lazy arrays for xarray, from the outside in:

- `dataset` opens files, which `netcdf` and `zarr_store` index as chunk byte ranges;
- `decoding` applies the CF `conventions` to each file, and `combining` joins the files;
- `array` and `functions` record NumPy calls as the `expressions` of an array;
- `reductions`, `lines`, `scans`, `interpolation` and `polynomials` build on those, and `calls`
  holds the expressions of users' own procedures;
- `rechunking` inserts the copies that change an expression's blocks;
- `planner` cuts each reduction into `blocks`, and adds one step for each to a graph;
- `lowering` writes a step's program for the kernels in `procedures/arrays`;
- `labels` names the steps, and `results` describes the outputs;
- `manager` lets xarray compute the arrays, and `xarray_hooks` keeps them from other libraries;
- `output` makes xarray write results whole or not at all.
"""
