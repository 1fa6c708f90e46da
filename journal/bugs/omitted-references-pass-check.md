# The check of an Icechunk merge accepted the earlier chunks

## Found by

The independent test of the bucket writes.

## Symptom

No released Icechunk shows it. If a version ignored the merged references, an uncompressed rewrite succeeded and kept the earlier values.

## Cause

The check compared only the size of one chunk.

## Fix

Every reference must be in the merged session.

## Test

`test_merge_that_omits_the_chunks_of_the_nodes_is_an_error` in `python/tests/test_icechunk.py`.
