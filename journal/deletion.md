# Deleting uploads without losing a job's input

[retention.md](retention.md) replaced this design, and lists its faults.

## Problem

Grants live in leaderless records, and a submission authorizes its inputs from one replica before
`Start`. A deletion between the two would leave an accepted job without its input. The main job must
not pay for the exclusion.

## Options

| option | cost | verdict |
| --- | --- | --- |
| authorize again after `Start` | a second read of every input in every job | too slow |
| a per-tenant lock in the control log | none | a crashed deleter blocks all submissions |
| revoke first, and restore the grant if a job uses the object | none | a crash leaves a running job without its grant |
| list the revocations in the log, with two preconditions | one comparison in `Start`'s entry | chosen |

`BeginDeletion` requires the tenant's job count that the deleter examined, and `Start` the deletion
epoch that the submitter authorized under. The entry fixes each grant's new epoch, so any node can
finish the deletion, and a late repetition cannot revoke a later upload.

## Races that the log does not cover

- **A replica that missed the revocation**, and **a tree uploaded while its entry was deleted**, would
  both pass the usual authorization. A tenant that has ever deleted is therefore authorized from
  merged replicas, over the whole closure. Other tenants send no extra message.
- **Another tenant uploads the same bytes** between a holder's check and its removal. The holder marks
  its copy and then reads the record; the uploader writes its grant and, if the record shows a
  deletion, then stores the replicas again. One of them sees the other. A streamed blob cannot be
  sent again, so if its uploader stalls for over 0.5 s at that point, the upload fails. It then clears
  the record's holders, so that a retry sends the bytes. A crash just before that leaves a grant
  without bytes, so the query for missing objects confirms the copies of anything ever deleted.

The first test on real processes found that small objects freed no space, because the store
compacted only sealed segments. It now seals a mostly dead active segment.
