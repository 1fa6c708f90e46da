# The stored bytes omitted the records that one holder lacked

## Found by

Simulation seeds 31007873 on b44077c, and 31032172 on 7084543 with the changes of 7963fb7, 391e413 and 26727bf.

## Symptom

Sequential uploads exceeded a quota, and `storage` would have printed too small a total.

## Cause

One holder summed each segment. In the first seed it had missed a write during a quick restart, and the substitute that had the record
stopped next. In the second, its disk had been rolled back, and no node had noticed.

## Fix

Every holder sums each of its segments, and the greatest sum counts.

## Test

The two tests `stored_bytes_include_the_records_that_*` in `crates/replication/src/tests/quotas.rs`.

## Cost

A measurement decodes three times as many records, and a reply has a sum for each segment, so the protocol version is 7. The total can
still be too low until a repair if each responsive holder of one segment lacks a record that no responsive substitute has.
