# Roots, pins and tombstones

## Problem

The deletion of [deletion.md](deletion.md) lost confirmed data without any node failing.

| fault | cause |
| --- | --- |
| `put NEW` beside `delete --recursive OLD` left NEW unreadable in 20% to 30% of trials | Uploads were not ordered with deletions at all. |
| The deletion of a killed node later destroyed a `put` | The next request completed a pending deletion. |
| `upload` skipped files that were deleted, and `get` returned them | Revocations were in leaderless records, and one replica was trusted. |
| One tenant's deletion failed another's upload | A marked copy refused writers for 0.5 s. |
| Deletion failed under a stream of jobs, and read every job | It required an unchanged job count, and nothing said which job needed an object. |

Nothing could be released either. The main job must not pay for the fix, and an unchanged graph must not write a
record for each input.

## Options

| option | why not |
| --- | --- |
| A pin row beside each copy, for each root | Its core was model-checked for one object. But each job writes three rows for each input, and handoff, repair, scrub and the migration must all carry the rows. A deleted object stays readable on a holder that missed the tombstone. |
| The same, with jobs that keep earlier roots alive | Every nightly job uses the first night's module, so the first root never dies, and neither do its replaced inputs. |
| Mark and sweep from the log | Each deletion reads every retained job, which by default is every job. |
| A pin in each entry's record for each parent tree | A file that is in 150,000 directories gets a record of 5 MB. |
| Deletion excludes submissions with a lock | A stalled deleter stops the tenant. |
| Roots and tombstones in the log, with pins as a lazy index | Chosen. |

Only the last was built. Two observations made it simpler than the first:

- **A tombstone is as cheap as a publication.** Both are a row on every node. With tombstones in the log, a removal is one
  atomic entry, nothing is left to complete, and a stale replica can only cause a miss, which is searched anyway.
- **A pin need not keep anything.** The root does that from its log entry on. A pin only tells a removal which roots to
  read, so it can be written late, shared by any number of roots, and be too wide. The migration then needs no pass over
  the disks: old jobs are simply roots that are not indexed yet.

The price is a read barrier in each upload and download, a log entry for each request that uploads trees, and permanent
rows for removed objects.

Expiry uses a clock in the log that the leader advances by 4 s after it has waited 4 s. Wall clocks may be set to any
time, and hourly ticks would have made short durations useless.

## Measurements

`hashfold-bench audit --steps 200000 --input-size 2KiB --nodes 5`: 48,505 inputs, 2,001 outputs, and 970 changed inputs on
the next night. Release builds ran alternately, three times each, on one 32-core machine at a load average of 75 to 150, so
the makespans are mostly noise. The parent of this change already has the new billing and reviews.

| seconds | e766293 | parent of e754459 | e754459 |
| --- | --- | --- | --- |
| cold, CPU time of all nodes | 20.0 to 22.2 | 27.7 to 29.1 | 28.2 to 29.6 |
| cold, makespan | 3.4 to 4.8 | 5.3 to 6.7 | 4.6 to 6.4 |
| unchanged, CPU time | 0.47 to 0.56 | 0.31 to 0.50 | 0.38 to 0.77 |
| unchanged, makespan | 0.76 to 2.06 | 0.84 to 1.01 | 0.58 to 1.25 |
| next night, CPU time | 3.0 to 3.3 | 3.4 to 3.9 | 3.0 to 3.4 |
| next night, makespan | 1.2 to 1.7 | 1.8 to 2.2 | 1.5 to 1.9 |

Retention adds nothing measurable to a cold or next-night run. The 7 s over e766293 are in its parent too. The higher CPU
times of the unchanged run are probably the indexing of the cold job, which can overlap with it; that was not isolated.

| job | records read by the index | records written |
| --- | --- | --- |
| cold | 50,507 | 50,507 |
| unchanged | 50,507 | 0 |
| next night | 50,507 | 1,942 |

In one run at a load average of 40, releasing those three jobs took 0.33, 0.25 and 0.19 s. Deleting an unused upload took
0.04 s then, and 0.1 s during 20,000 one-step jobs in a development build.

The model of the protocol has 9.6 million states in eight scenarios. Each of its 13 safeguards, and each of the 4 in the
model of collection, is needed.

## What went wrong

- A removal first demanded an answer from every replica that could have a pin. With two nodes down and a third on a new
  disk, even a fresh upload could not be deleted. It now searches all roots instead.
- I treated "a tombstone and no reachable record" as deleted. An input that was deleted, uploaded again and then lost with
  three nodes was not restored from its job's packs. A job now stores the epoch at which it started.
- Confirming a tree stopped writing grants, to keep it from reviving deleted objects. That also stopped it from restoring
  the lost records of the entries.
- Two concurrent releases each kept a shared result for the other's job. The models check only that nothing is lost, so
  they could not show it.
- A deletion reported an object as deleted although it had spared a later upload of it.

Copies without any record are still not collected. A record can read as absent for a while after many nodes return, and
a wrong guess there would remove confirmed data.

## The resulting design in detail

### Protocol

This section is for those who work on `crates/node/src/retention`. The difficulty is that records have no leader, so a
removal could race with a job that starts to use the same object. The control log therefore orders the two.

- A *root* is a job, a version of a ref, or the trees of one upload. It needs everything that its objects reach.
- A *removal* is one deletion or release. A tenant's *epoch* counts its removals.
- A *tombstone*, in the control log, is the epoch in which a tenant last removed an object.
- A *grant*, in an object's record, is a tenant's right to the object, with the epochs in which the tenant last stored it. A
  later tombstone revokes it. Every node has every tombstone, so a stale replica cannot revive a grant.
- A *fencing token* is the epoch that a writer puts into its grant. A client's upload takes the current one. So does an unfinished
  job. An ended job has the epoch of its `Start`, and a protection's is fixed, so a later tombstone revokes every late write and restoration.
- A *pin* is a number in a grant, which the control log maps to the roots that may need the object. Pins spare a removal from
  reading every root. They are written after a job, and only for new objects. Every removal reads a root of which an object
  was absent, or a tree had no copy, at that time.
- A job's *base* is an earlier job that reaches all of its objects, except some of the pins for which the log lists it as an *exception*.
  A release or a sweep skips a job whose base stays, unless a root that it has read is unreadable or has lost an object.

A removal has four steps:

1. It finds the candidates that no root needs.
2. `BeginRemoval` announces them, and starts the tenant's next epoch.
3. It checks them again, against the roots that were added meanwhile.
4. `EndRemoval` writes the tombstones and releases the jobs.

`decision.rs` decides which objects are candidates. A deleted hash or a released result gets a tombstone even if it has no record,
because a pack or a delayed write may create one.

A release must keep uploads, also after the loss of their records. So a pack's manifest lists which of its objects were no uploads,
and the later upload of such a blob is logged. The pass that writes pins also *classifies* a job's trees: it logs the uploads among their
entries, so the others are known to be none. `AddRegrants` logs that a removed object was stored again, so that the loss of its record
is reported as `lost`.

A new root carries the epoch through which its node has compared the announcements with its objects, and the log rejects a
stale one. So either the removal sees the root, or the root sees the announcement. A request that names an announced object
waits for the removal, and aborts it if it stalls.

No root relies on an earlier store:

- A submission locates every stored object of its graph for the tenant, even if the steps that name it are memoized. For the
  blobs that its base has located, it checks only the tombstones.
- An evaluation starts only if its parent job is not released.
- Each attempt to publish checks the tombstones of everything that the results reach. If an object is removed or its record is
  unreachable, the job stores its results again.
- A large publication takes several log entries. The log rejects each one after a further removal has begun, or after the job
  has ended. Step 3 reads the publications of unfinished jobs again.
- Every deletion ends in a later epoch than its `?epoch=`, and an upload or its client reads the epoch after a read barrier. An object that
  `put` skips is raised to that epoch too, so a delayed attempt of the deletion spares it.

A grant can have an epoch that the log has [lost](../docs/control-log.md#old-copies). A removal that finds one first commits empty removals
until the tenant has passed that epoch. A deletion takes such a blob only if its `?epoch=` was still current when it arrived.

Each node then collects its own copies. It marks a copy, waits, and removes it if every grant is revoked and it has not confirmed
the copy to a writer since the mark. The sweep only proposes candidates for these same steps, so its timing endangers nothing.

`retention_model.rs` and `finality_model.rs` in `crates/control/tests`, and `crates/replication/tests/collection_model.rs`, check
bounded models of this protocol exhaustively.

### Limits

- Every node keeps a small permanent entry for each removed object, each deleted hash that was unknown, each uploaded tree, each
  tree that a job names or returns, each uploaded blob that a job has stored too or whose range of records was ever lost, and
  each removed object that was stored again.
- If an earlier version stored a removed object again, its loss is reported as "not found", unless a client or a job has named it in
  an upload or a graph since.
- A deletion is unavailable while the description of a job that may need its objects is unreachable, or while one of their records
  [may be on nodes that are down](../docs/replication.md#reads). A release then reports `unavailable` too, but releases the job, and the
  cluster removes its objects later.
- A release reads a few jobs, however many are retained. A deletion may read every job that shares a [pin](../docs/retention.md#protocol) with its objects,
  and so may a release if an earlier version indexed those jobs.
- The sweep may keep an unused object until the jobs that share its [pin](../docs/retention.md#protocol) are released.
- A release keeps an object whose lost record was rebuilt, unless a pack's manifest or a [classified tree](../docs/retention.md#protocol) shows that it was no
  upload. A job's trees are classified within about 30 s of its end, and earlier versions recorded neither. `delete` removes such an
  object. An upload that was lost, and that only a job has stored again, goes with that job.
- If all three replicas of an object's record are lost, its copies are never swept. While a job names an object without a
  record, the sweep may skip its tenant.
- Before a deletion, a release or the sweep removes an object, it restores the lost objects of the jobs and trees that may need it.
  If a [pack](../docs/storage.md#packs) cannot restore one, for example while the disks are full, the removal is `unavailable` until it can or
  the pack expires. A lost tree that no pack has does not keep its entries.
- One node admits a tenant's uploads, and keeps their reservations in memory. After it restarts or another takes over, uploads under a
  quota wait for 5 s. An upload that cannot reach that node for 4 s pauses, and is `unavailable` if it is not admitted again within 15 s.
  The bytes that it had stored by then stay, and count toward the quota.

### The sweep

Once an hour, a *sweep* removes what failures leave behind, such as an interrupted upload or the outputs of a cancelled job.
It removes an input after a week if no job names it, so use `upload` to store files for a later job.

Once a cluster has had a determinism fault, the release of a job that failed, was cancelled or started again also sweeps its tenant's
results. Such a job may have stored wrong outputs that its report does not list.
