"""Lazy arrays for xarray, from the outside in:

- `input` opens files;
- `array` and `operations` record NumPy calls as `expressions`;
- `planning` turns those into a graph;
- `manager` lets xarray compute the arrays, and `compat` adapts what assumes NumPy or Dask;
- `output` makes xarray write results whole or not at all.
"""
