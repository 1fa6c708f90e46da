# An independent test of the file readers and the native planner

## What failed

| trigger | effect | outcome |
| --- | --- | --- |
| A Parquet row group with a damaged row count | Rows were omitted. | [Fixed](bugs/parquet-row-count-is-trusted.md) |
| The greatest `float32` in GRIB2, and two CCSDS flags | Values differed from cfgrib's. | [Fixed](bugs/grib-marker-reads-as-data.md) |
| A GeoTIFF that GDAL converted from NetCDF | It was refused. | It opens as in rioxarray. |
| Parquet files of which only some have a column of strings or times | They were refused, although an absent column of numbers was filled. | The column is null in those files. |
| More than 1,000 dependent reductions | `RecursionError`, as with `ca8a570d` at Python's default recursion limit. | A deep plan runs on a thread with a sufficient stack. 20,000 levels are tested. |
| Some damaged Parquet footers | pyarrow aborts the process. | [Open](open-bugs/parquet-footer-aborts-client.md) |
| A flipped bit in the levels of a Parquet page without a checksum, or in their length in its header | In three files, wrong values where pyarrow fails. | Documented. Refusing repetition levels in a flat column would catch two, but the format does not forbid them. |

Two other ways to plan deep chains were rejected. The crate `stacker` switches the stack under the Python callbacks, and Python 3.14 checks its bounds. Unwinding and retrying would add the steps of a partly planned tile twice.

## What held

- About 300 files with variants that the seeded tests lack: Gaussian, reduced, rotated and projected GRIB2 grids, ensembles, PNG packing, fields with no or one value; cloud-optimized GeoTIFF, extreme `nodata`, palettes, files of tifffile and Pillow, damaged strips; nested, dictionary and decimal Parquet columns, page checksums; Zarr filters, empty arrays and empty chunk files. Apart from the failures above, they read exactly or were refused by name.
- 500 GeoTIFF files with a flipped bit in a tag gave no wrong value. One raised a plain `TypeError`.
- 120 random chains with blocks of a few elements, and 240 new seeds of the differential tests.
- 19 analyses on each of 12 series whose 20 files differ in length, dtype, packing, fill value, chunks and codecs, with and without the cache. Also eight analyses on uneven Parquet row groups.
- 35 operations on empty and one-element selections raised no panic.
- After an append or a rewritten chunk or file, five analyses ran 3 to 17 of their 53 to 655 steps again.
- A result, a published dataset, stored datasets, Zarr stores and a NetCDF file that `ca8a570d` wrote open with their values.
- A loop of 200,000 `Graph.add_step` calls writes the same bytes as `ca8a570d`, in 1.0 s of CPU time instead of 0.9 s.

## Changed tests

`test_a_new_file_opens_only_its_neighbors` no longer bounds the blocks that a second night lowers, since the cache of programs is gone and every block is planned again. The other changed tests are as strict as before.
