# The logs of failed steps took every node beyond `--memory`

## Found by

The independent test of limits.

## Symptom

150,000 steps that each logged 8,000 bytes took nodes of 1 GiB to 1,223 to 1,822 MiB.

## Cause

A worker went on executing however far its records lagged, and each log had about ten copies in records, messages and reports.

## Fix

A worker starts no step while its unrecorded logs exceed 1/128 of the memory for graphs, and records them from half of that. Its reports abbreviate logs by the
coordinator's rule. The peaks are now 370 to 729 MiB.

## Cost

While one job floods the records with logs, the steps of other jobs on that node wait for a write too.

## Test

`worker_starts_no_step_while_many_logs_are_unrecorded`.
