# Lazy xarray on WebAssembly kernels

**Problem.** An analyst's xarray script should run on unconverted files, give the same bytes for any
chunking, and recompute little after an append. `docs/python.md` has the current figures. The timings
here are from a shared 32-vCPU machine at a load of 40 to 70, so only ratios within a run mean much.

## One interpreter instead of one kernel for each operation

A kernel for each NumPy function would store and hash every intermediate: an anomaly's weighted mean
is 15 instructions over the whole dataset. Instead a step gets a small program, and evaluates it on
rows of 512 values, so only reductions are ever stored. Reductions that read the same data share a
step, which halves the decoding for a weighted mean and divides it by five for a trend.

Indexing, transposing, broadcasting, reshaping and windows are all one expression, a map of index
arrays, which the client composes down to the stored chunks. So `groupby`, `resample`, `coarsen`,
`rolling` and sparse regridding need no code in the kernels. The cost is that a rolling mean does
work in proportion to its window, and decodes a chunk once for each block whose windows overlap it.
`array-lines.md` replaces that for sums and extrema.

## Exact sums

| option | state for each result | verdict |
| --- | --- | --- |
| `float64` accumulator | 8 B | Depends on the order. |
| Fixed-point superaccumulator | about 270 B | Too large for a climatology of a million cells. |
| Binned reproducible sum | about 48 B | Reproducible, but its result is defined only by its code. |
| Two `float64` with error-free additions, and a sparse map of big integers for what overflows them | 16 B | Chosen. The result is the correctly rounded sum, which anyone can check with `math.fsum`. |

Only the last was built. A partial sum is stored as one value or as `float32` where that is lossless.
Variance takes two passes: exact sums of squares would make it incremental, but need big-integer
arithmetic for every result.

## Speed

The first guess was that inflating dominates. Nanoseconds for each `float32`, in Wasmtime, median of
7, on a shuffled chunk with a compression ratio of 1.8:

| `zlib-rs` (kept) | libdeflate (C) | `fdeflate` | `zune-inflate` | `miniz_oxide` |
| --- | --- | --- | --- | --- |
| 2.7 | 3.5 | 3.6 | 3.8 | 8.6 |

The guess was wrong: a profile put the row loops at 8.0 times the inflater's time. LLVM vectorizes
them for WebAssembly but does not unroll them, and left `f64` to `f32` rounding scalar. Padding rows
to groups of 16 and writing the two conversions with intrinsics, measured together, gave 6.4 times.
Evaluating `float32` expressions in `float32` lanes is the largest gain not yet tried.

After an append, the time went to opening files: 16 ms each in h5netcdf and xarray, against 1.3 ms
to build and plan. Caching each file's dataset by path and version cut opening to 1.2 ms.

At 10 GB in 581 files, on an idle machine, opening was 13.8 s of a cold run's 23.9 s. Up to 16 new
interpreters now fill the cache first, and the run takes 14.0 to 16.1 s.

The next guess was that hashing every local file again dominates an appended run. It does not while the
files are in the page cache: 10 GB take 0.33 s, and caching the hashes left the run at 2.1 to 2.2 s. The
cache was kept for datasets beyond the page cache, which would be read from disk every night. That gain
was not measured.

## What failed

- A property test found that a Python `float` as `scale_factor`, which Zarr's JSON yields, is rounded
  to `float32` before xarray multiplies. Treating it as `float64` differed in the last bit.
- Quantiles passed in a development environment and failed in a clean install: xarray hands a chunked
  array to `numpy.nanquantile` only if Dask is importable. Dask is now a dependency that never runs.
- `polyfit` with missing values indexes by a data-dependent mask, which cannot be lazy. Hence
  `fit_trend`.
- `numpy.unique` on the indexes of 8-million-element blocks made one test take 58 s. A sort and a
  binary search for the chunk boundaries took it to 7 s.
- The modules were not reproducible at first: Cargo unifies features across the packages of one build,
  so `procedures/build.sh` builds one at a time.
