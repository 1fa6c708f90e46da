# Uploads and removals of diverged logs

## Problem

After an unnoticed rollback, two majorities commit different entries. If the log with an earlier deletion prevailed, its tombstone revoked an upload
that the other majority had confirmed later. All 20 such uploads were `not_found`, and their copies were collected within seconds.
[No rule can order the two requests](open-bugs/returning-nodes-undo-deletion-after-rollback.md#why-no-rule-is-right-in-both-orders).

## Options

| option | verdict |
| --- | --- |
| The upload always wins | It silently undoes the deletion in the other order. |
| Only pause the collection | The bytes stay, but clients get a final `not_found`, and nothing finds the objects again. |
| Each returning node lists its own grants | That list must be durable before the node replaces its log, and has no bound. |
| Derive the disputed uploads from the surviving log, and let a person decide | Chosen. The log gains one range of entries. |

## Design

A node that discards committed entries saves a report in the same write that replaces its log. It cannot commit the report first, since the cluster may need
its vote. It publishes no lease and collects nothing until the log has the report. A disk that is found to be stale reports too, because it keeps its objects.
The state keeps the reports' IDs, so a repetition after a restart is ignored, and the entries from the divergence to the last report.

An upload is disputed if all of these hold. None needs a new row, since each row of the table has the index of its entry.

1. One of those entries wrote its last tombstone. A later deletion by its tenant therefore ends the dispute.
2. Its record has an upload that this tombstone revokes. A later upload ends the dispute too.
3. The epoch of that upload may have been current at the divergence or later. An older upload precedes both logs.
4. It may still have a copy. That excludes what the surviving majority both uploaded and deleted.

A read of a disputed upload fails with the code `lost` and a message that names the ways out. The first version answered `unavailable`, which clients retry:
each read then waited for its whole timeout, although only a person could end the state.

A restored tree brings back the entries that the same entries removed, whatever their epochs, because a client that finds a tree stored sends none of them.
The restoration is an ordinary upload with an epoch token from before the listing, so it cannot undo a concurrent deletion.

## Limits

- An upload from the last two epochs before the divergence is disputed even if no lost entry repeated it.
- An upload is not disputed if its lost epoch exceeds the tombstone. It stays readable, which [can undo a deletion](open-bugs/returning-nodes-undo-deletion-after-rollback.md).
- A repeated upload of a stripe is lost if the other majority has collected more than four of its shards.
- Disks fill while the divergence is open.
