# A write with `compute=False` still changed data that was not its own

**Found by** the [independent test of functions and templates](../functions-and-templates-check.md).

| symptom | cause | fix |
| --- | --- | --- |
| After another write had replaced the template or corrected its coordinates, computing the returned object restored the old coordinates and overwrote the values. | The computation is an ordinary write with `mode="r+"`, which includes the coordinates. | It first compares the stored coordinates with the template's, and raises `ConcurrentWriteError`. |
| `to_netcdf(compute=False)` overwrote a stream with data, and a Zarr store behind a URL with `#mode=nczarr`. | Only regular files were checked. | Those targets are checked too. |
| An unfilled template of a stored result had that result's `hashfold_computation`. | The attribute was copied from the source. | A template's lazy variables omit it. |

Omitting the coordinates from the computation, as xarray does, would have put its values under the other write's labels. The comparison takes no lock: a replacement during the job
is overwritten as by any later write, with values and labels that agree.

**Test.** `test_computation_keeps_a_store_whose_labels_changed`, `test_deferred_netcdf_write_keeps_a_stream_or_a_zarr_store_with_data` and `test_unfilled_template_names_no_computation`.
