# A node that could not be made suspect was not tested again, or not doubted

## Found by

The independent tests, by reading.

## Symptom

A doubted node that was down during its arbitration executed again after its return. A node whose suspicion the log
rejected, because too many were suspect, kept its wrong results `ok`.

## Cause

The arbitration ended after one attempt, whatever its result.

## Fix

A rejected suspicion doubts the node's results, and a failed proposal is repeated. A doubted node that was down is
tested when it returns within an hour.

A doubted node that passes its test still executes. It may be healthy, and stopping it would stop two nodes for each
unproven fault.

## Test

`crates/node/tests/cluster/unproven_culprits.rs`: `doubted_node_that_was_down_is_tested_when_it_returns` and
`node_beyond_the_limit_of_suspects_is_reviewed`.

## Cost

None.
