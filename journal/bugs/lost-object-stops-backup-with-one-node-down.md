# Once one object was lost, the backup stopped while any node was down

## Found by

The independent test of continuous backups.

## Symptom

With a lost object and one stopped node, no round completed, and a synchronous backup withheld every result.

## Cause

A round counted an object as lost only if every member had answered, and it repeated that proof every minute.

## Fix

Fewer than three silent nodes cannot hide an object that has all its replicas or shards, so one that no other node has counts as lost. With more, the object's own holders must prove the loss.

## Cost

None. Such an object still keeps `is_current` false, and is tried again every minute.

## Test

`a_backup_after_a_loss_continues_while_a_node_is_down` in `crates/hashfold/tests/membership/backups.rs`.
