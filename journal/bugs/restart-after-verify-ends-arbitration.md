# A restart just after a failed `verify` ended the arbitration

## Found by

The independent test of the operator's tools.

## Symptom

No node became suspect, and the other wrong results stayed `ok`.

## Cause

The note from which an arbitration was resumed followed the fault in a later entry.

## Fix

The entry that commits a fault [opens its arbitration](../open-arbitrations.md).

## Cost

[That design](../open-arbitrations.md#cost) has it.

## Test

`arbitration_survives_a_crash_at_its_fault` in `crates/node/tests/cluster/open_arbitrations.rs`.
