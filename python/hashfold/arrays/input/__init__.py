"""Opens files as lazy datasets.

- `dataset` opens the files that `listing` finds, which `netcdf` and `zarr_store` index as chunks;
- `grib`, `geotiff`, `parquet` and `references` do that for other formats;
- `decoding` applies the CF `conventions` to each file, and `combining` and `series` join the files;
- `versions` and `cache` decide what is known about an unchanged file, and `remote` stores it.
"""
