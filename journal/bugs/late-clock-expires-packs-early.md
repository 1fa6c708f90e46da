# One node with a late wall clock made a job's packs expire early

## Found by

The independent test of the operator's tools.

## Symptom

With one clock 30 days behind, a finished job's packs were gone after 40 hours, and three lost disks then lost inputs.

## Cause

A node renewed packs at the later of its clock and the pack horizon, so the horizon's next advance passed them.

## Fix

A pack is renewed at the horizon plus the retention. Each hour, the leader advances the horizon by the hour that it has measured. A
wall clock only sets the horizon's origin, before the first pack, because the packs of earlier releases have wall-clock times.

## Test

`packs_last_for_their_retention_whatever_the_wall_clocks_read` in `crates/archive/tests/cluster/main.rs`.

## Cost

One log entry an hour instead of one a day. Packs last longer by the time for which the cluster was stopped or an unfinished job held
the horizon, and by up to an hour for each change of the leader.
