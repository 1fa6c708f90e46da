# A restored rolling backup lacks uploads without a report

**Found by** the independent test of the operator's tools.

**Trigger.** An object is uploaded during a rolling backup, after all holders of its replicas and its record were copied. The backup is restored.

**Expected.** `ok-to-stop` refuses until the operator runs `acknowledge-loss`.

**Observed.** The object is `not_found`, `ok-to-stop` agrees, and every node is healthy (3 of 3 runs).

**Cause.** Restored nodes keep their incarnations, and `crates/node/src/maintenance/losses.rs` counts a disk as lost only if its incarnation
has changed.

**Control.** The uploads precede the first copy, and stay readable.

**Possible fix, not attempted.** Record an accepted rollback in the disk ledger, and count each segment as lost whose holders were all rolled back.

## Related leads

- After a restore that lost log entries, `delete` kept surviving uploads with "it was uploaded again during the deletion". Their epochs
  are probably above the epoch in the older log. Any unnoticed rollback may have that effect.
- After a rolling backup of seven nodes was restored, `wait` of a finished job did not return within 100 s (3 of 3 runs, no control).
  Its recomputation waited for "a reachable copy of 1 inputs".
- A cluster of more than 24 nodes can still [discard the newest copy](../bugs/restore-discards-newest-copy.md) if that node starts late.
