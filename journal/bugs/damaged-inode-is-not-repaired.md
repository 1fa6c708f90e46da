# A file with a damaged inode still counted as a replica

## Found by

The independent test of the operator's tools.

## Symptom

A node that restarted with damaged inodes stayed healthy, and the loss of two other disks destroyed uploads.

## Cause

The open of a store skipped a file that it could not open, and kept its entries.

## Fix

It drops those entries and reports data loss, as for a truncated file.

## Test

`a_copy_whose_file_cannot_be_opened_is_reported_lost` in `crates/store/tests/io_errors.rs`, which earlier expected the report only
at a read.

## Cost

None.
