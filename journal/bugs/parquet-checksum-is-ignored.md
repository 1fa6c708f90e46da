# A Parquet page with a wrong CRC was read as data

## Found by

The independent test of the clients' new formats and operations.

## Symptom

One flipped bit changed a mean from 279.76 to 19053.2.

## Cause

Neither the kernels nor pyarrow's default verify a page's CRC.

## Fix

Every read on the client verifies it. If the first page of a lazy column has a CRC, opening the file reads that column once.

## Cost

A file with checksums passes through the client once for each version. Damage between that read and the upload that leaves the version
unchanged is not detected. The feature `crc` of the crate `parquet` would remove both limits, but changes the kernels' hash.

## Test

`test_parquet_page_with_a_wrong_checksum_is_refused` in `python/tests/test_archives.py`.
