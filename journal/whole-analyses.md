# Whole analyses

**Problem.** Of 14 analyses that were written as a new user would, 5 ran unchanged. The others needed a community library, a missing operation or
another file format. [Grouped reductions](grouped-reductions.md) have their own entry.

## Packages

A function that cannot be copied by its source gets its package mounted, and is then named. Copying is tried first, because a step imports a package again
each time. A step compiles each package once. Mounting a ZIP file was rejected, since pint and others open their data files by path.

cftime and Numba are compiled, and the runtime cannot load extensions, so both have substitutes in pure Python, which tests compare with the originals.

These went wrong on the way:

- platformdirs needs `os.getuid`, which WASI lacks, and cf_xarray imports matplotlib, which cannot read its data from the runtime's archive.
- xclim depends on numbagg. Once that was mounted, xarray preferred it. Accelerators are no longer mounted as dependencies.
- xsdba checks that the time axis is one block only for Dask arrays. Without a hook, it would adjust each block by itself.
- Dask's tokenizing replaces the fields of a dataclass by copies, in which `MISSING` is another object.
- Parsing a function's source again for each of 60 calls took 11 of the client's 16 s for xclim's growing season. It is now cached.

### Changed settings

The client copied a package's variables of listed types, and left the others at their import-time values, which gave wrong values for a changed DataFrame.
A longer list would also have missed deleted keys, closures, and a default argument that refers to a changed list. Copying every variable fails for locks,
and for paths from `__file__`. Comparing in the sandbox would compare objects of two versions of pandas.

So a new process imports the package and runs the step's script, and the client compares a digest of each variable with its own. It copies those that differ,
compares again, and refuses the function if a difference remains. That takes about 2 s for each distinct state, and twice that after such a copy. An object
whose state cannot be read, such as a database connection, always differs. Installed packages are not compared, since their caches change with every use.

## Differences from NumPy

- With edges, NumPy's weighted histogram subtracts cumulative sums, so every bin after a weight that is not finite is NaN. The lazy one now does the same.
- Dask ignores a negative axis among the keys of `map_overlap`'s `depth`, and we used it. It is now refused, since either meaning would surprise someone.
- With lazy labels, flox cannot tell an empty group from one with only NaN. A second count of the labels now does, as xarray without flox expects.
- A failed precondition, as for an SVD of NaN, is a lookup of a reserved index, which the client names. An instruction of its own would change the kernels' hash.
- The streamed `to_zarr` with `_Unsigned` already worked, and only got a test.

## Archives

Each reader takes its metadata from the format's usual Python package, and the kernels decode the chunks. The comparison with cfgrib found a wrong value:
the crate `grib` applies the decimal scale factor to a constant field, which ecCodes stores unscaled, so 273.5 became 2.735. The kernel clears that factor.

With FFT and SVD, the module grew from 0.70 to 1.15 MB, and with GRIB2 and Parquet to 2.5 MB. Those four are now in a second module, and the first has 0.81 MB.
Replacing ruzstd by the C library halved the price of a mean over a zstd store, from 11,047 to 5,478 credits. Eight other computations kept their bytes.

The kernels are built for `wasm32-unknown-unknown`, for which conda-forge has a standard library. They link wasi-libc's mathematical functions.

## Times

These are single runs, in seconds, on a shared machine at a load of 20 to 100. Hashfold has 4 slots, and its times include the upload. Dask uses threads on all
32 cores, and its times include Numba's compilation. The Python runtime was already compiled, which takes about a minute. All values were equal.

| analysis | cases | Hashfold | Dask |
| --- | --- | --- | --- |
| atmospheric circulation | eddy fluxes | 2.0 | 32.1 |
| climatology | window, two groupers, anomaly | 6.3, 0.3, 0.7 | 16.3, 17.7, 22.1 |
| zonal statistics | flox, districts, masks | 1.2, 0.3, 1.2 | 18.2, 0.6, 1.7 |
| regridding | xESMF | 4.3 | 21.1 |
| indicators | thresholds, spells, season, return levels, drought | 2.5, 3.2, 13.1, 1.9, 2.0 | 29.8, 8.3, 6.4, 2.3, 5.6 |
| variability | correlation, SVD, spectrum, histogram | 3.8, 1.2, 0.9, 0.6 | 9.5, 1.6, 1.1, 0.3 |
| forecasts | RMSE, CRPS | 2.2, 2.8 | 4.3, 2.7 |
| own functions | filter, mapping, fit, dataclass | 1.6, 2.8, 3.8, 0.5 | 0.4, 2.5, 12.9, 0.2 |
| rechunking | explicit, automatic | 4.4, 3.9 | 2.5, 1.9 |
| archives | GRIB2, GeoTIFF, references, Icechunk, Parquet | 2.0, 0.3, 0.3, 0.6, 3.0 | 1.0, 0.3, 0.2, 0.3, 0.2 |
| bias adjustment | quantiles, scaling | 68.1, 5.6 | 14.1, 3.2 |

The target was that no case is slower than Dask on the same idle cores with its inputs stored, and that the median case is three times as fast. It was not measured in
that way, and the median here is 1.2. These bottlenecks are known:

- xsdba ranks values in a Numba loop, which is interpreted. That is 40% of a native profile with the substitute. The remedy is to compile such loops to WebAssembly.
- The growing season applies a Python function to each year and block.
- Grouping by a column imports flox, which took 3.4 s in a profile, and computes the labels in two more jobs.
- Rechunked output is downloaded, and compressed by the client. Four threads now overlap the two. That gain was not timed by itself.

## The client's time

Each expression held the set of all selections under it, so a recurrence over 3,650 days took 1,197 MiB. A set of over 256 now counts as one member, and it takes 75 MiB.

After an append to a Zarr store of 100,000 chunk files, opening it and running a mean takes 5.6 s. So a million would take about a minute, against a target of 10 s.
Listing takes a third, lowering 37%, and the lookup of hashes and the submission the rest. All are linear in the chunks. No remedy was built: it needs cached programs
for Zarr's blocks, as series of NetCDF files have, and a listing that does not call `stat` from Python.

## What still fails

With lazy arrays, 88 of the 98 tests in xarray's `test_duck_array_wrapping.py` pass, and xarray marks 7 others as expected failures. `argsort`, `searchsorted` in a lazy array, and
`isin` with lazy candidates fail. The array API's own tests were not run, and lazy arrays have no `__array_namespace__`. These also end in an error:

- `rolling_exp`, indexing by a lazy integer array, and the chunk manager's `blockwise`, `reduction` and `scan`;
- flox's functions other than the nine of [the manual](../docs/python.md#groups), and xrft's windows, which are Dask arrays;
- GRIB1, kerchunk's Parquet references, and Hive-partitioned Parquet as one dataset.

Icechunk's virtual chunks pass through the client, so their sources are not the original files.

The package of `c489607`, which `pin_kernels` names, could not submit for a while, because the binary job status had gained fields. Nodes now serve the old layouts,
which `released_clients.rs` checks against frozen types.

## Failed steps

A receipt states a result, so a failed step has none. `export --ancestry` now writes such a step without one, and `replay` repeats the failure. Both exit with 1, so no
script takes the bundle for a confirmed result. A signed statement of a failure was rejected: a step that reached a limit has no outcome to sign. A bundle with only the failed
step's inputs would need their values published. For a Python function, `rerun_locally` already downloads only those.

## The targets

| target | status |
| --- | --- |
| Every analysis runs unchanged, with equal values | Met: 11 of 11. Regridding needs ESMF from conda-forge, without which xESMF cannot be imported. |
| None is slower than Dask, and the median is three times as fast | Missed. It was never measured on idle cores. At a load of about 100, bias adjustment, the growing season, rechunking and the archives were still slower. |
| A failed step can be debugged locally | Met, with `export` only for the whole ancestry. |
| Submission within 10 s after an append to a million chunks | Missed, and not attempted again. Each chunk is a file with its own line in the graph, so listing, lowering and submission must all become incremental. |
| Conformance tests, with a list of failures | xarray's, as above. The array API's were not run. |
