# Nodes grew with every job of many modules

## Found by

The independent test of limits.

## Symptom

With 600 modules, each small job added 100 MiB to every node, up to 2,000 MiB with `--memory 1GiB`.

## Cause

A heap profile showed 128 MiB of live data in 650 MiB. Each thread has sparse pages of its own. The allocator made them from freed memory that it had not purged yet,
which then stayed resident. Loading all modules at once started 500 threads.

## Fix

| change | growth for each job |
| --- | --- |
| A tenant loads four modules at a time. Writes of outputs still start about 70 threads. | 45 MiB |
| Also a forced purge above 60% of the memory, and of ranges below 2 MiB | 15 MiB, to 997 MiB after 38 jobs |
| Instead of the forced purge, no purge delay above half of the memory | None from about 520 MiB, in 45 jobs |

A limit on Tokio's blocking threads was rejected: compilations and a hung disk could take them all.

## Cost

Above half of `--memory`, freed pages are zeroed again on each use.

## Test

No test in CI measures this. The script that found it does.
