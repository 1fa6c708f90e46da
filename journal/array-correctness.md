# Right numbers from arrays

**Problem.** A review and public bug reports gave 22 scripts in which the array layer returned a wrong
number or refused ordinary input. The first design had taken "the same as xarray" as the definition of
right, and had passed `compat="override"` to avoid loading lazy variables. Both were the root causes.

## Variables without the combined dimension

| option | verdict |
| --- | --- |
| Always broadcast them along it, as `data_vars="all"` does | Never wrong, but `area.sum()` grows by the number of time steps in every existing script. |
| Compare on the cluster when a result uses them | Opening stays free, but the shape cannot depend on the answer, so a gain that differs could only be an error. |
| Refuse any difference on opening | Refuses archives whose files carry their own creation time. |
| Compare on the client, and add the dimension if they differ | Chosen. |

Only the last was built. Opening each file again to decode a grid would cost about 15 ms a file, so
the client hashes the stored chunks and the expression above them, which also covers `preprocess`. It
decodes only when hashes differ, once for each distinct pair. `combine_by_coords` was replaced, since
it keys files by their first label in a dictionary, and so drops one of two that start together.

## Missing data

Masking every integer variable's default fill value would turn every count into floats. Ignoring it
averages -32767. So a variable of up to 2^20 elements is searched on opening, and the kernels fail on
the value in a larger one.

The first guess was that an absent Zarr chunk with a null fill value is always lost data. It is not:
xarray writes integers with a null fill value, and zarr-python then omits every chunk of zeros, so an
ordinary land mask has absent chunks. Only a leftover temporary file tells the two apart. xarray gives
floats a NaN fill value, so for them null is unusual, and is refused.

## Trends

Centering in a first pass is the textbook cure for cancellation, but it makes every term depend on all
samples, so an append would read everything again. Instead each product is split into its rounded value
and its error, and each sum also returns its own rounding error. That keeps about 32 digits until the
final subtraction, for 11 accumulators instead of 5. Offsets in days were themselves rounded, so they
are now microseconds. On 120 files of 30 x 96 x 192 `float32`, a trend's price rose from 21,938 to 44,938
credits.

## Long chains

A sum of 365 arrays overflowed Python's stack, and longer ones would overflow the kernel's, so both
now keep their own. On the same files, an anomaly's weighted mean cost 20,482 credits with recursion,
and 23,525 with a stack of operands. The first guess, that looking up operands on every row was the
cost, was wrong: a precomputed schedule gave 23,045. The cost was scanning a concatenation's selector
three times a row. Suspending the scan at the first choice that is not computed gave 20,630.

## xarray's other libraries

xarray picks Dask and flox by options of the whole process. `__array_namespace__` would turn away numbagg
and bottleneck, but neither flox nor `.chunk()`. Setting the options around each call is not safe with
threads. So `xarray_hooks.py` wraps the few functions that choose, and changes only calls with a lazy
array. Two of them are private, which the upper bound on xarray's version and the tests guard.

## Pinned kernels

Pinning only the module is not enough, since masking and trends are in the programs that the client
writes. While the first kernels are pinned, the client writes the first programs. The test compares
result bytes and computation hashes with those that the earlier package recorded.

## The metadata cache

Not caching files younger than three seconds would have turned off parallel opening right after a
download. They are keyed by their content hash instead, as are all files on tmpfs.

## What the differential test found

Comparing only the end of a chain would let a last-digit difference flip a later comparison, so each
link is compared with xarray's result for the computed previous link. After the scripts' faults were
fixed, it found that booleans could not be padded, shifted or masked, and that squaring and rounding
booleans gave the wrong dtype. Its first oracle for quantiles was itself wrong between two opposite infinities.

## The resulting design in detail

### Lazy operations

An operation along an axis needs no `.chunk(time=-1)`. An operation may change `.chunks`, but `map_blocks` gets the blocks that `.chunk` set. The cost of a rolling sum, mean, count, minimum or maximum along one
dimension does not depend on the window, but that of other rolling statistics does. `idxmin` and `idxmax` compute at once if their labels are not numbers.

`"auto"` keeps the blocks of an axis, unless a block would exceed 128 MiB. As with Dask, `svd` gives the reduced decomposition.
`bincount`, and a histogram without edges or a range, compute the range of the values at once.

Anything else raises `UnsupportedOperationError`, including a conversion to Dask and `numpy.asarray(array)`. Importing
`hashfold` wraps the xarray functions that would hand a lazy array to Dask, flox, numbagg, bottleneck or opt_einsum. Other
arrays are unaffected.

An assignment to the `.values` of a lazy array changes that variable, which stays lazy. As with NumPy, values that you hold stay shared
with the variable after an item assignment or `.load()`. An operator such as `tas += 1` gives the variable a new array, and leaves them as they were.
`.to_numpy()` returns an independent copy.
As with Dask, a change to a selection or a transposition, such as `tas.sel(...)[...] = 0`, does not change `tas`; use `tas.loc[...] = 0`.
The masked elements of a `numpy.ma` operand are missing values.
