# Released jobs kept an idle node above `--memory`

## Found by

The independent test of limits.

## Symptom

After 16 released jobs with 88 MB of literals each, a node of 1 GiB had 1,741 MiB.

## Cause

A base counted as 250 bytes for each step, whatever its literals, arguments and names.

## Fix

A base counts the measured size of its tables, and so does a job that arrives as a delta. Saving a base drops those of released jobs. The node ends at 425 MiB.

## Cost

A graph with long arguments needs a larger `--memory-cache` to be a base.

## Test

`literals_count_toward_the_memory_for_bases`.
