# Operations along an axis, and described results

**Problem.** Cumulative sums, filling, interpolation and run lengths were refused, and a rolling mean's cost grew with its window.
The figures are the CPU seconds of single runs over 47 million values, on a machine at a load of 60 to 120, so they vary by tens of percent.

## Whole lines instead of carried state

A blocked scan would pass a state from each block to the next, and need a partial form for each operation. The quantile already gathers
whole lines through staged copies, so every new operation is a function of one line. It is independent of chunking by construction. The
price is a copy, which is why `cumsum` and `prod` are 3 to 4 times as slow as Dask's. A blocked scan was not built. `argmax` and `polyfit`
are compositions of existing reductions, and copy nothing.

A window's blocks overlap instead of spanning the axis, so appending stays incremental. Its sum is exact, so a term can be
subtracted again, and results have the same bytes as those of the summation of each window.

## What was slow

| change | operation | before | after |
| --- | --- | --- | --- |
| Rows stored contiguously and transposed in batches; output streamed; plain additions where a test shows them to be exact. These were not timed separately. | rolling mean of 31 | 9.9 | 4.3 |
| The same | quantile | 2.3 | 1.8 |
| An operand that is cut in space no longer cuts the files' blocks. The benchmark's input also stopped using `%`, which is slow in WebAssembly. | dry days | 52 | 17 |
| xclim's single-pass run lengths instead of its `cumsum` and `ffill` | dry days | 12.5 | 8.6 |
| A stage before `unstack` | `percentile_doy` | 38 | 25 |

The wrong guess was that the new functions would dominate. The large costs were blocks whose boundaries crossed: a month of all cells
against all months of some cells. Their union made each step decode a file, or fetch a tile, for a small part of it.

## Results

A Zarr store as the result would open anywhere, but needs regular chunks, so months would be copied again and steps would span files.
The result is instead a tree of references to the existing tiles and a JSON file, which costs one step and moves no data. The computation
hash of a computed array is kept beside it with a hash of its values. In `attrs`, arithmetic would have copied it to other values.

## A second pass over the kernels

**The benchmark was wrong.** Dask reused its open files, and HDF5 keeps 64 MiB of decoded chunks for each. Its repeated `mean` took
0.23 CPU seconds, against 0.48 on newly opened files. Each run now opens them again.

The figures are the node's CPU seconds in release builds, the better of two runs, at a load of 25 to 75. The changes were built together, so
a row names those that the profile credits. Every result kept its bytes, except the weighted quantile, whose sums have another order.

| change | operation | before | after |
| --- | --- | --- | --- |
| Reducers with a partial form, which are merged in order | `argmax`; `first` | 1.25; 1.84 | 0.43; 0.48 |
| A row's runs are cached, and readers share decoded chunks | `interp`; `percentile_doy` | 3.19; 24.8 | 0.59; 11.0 |
| Lines are written once complete, tiles are read in windows, and large buffers hold `float32` | `cumsum`; `prod`; `ffill` | 2.86; 1.74; 2.64 | 1.23; 1.08; 1.64 |
| Explicit vectors for comparisons, which the compiler had left slow | dry days | 8.71 | 5.36 |
| Selection instead of a sort | weighted quantile | 3.37 | 2.13 |

Sorting lines of 10 samples with the standard library was slower than two selections, 3.9 against 3.1 seconds in `percentile_doy`. A
sort without branches took 3.0. Taking rows along an outer axis when the inner one is short gave a rolling mean 7% and the others nothing, and was removed.

System time varied from 0.05 to 6 seconds between runs. It is nearly all the kernel zeroing new pages for stored intermediates. So a scan
cannot reach twice Dask while its input and its result are stored. Carrying a state through a fused expression would avoid both, and was not built.
