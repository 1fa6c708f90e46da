# A backup's pages had no limit in bytes

## Found by

Reading, in the independent test of backups.

## Symptom

The records of 2,500 failed steps made one file of over 8 MiB.

## Cause

Pages were limited only by their number of entries, and a record can hold a long diagnostic.

## Fix

A page ends at 4 MiB, and a node's reply to the driver at 2 MiB. So the driver holds about 40 MiB of records, which `--memory` does not count.

## Cost

Large records take more requests.

## Test

`large_records_fill_pages_of_a_bounded_size` in `crates/hashfold/tests/membership/backups.rs`.
