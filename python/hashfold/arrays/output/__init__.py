"""Makes xarray write results whole or not at all.

- `hooks` wraps `to_netcdf` and `to_zarr`, whose lazy variables `computing` computes;
- `value_hooks` checks the values and labels, by `appending`, `encodings` and `relabeling`;
- `zarr_hooks` and `zarr_output` write the arrays to a `staged_store`, which is a
  `staged_directory` or a `staged_object_store`, and `postcondition` reads that before its commit;
- `staged_files` and `local_zarr` commit local outputs;
- `templates` refuses `compute=False` over existing data, and fills a new store's template;
- `legacy_backups` refuses the templates that crashed programs of earlier releases have left.
"""
