# Grouped reductions

**Problem.** xarray reduces each group by itself, so every group had its own steps, and each of those decoded the chunks again. Means over 3,000
districts took 27 s against Dask's 0.2 s. Users pay for fuel, so the price was wrong too. Prices are deterministic, so each figure is one run.

| case | before | after | the change that gives it |
| --- | --- | --- | --- |
| Day-of-year mean of chunks that span the time axis, in plain means | 288 | 1.1 | labels in the kernel |
| Means of 200 regions, in global means | 144 | 1.5 | the same |
| Steps for hourly means of 87,600 values | 88,286 | 4 | the same |
| Steps for 3,000 districts | 3,037 | 3 | the same |
| Seconds for means weighted by 58 masks, on a loaded machine | 95 | 1.4 | sparse factors |
| An anomaly by `groupby.map`, in anomalies by subtraction | 19.5, and 28 once the subtraction was cheaper | 0.7 | batching, with its sorted copy |

## Labels in the kernel

A step gets a label for each position, as a table or as an expression, and adds each value to its group's exact sum. A row with one label
takes the vectorized path of a plain reduction. Since the sums are exact, results have the same bytes as before, for any blocks.

The difficulty is the size of the partial results. These designs were compared on paper, and only the last was built:

| design | why not |
| --- | --- |
| Every block writes all groups | A monthly file would write 366 fields for a day-of-year mean, and an append to a `resample` would change every step. |
| flox's cohorts: groups that have the same blocks share their merges | Blocks that drift against the year give each day its own cohort, which is the old plan again. |
| One partial result, of which each merge reads a part | Partial results have no fixed size, so no byte range can be selected, and each merge would fetch the whole blob. |
| Tiles of consecutive groups. A block's step writes a tree with one section for each tile that it touches. | Built. |

A tile ends where no block spans the cut, so monthly files still give one tree of merges for each month, and selecting a month reads only its files.
It also ends at 2^20 results, and every eight blocks. None of these rules looks at later blocks. A tile that one block completes needs no merge.

A variance takes two passes, as without groups. With lazy labels, no view can fetch a group's mean, so it subtracts sums of 32 digits in one pass.
That reports zero if the deviation is below about 10^-15 of the mean.

## Sparse factors

A product with a factor that is at least three quarters zeros becomes a grouped sum. If each cell has few entries, they form layers, which are read in
storage order. Otherwise the cells are gathered. In a dense factor, zero times NaN is NaN, so a second sum counts the values that are not finite.

## Other reductions, and `map`

A median needs all samples of a group. The data is copied once, sorted by group within each block, and the groups of one size form one array.

`map` cannot call its function once on such an array, since the function may use its group's coordinates. It calls it for each group, and then stacks
the expressions that differ only in their keys and constants. A Python function in an expression prevents that, so xclim's growing season still has 892 steps.

Groups of more than 2^21 elements in a block keep their own steps, which they fill anyway.

One thing was lost: a file's step for a monthly mean used to equal its step for a plain mean, so a job could reuse the other's. Their programs now differ.

## The resulting design in detail

### Groups

A grouped `sum`, `mean`, `min`, `max`, `count`, `any` or `all` reads each chunk once, whatever the number of groups and the shape of the
chunks, and a `std` or `var` reads it twice. So do flox's `xarray_reduce` and `groupby_reduce` with these functions, and a product with
weights that are mostly zero, such as region masks. Other reductions copy the data once, and handle all groups of one size together.
`groupby(...).map` calls its function once for each group, and computes small groups together unless that applies a Python function.

The labels may be a lazy variable for those nine reductions, which then need flox, as with Dask. Without `labels` or bin edges, the distinct labels are computed at once.
With lazy labels, counts and the extrema of integers are floats, since an empty group has NaN.
A sum or deviation of a `Dataset` omits its variables of times, such as `time_bnds`, and of text, such as some grid mappings.
