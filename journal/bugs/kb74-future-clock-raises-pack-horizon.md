# A leader whose clock was in the future raised the pack horizon for ever

## Found by

Reading the code of the packs' expiry.

## Symptom

Finished jobs' packs were deleted at once, and new packs did not expire until real time caught up.

## Cause

The leader proposed its wall clock minus the retention as the horizon.

## Fix

The horizon advances by measured durations; see [late-clock-expires-packs-early](late-clock-expires-packs-early.md). That also resumes
the expiry in a cluster whose horizon is already in the future.

## Test

`packs_last_for_their_retention_whatever_the_wall_clocks_read` in `crates/archive/tests/cluster/main.rs`.

## Cost

None beyond that fix.
