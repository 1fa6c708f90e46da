# Readers that are exact, or refuse

## The problem

The readers were compared with their reference libraries on a few files, and GRIB2 with a tolerance. A review then found a truncated file that lacked a time step,
reversed rows, the code 3 read as 3.0000002, a TIFF strip padded with zeros, and dropped Parquet columns. Each came from trusting the first message, or a library's default.

## Generated files

Each format has a test that generates a file from a seed, compares every value for equality, and then truncates the file: the values must stay equal, or the
read must fail. CI runs 24 seeds, and `HASHFOLD_FORMAT_SEEDS=0:1500` selects others. Besides the reported bugs, they found these:

- GDAL ignores a truncated `.msk` file, so masked cells read as data.
- SciPy fails on a NetCDF-3 file whose only record variable has records that are no multiple of 4 bytes, if padding follows them.

They missed one bug in 150 seeds. JPEG 2000 fields of 24 bits were inexact, but only in fields larger than the generated ones. Reading the decoder's types found it.

## GRIB2

| option | outcome |
| --- | --- |
| Keep the crate `grib`, set the scale factors to 0, and scale its output in `f64`. | Not built. It returns `f32`, which rounds packed integers of over 24 bits. The kernel already rewrote five fields of its input. |
| Unpack the integers in the kernel, and use libraries only for PNG, CCSDS and JPEG 2000. | Chosen. It is about 120 lines longer than the rewriting was, and adds IEEE packing. |

A chunk is now the sections 5 to 7 of a field, from the earlier section of a reused bitmap on. So the codec needs no field index, and one message can hold several steps.

| JPEG 2000 decoder | of 60,000 values with 24 bits, those that differ from ecCodes | credits for the mean of 900,000 values |
| --- | --- | --- |
| `hayro-jpeg2000`, which computes in `f32` | 674 for noise at two levels, and 6 for a random walk. None differed with up to 23 bits. | 2,336 |
| `openjp2`, a port of OpenJPEG | It does not link for `wasm32-unknown-unknown` without other flags. | |
| `rust-j2k` | None, also with 25, 28 and 31 bits. | 6,001 |
| `rusty_jpx`, which was chosen | The same. It is young, so the generated tests guard it. | 1,420 |

The same mean fell from 300 to 139 credits with simple packing, from 417 to 181 with complex packing, and from 915 to 763 with CCSDS. Estimates have one rate for all packings, which was not fitted again.

Refusing more than 23 bits was the other option, but 24 is the default of ecCodes. The standard does not define a lossy wavelet transform to the bit, so such a field may differ from ecCodes.

## GeoTIFF in a bucket

Opening copied the whole object. The first replacement gave GDAL a Python `opener`. With rasterio 1.4.4, GDAL then opened a world file and silently ignored it, which gave wrong
coordinates. So GDAL gets a sparse local copy instead, with the header, the directories and the values of the tags, and whole copies of the sidecars.

## Parquet

A column's row groups are the chunks of one stored array, whose chunks may differ in length. They were separate arrays, and blocks never span arrays.
The kernel verifies each page's checksum. The client used to do that, by reading the whole column, and only if the first page had one.
The mean of 2 million rows in groups of 1,000 now costs 246 credits, against 114 in one group. For one of ten columns with 500,000 rows, it fell from 535 to 62, against 35.

## Large coordinates

A result's `metadata.json` held every coordinate as text, for each variable. A large coordinate is now one binary entry of the tree, which the variables share, and whose name has its hash.
Three means on 800 x 1,000 curvilinear cells take 0.13 s of the client's CPU time, and Dask takes 0.41 s. A dimension's coordinate stays text, since `hashfold compare` prints its labels.
