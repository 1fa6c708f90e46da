# A restore that was interrupted and repeated never finished

## Found by

The independent test of the operator's tools.

## Symptom

Some nodes had joined the restored cluster when all lost power. The operator marked every directory again, and no node served.

## Cause

The two groups had different cluster IDs, which a restore refused to combine. A late copy could also join only the direct successor of its cluster.

## Fix

The state lists all its restore points. A restore accepts the copy of an earlier cluster whose log ends at or before such a point, and prefers the later cluster's log.
A second mark keeps the first one's nonce. The earlier copy keeps its incarnation only if the later log has that nonce, and no later copy has heard from its node.
Otherwise it counts as a lost disk.

## Cost

One restore point in the state for each restore.

## Test

`an_interrupted_restore_can_be_repeated_and_keeps_every_disk` and `a_copy_from_before_an_earlier_restore_counts_as_a_lost_disk` in `crates/control/tests/cluster/restores.rs`.
