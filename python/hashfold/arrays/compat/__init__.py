"""Adapts xarray and other libraries where they assume NumPy or Dask arrays."""
