# xclim's longest run of a masked cell was 0

## Found by

The independent test of analyses.

## Symptom

`longest_run` gave 0 instead of NaN for a cell that is missing on every day.

## Cause

The substitute for `statistics_run_1d` replaced every undefined summary by 0. xclim does that only for a line without NaN.

## Fix

The summary stays NaN if the line has a missing value.

## Cost

The statistic of a floating-point mask is a new computation, with one more reduction.

## Test

`test_runs_with_missing_values_agree_with_xclim`.
