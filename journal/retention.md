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
