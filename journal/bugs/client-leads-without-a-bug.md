# Leads of the clients that needed no change

| lead | finding |
| --- | --- |
| An assignment to `array.sel(...)`, or `y = x.transpose(); y *= 0`, leaves a lazy `x` unchanged. | So it does with Dask. The manual says so. |
| Arithmetic with a Dask operand succeeds. | Its values are right. |
| A region of NaN from memory made a store unreadable. | It was [fixed](region-write-reverts-append.md), and so is [a whole array](overwritten-array-counts-as-lost.md). |
| `interp` differs from xarray next to an infinite value, and at a NaN target. | Infinity is the limit of the interpolation, and a NaN target has no nearest neighbor. The manual lists both. |
| A generator of `shared_inputs` reached only the first step. | It was fixed. `test_every_mapped_step_gets_shared_inputs_from_a_generator` now covers it. |
| `compat="override"` dropped a file with a scalar time. | It was fixed, and `test_override_drops_no_file_with_a_scalar_time` covers it. |
| A file without `units` combines with any. | Nothing in it shows other units, and files that programs derive often lack them. The manual says so. |
| A bucket ingest that skips a known object may not raise its epoch. | It sends the same query for missing objects as `put`, [which raises it](delayed-deletion-takes-later-put.md). |
| A bucket write's connection ends if the server reads nothing for 7 s. | The request is repeated. That timeout bounds how long [an abandoned write](abandoned-write-replaces-newer-objects.md) can arrive. |
| `http://` patterns are not expanded. | HTTP has no listing, and `?` starts a query. The URL is requested as it is, and a missing file is an error. |
| `tas.where(masked > 0)` is refused. | xarray drops that mask silently. The error names `.filled(...)`. |
| Each operation hashes a variable's `.values` while a script holds them. | NumPy reports no writes, so only that detects an edit. `.to_numpy()` returns a copy without that cost. |
