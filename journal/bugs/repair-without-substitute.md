# Repair never restored the third copy beside a full holder

## Found by

The independent test of storage.

## Symptom

With one of five disks full and another replaced, a fifth of the blobs kept two copies for good. A drain beside a full node never ended.

## Cause

Repair and handoff sent objects and records only to the three holders, and repeated a pass with the same nodes after a refusal.

## Fix

Both replace a holder that refuses with the next node among the first nine in the order. A handoff uses only nodes ahead of its own.

The first attempt also replaced holders that did not answer. With 1% packet loss, each timeout then sent a node's whole share to
substitutes, and the seeded fault test of replication no longer converged in ten minutes.

## Test

`repair_uses_a_substitute_for_a_full_holder` and `a_drain_uses_a_substitute_for_a_full_holder` in
`crates/replication/src/tests/intact_copies.rs`.

## Cost

None. A copy on a substitute counts as misplaced until its holder has space, as after a write.
