# The history check

**Problem.** The simulation replaces the gateway, TLS, the sandbox and the disk, and its checkers
share the system's assumptions. We needed a check from outside, based on the documents alone.
[testing.md](../docs/testing.md) describes the result.

## Choices

- **One attempt at one node, over the JSON API.** The product's client verifies downloads and retries
  elsewhere, which would hide a node's wrong reply. Findings 1 and 2 were each one such reply.
- **No linearizability search.** Objects and publications are written once, so each promise is a
  comparison with the time of the first acknowledgement, in linear time.
- **Proxies, not network namespaces**, so that CI needs no privileges. A proxy learns a connection's
  source from `/proc`. The first version read the socket table for every connection. With 32 clusters
  at once, slow reads caused reconnections and more reads, up to a load average of 2,000. It now reads
  the table only during a partition, once for all connections.
- **Half of the clients avoid silent nodes.** At first one paused node absorbed all six clients, and
  the other nodes got about 10 requests a second.

## Findings

No run returned a wrong result, or two results for one computation.

| | seen | cause | fix |
| --- | --- | --- | --- |
| 1 | `not_found` and `unknown_objects` for acknowledged uploads, 18 times in the first two partition runs | A cut-off node took one empty holder as proof of absence, while writers on the other side used substitutes. A unit test expected that answer. | Three silent candidates, one of them not marked down, make the answer `unavailable`. |
| 2 | An accepted job was `pending` again on a cut-off node | The status ignored a failed read barrier. | It is `unavailable` instead. |
| 3 | After the loss of 3 of 7, 12 inputs of finished jobs were unreadable and 2 outputs could not be evaluated, against the stated limit of P1 | `Finish` dropped the pack manifest, so nothing could find the packs. | The manifest stays. `get`, `eval` and submissions restore on demand. Eager recovery would decode packs whenever any 3 of 1,000 nodes are down. |
| 4 | After the loss of 3 of 7, a repeated job had a price | The claim in a step's record was the only guard against a second charge. | What a published step demands is free. |

Found by reading: with up to six voters, acceptance trusted recorded holders after the removal of the
highest index. It now confirms trees, and blobs with fewer than three live holders. A test did not
reproduce a loss, because repair of a small data set finished before the removal.

## Broken builds

Each defect was a temporary edit, and the unchanged scenario ran once against it (with an audit
timeout of 25 s).

| defect | edit | scenario | violations |
| --- | --- | --- | --- |
| no verification | `Extent::read_object` returns bytes without comparing their hash | damaged disks | 62: `Correctness`, `FaultReporting` |
| no comparison | a record's merge and the coordinator ignore a second outcome | faulty hardware | 427: `FaultReporting`, `Correctness` |
| no pack | `protect_objects` returns `Coverage::Empty` | minority loss | 34: `Completion`, `Durability` |

SIGKILL keeps the page cache, so only a power loss shows a missing sync.
A build whose `RealDisk` skips `fdatasync` lost power on nine machines, and gave 733 violations of
`Durability` and `Completion`: the nodes did not serve again.

## Runs

On one machine, all eight scenarios passed with seeds 4 to 10, and with seed 1 on the final code. They
take 45 to 60 s together.

On 16 one-core virtual machines, with an unoptimized build:

| faults | requests | violations |
| --- | --- | --- |
| In 90 s: a power loss of the first node and two of all nodes, a partition of 5 and 11, two full disks, a pause, two destroyed nodes | 28,477 | 4 |
| Five more nodes destroyed under load, 7 of 16 in all; audit of accepted jobs | 4,058 | 0 |

The check was repeated after the fixes that followed. On 16 machines
it used release builds and the faults in [testing.md](../docs/testing.md#on-real-machines). No run was
repeated on the same commit with the same seed.

| commit | where | attempts | violations |
| --- | --- | --- | --- |
| `59fecae` | one machine, 14 scenarios, seed 101 | | 0 |
| `6b5d8c0` | the same, seed 101 | | 1: [a stale holder](#a-stale-holder) |
| `6b5d8c0` | the same, seeds 102 and 103 | | 0 |
| `4c4428b`, without the fix | 16 machines, up to two destroyed | 38,245 | 0 |
| `4c4428b` | then 7 of 16 destroyed | 9,738 | 0 |
| `ec843f7`, with the fix | 16 machines, up to two destroyed | 36,501 | 0 |
| `ec843f7` | then 7 of 16 destroyed | 9,560 | 0 |

## False absences

All four violations on 16 machines were `not_found` or `unknown_objects` from the side of 11, for
uploads that the side of 5 had acknowledged during the partition. The writer passed over any number of
unreachable nodes, but the reader counted silent ones only among the first nine, and ignored those
marked down. It needs a minority of three nodes, which no local scenario had.

CI then failed once with the same reply in the scenario with old data directories, which had passed
eight times. A rolled-back node took its own old view for current and answered "no record", while the
third holder was still marked down.

The first fix of finding 1 had patched a case. The rule now follows from a count: an acknowledged record
is on three of nine known nodes, so absence needs fewer than three of them in doubt.

| option | verdict |
| --- | --- |
| Acknowledge an upload only after a read barrier | Unsound: the three substitutes can be cut off just after the barrier. |
| `unavailable` while any three nodes are down | Sound, but nearly permanent at 1,000 nodes. |
| Confine writes to the first 24 nodes, up or down | With 499 of 1,000 down, about one ring segment would be unwritable, against P4. |
| Confine them to the first nine that the view calls up | Chosen. With 1% of the nodes down, about 1 unknown hash in 10,000 is `unavailable`. |

The confinement first broke the restore after the loss of 49 of 99, which ran before the nodes were
marked down. A failed write now waits up to 10 s for a new view. One unit test expected `not_found`
with three of seven nodes down; it now expects `unavailable`.

## A job that finishes before the loss

`submit`, the loss of 3 of 7, and then `wait` failed for a job that had already finished: its report and
1 in 35 of its outputs had three replicas only, and a fast job had no pack at all. P4 held to the letter,
and the simulation exempted such jobs. Now a submitted job waits for its acceptance, and `wait` rebuilds
the report from the publications and recomputes lost outputs in a free job. Packing every report would
have put an erasure-coded write on the path of every job.

Removing the simulation's exemption failed 16 of 6,000 seeds, with three causes. A tenant that had deleted
anything was authorized without restoring from packs. A rebuilt report showed another job's publication
as if this job had executed it twice. A recomputation that exposed a fault was not reported.


The changed unit test is as strict as before: every hash still
has one expected answer, and another test requires `not_found` with two silent nodes. The count's
premise can fail beyond two failures, which [guarantees.md](../docs/guarantees.md#limits) states.

## Second check

Both false absences needed a placement that the random load reaches about once in a run, or never. So
six new scenarios aim at such placements: they upload 200 or 300 blobs through chosen nodes, and read
each through the others. The audit became stricter: every submitted job counts as packed, `get`
precedes `eval`, and the loss of a minority no longer excuses `not_found`.

| defect | scenario | violations |
| --- | --- | --- |
| `proves_absence` ignores the count of nodes in doubt | minority uploads, 3 of 7 | 798 |
| the same | minority uploads, 5 of 13 | 665 |
| the same | lost disks | 21 |
| the code before the recovery of finished jobs | loss after the finish | 114 |

A file size limit fails writes with `EFBIG`, so it never ran the code for `ENOSPC`. A tmpfs in a user
namespace does, and outlives a killed node because another process owns the namespace.

| | seen | cause | fix |
| --- | --- | --- | --- |
| 5 | After the loss of 3 of 7, `wait` for a finished job never returned, in 3 of 5 runs of that code. | The new recovery recomputed a lost output of a job without packs, and waited for an input that was lost too. | No recomputation without live packs, and a poll waits at most 10 s for it. |
| 6 | On 16 loaded local nodes, 26 objects were unreadable after a replaced disk, a restart of all nodes 10 s later, and then the loss of two. | Repair had not reached the new disk, so three failures overlapped, which is beyond P1. In a traced repetition, its repair waited 3 s behind a routine comparison. A restart forgets that a repair is urgent. | The procedure now waits for repair before the restart, as the runbook asks. |

After that fix, all 14 scenarios passed in 12 runs with different seeds. They take 86 s together on 32
cores at a load average above 100, and 13 minutes of CPU time.

## A live holder without the object

In one of four runs, `get` of a packed input failed for good after the loss of 3 of 7. Its record still named
a live substitute, which had handed its copy to three nodes that were then lost, so nothing started a restore.
A download that finds no replica now restores from the packs. That was checked by hand, by damaging the last
live replica; no test forces it.

## A stale holder

After the loss of nodes 4, 5 and 6 of seven, `get` answered `unavailable` for 120 s for one input of two
accepted, finished jobs, although a pack had it. Its record on the survivors listed the holders 3, 5 and
6, but node 3's index showed that it had dropped its copy. A download restored from packs only if no
recorded holder was reachable. Up to two failures this is harmless, because a fetch then asks every node.

A download that finds no replica now restores the object, and the client's retry reads it. The timing
is not reproducible from the seed, so the fix was checked on copies of the failed run's data directories:
`4c4428b` stayed `unavailable` for the 15 s of the test, and `ec843f7` returned the object at the second
attempt.

Why this record was stale is not proven. [Two causes](replica-handoff.md#stale-holder-lists) were later
reproduced and fixed. Downloads, exports and provenance now share one path that restores and reads
again, and a test of whole nodes forces it.

## Third check

Elections, membership changes, record reads, handoff and restoring had changed. So the documents' promises
were compared with the checkers again.

| promise | gap | added |
| --- | --- | --- |
| P1 to P4 for thunks created at run time | Only static graphs. | An await of a tail call, with an input that only a lazy step reads. |
| A failure is memoized. | Only values had to stay in the memo table. | Failures too. |
| A range read returns verified bytes. | None was sent. | One before each submission. |
| Each answer is paid for once. | Only a repetition of returned outputs was checked. | Two concurrent jobs on one long step, the first often cancelled. |
| I10 across a change of the voters; relays, hubs and the grid | No loss of a minority followed a change, and no local cluster had over 13 nodes. | Four scenarios. Their nodes start without slots, so the jobs are certain to be unfinished. |

| | seen | cause | fix |
| --- | --- | --- | --- |
| 7 | Two jobs paid 731 and 729 credits for one step (seed 207). | The holders had the claims `[A, B]` and a substitute `[B]`. A successor or nested run restored a charge from one replica. The first guess, that the two writes had not met, was refuted by the record logs. | It writes the record back, and uses the union. |
| 8 | After the loss of 3 of 7, `eval` of an accepted job's output stayed `unavailable` (seed 208). | A record names only the step's first job. That was a `run` without packs, and its description was lost. | Search the packed jobs. |
| 9 | Two disks of seven were replaced and repaired, and three other nodes lost: 11 reads of finished jobs' data failed. | Only unfinished jobs are packed again. | None, since it is beyond P1 and P4. The stated limit was too wide, and is corrected. |

Fixes 7 and 8 have tests of whole nodes that fail without them. Fix 7 costs a successor 0.09 to 0.28 s for
120,000 to 141,000 leaves, in `bench statistics --input-size 1KiB --kill 2` on a loaded machine. The makespans
were 1.61, 2.03 and 1.71 s with it, alternating with 1.79, 1.66 and 1.91 s without. Marking confirmed claims in
the record would avoid that write, but would change the format and leave more steps unpaid after a failover.

Two failures were not the product's. Four scenarios with partitions timed out in one run, because the proxies
read a socket table of 29,000 lines for each unknown connection, which stalled every link. With a table
inflated on purpose, the old proxy failed again, and a lookup by `sock_diag` passed. In another run (seed 206), a
paused node died of SIGHUP, which nothing in the repository sends, in the second in which the run's shell exited.

| defect | scenario | violations |
| --- | --- | --- |
| no verification | damaged disks | 35 |
| no comparison in a record's merge | faulty hardware | 2,773 |
| no pack | packs, 25 nodes | 291 |
| `proves_absence` ignores the count | minority uploads, 3 of 7 | 638 |
| the voters change without packing again | packs, after growing; after removals | 295; 83 |
| every claimant pays | processes | 19 |
| a candidate still needs a removed node's vote | removal | 0 |

The last defect needs a crash within one commit, which a test that polls over HTTP does not hit.

| commit | where | violations |
| --- | --- | --- |
| before fix 7 | one machine, 20 scenarios, seeds 202 and 205 to 207; 67 nodes, seed 204 | finding 7 |
| `beec957` | seeds 208 and 209 | finding 8 |
| `6f592ab`, `546cb32` | 11 seeds from 210 to 221; 67 nodes, seed 218 | 0 |
| `e7c0cd1` | seeds 222 to 224; 67 nodes, seed 225 | 1: a lost claim, seed 223 |
| `e7c0cd1` | 16 machines, up to two emptied, 36,757 attempts | 0 |
| `e7c0cd1` | then 7 of 16 destroyed, 11,156 attempts | 1: two jobs paid for one step |

### A lost claim

With seed 223, two jobs started on one graph 140 and 84 ms before three of seven nodes were destroyed, and both
paid for its long step. The survivors' logs had the second job's claim on three nodes, and the first job's on
none. The case on 16 machines is probably the same, but its history was not kept.

A claim that survives any minority needs a log entry or a pack for each paid step. Waiving
charges while three nodes are down would make a large cluster free, and would not cover a job that was cancelled
before the loss. So the waiver is for each key: a step is free while the first three voters of its record are all
down or unreachable. That is one key in 35 with three of seven nodes lost, and almost none with three of 1,000.
The check itself is unchanged.

## 16 machines, commit e7c0cd1

With power losses, a partition, two full disks and two emptied nodes, 36,757 attempts in 111 s gave no violation. With 7 of 16 machines destroyed at once, 11,156 attempts in 59 s gave one: two jobs paid for one step, before billing searched earlier graphs.

## Runs on 12 machines

These results are from release builds on 12 two-core virtual machines, with `--clients 16 --audit-timeout 90`,
each on a fresh cluster.

| faults under load | duration | attempts | indefinite | violations |
| --- | --- | --- | --- | --- |
| a power loss of one node, a partition of 2 and 10, a power loss of two nodes that return empty | 115 s | 44,009 | 874 | 0 |
| a power loss of one node and two of all nodes, a partition of 5 and 7, a paused node, two nodes emptied | 184 s | 72,235 | 7,143 | 1, of `Billing` |

An indefinite attempt is a timeout, a connection error or a retryable refusal. In the violation, a tenant was not
charged for one step of 489, which cost one credit. That build did not charge a memo hit whose
[cost was unreachable](../docs/billing.md#unreachable-records), but this cause was not confirmed.

## Fourth round, commit b7dea1a

Instance reuse, incremental jobs, the sweep and buckets were new, and the previous check had preceded the last commits.
[testing.md](../docs/testing.md#on-real-machines) has the four runs on 12 machines. None had a violation.

The recorder's graphs are too small for [incremental jobs](../docs/graph-files.md#incremental-jobs). So during the first three runs, another client ran
294 nights of 1,230 steps, changed 12 inputs each night, and released the old jobs. Every output and each tenant's sum of bills was exact.

`e766293` had filled one of the clusters with the upgrade fixture's history and a job of 10,001 steps. Its 50 recorded queries had the same
answers after the upgrade. Its uploads and bundles were intact, and its 11 graphs verified and ran again at no charge, also after every disk
was replaced. After the loss of five disks, the large job still returned all 2,001 outputs.

These runs leave out faulty hardware, buckets, quotas, changes of the members, the hourly sweep, and clusters of over 12 nodes. The
power loss of all nodes took one machine after another. A job that was meant to span the upgrade finished before it, so that
case ran only on one machine.

### Checks on one machine

These ran on commits from `784657b` to `dcc5710`, and found no fault of the product.

| subject | check |
| --- | --- |
| Instance reuse | 13 modules print their initial state and overwrite it. They then exit, trap, or exceed a limit. All 104 cases repeated their outcome, and equalled those of `e766293`. |
| The line parser | 1,500 files with mutated lines gave the hashes and exit statuses of `e766293`. |
| Incremental jobs | 300 random nights with two tenants, releases, deletions, budgets, restarts, and files of unchanged size and time had the expected bytes, hashes and prices. Others covered a suspect node, evicted values and prefixes. |
| The sweep | A build that sweeps every 300 ms kept all data of the upgrade fixture, of a history with pauses and crashes, and of slow uploads. |
| Buckets | No request reached a server outside the list or followed a redirect, and no log or data file held a secret. |

### Broken builds as patches

The seven defects above are now patches, which `crates/history/mutants/check.sh` applies. All are caught, the last one by a test of the control
log. The uploads through a minority no longer catch the false absence, probably because an upload now waits for a majority. The scenario of
lost disks does. After removals, the voters' change without packing was not caught either, but after growth it was.

A trial that emptied five of 12 disks and let them rejoin reported three violations, which were the checker's own. It did not know
the code `lost`, and required unpacked objects to survive. `--emptied-minority` now declares that case.

### Timeouts under CPU overload

On `3f4bf0b`, 15 of 24 scenarios timed out at a load average of 200 to 400 on 32 cores. Median uploads took up to 3 s, the clients'
timeout, before any fault. Their histories have no wrong answer. The only violations are three evaluations of an audit that exceeded
15 s while the median took 9 s. With priority over other processes, all 25 scenarios of `4df3fd4` passed in 127 s.

We suspected packs on demand, the detection of slow nodes and takeover. So six clusters ran
`promises_hold_while_processes_are_killed_and_paused` concurrently on one shared core, and after 167 s on four. All six recovered and passed.

| release build | first 20 jobs (s) | finished jobs | CPU time with the clients (s) |
| --- | --- | --- | --- |
| `952d223`, before these changes | 151, 146, 142 | 147, 164, 175 | 55, 58, 56 |
| with them | 158, 144, 154 | 176, 152, 180 | 63, 60, 63 |

The slowdown is therefore older than these changes. Under overload, healthy nodes report a slow CPU, and the CPU probe took about 6% of
the nodes' CPU time in one profile of all scenarios. Neither was changed.

## Fifth round: limits, shares, backups and churn

### Promises and their coverage

| promise | before | now |
| --- | --- | --- |
| P1 to P4, memoization, job states, error codes, deletion, isolation, exact bills, budgets | checked | checked |
| A month's bills stay within the limit. Only new work beyond it is refused, and its jobs finish. | no | A third tenant, whose limit rises slowly. Two of its clients race with budgets of none, 0 and more, and evaluate unpaid steps. |
| A ref's version is unique, and keeps its object. | checked | Also `--if-version`, and the absence of a deleted version. |
| A recipient reads exactly while a job is shared. | until `unshare` | Also until an expiry, and in later reads. |
| A protected upload survives any minority. | no | In the load, and 100 blobs before the loss of 12 of 25 and 33 of 67 nodes. |
| `diff` classifies every output. | no | Against the native results. Not the causes or the arrays' values. |
| Priorities and weights starve no job. | no | Every job has a random priority, which its status must repeat. Tenants have the weights 1, 3 and 20. |
| A current backup has everything that was confirmed. | a test of its own | The whole audit runs on the restored cluster, after churn, in both modes. |
| P1 to P4 with stripes, steady churn, slow nodes, and partitioned jobs over the grid | no | `long_runs.rs`. These take minutes, so CI omits them. |

Still unchecked by the history: the proportions of weights and priorities, revocations, quotas on storage and queued work, the expiry of
jobs and packs, refs by date and in graphs, a recipient's own jobs and borrowed objects, incremental jobs, estimates, receipts, buckets,
the loss of four shards, the loss of a site with a backup that is not current, and the end of a month. Other tests cover them without this load.

Each new rule has a unit test in which one wrong reply violates it (`checkers/tests/features.rs`).

### Findings

| | seen | cause | fix |
| --- | --- | --- | --- |
| 10 | Bills of 443 credits under a monthly limit of 90, in each of three runs. | An evaluation had no budget and reserved nothing. A job with a budget of 0 made its steps known, and `eval` then executed and charged them. | Under a limit, an unpublished step is evaluated with a budget of 0, which suffices if it is paid for, and otherwise again with the free credits. Giving every evaluation the free credits would have serialized an auditor's requests with the tenant's jobs. |
| 11 | A running job was `pending` in the restored cluster. | A backup has no packs, so the job is accepted again. | None. The manual now says so, and the checker permits it across a restore. |

Three failures were not the product's:

- The load set the limit again after the first of two audits had removed it and spent more (seed 504). It now stays removed.
- The scenario with slow nodes first waited for an outlier, and timed out after 180 s at a load average of 140 (seed 502). It now only logs the verdict.
- A paused node died of SIGHUP, as in the third check, in a run whose shell had exited (seed 503). The sender was not found.

### Runs

Debug builds on one machine of 32 cores, at a load average of 100 to 290. "CI" is the scenarios outside `long_runs.rs`, without that of 67 nodes.
"Partitioned" is `HASHFOLD_MIN_PARTITIONED_STEPS=2`. The first commits were rebased before they landed.

| commit | seed | scenario | attempts | indefinite | violations |
| --- | --- | --- | --- | --- | --- |
| before fix 10 | 501 | processes; churn; asynchronous backup | 21,775 | 1,950 | 104: finding 10 |
| with fix 10 | 502 | CI, 25 scenarios | 139,756 | 23,499 | 0 |
| the same | 502 | churn; both backups | 12,321 | 610 | 1: finding 11 |
| with the recovery of resumed runs | 503 | stripes; 66 nodes; synchronous backup | 9,186 | 354 | 0 |
| the same | 504 | CI, partitioned | 136,724 | 18,556 | 1, the load's own |
| `fca97fef` | 505 | CI, 23 scenarios | 128,237 | 16,807 | 0 |
| `fca97fef` | 506 | churn; synchronous backup; 2 slow nodes of 9 | 17,828 | 1,133 | 0 |
| `5ec517a6` | 507 | the other two of CI | 9,796 | 1,481 | 0 |
| `5ec517a6` | 508 | CI, partitioned | 136,582 | 23,950 | 0 |
| `5ec517a6` | 509 | the loss of 33 of 67; stripes | 10,869 | 236 | 0 |
| `5ec517a6` | 510 | 2 slow nodes of 25 | 4,726 | 134 | 0 |
| `5ec517a6` | 511 | asynchronous backup; 66 nodes | 11,126 | 397 | 0 |
| `5ec517a6` | 512 | CI, 25 scenarios | 148,575 | 26,069 | 0 |

The slow nodes were paused for 90 ms of every 100. On this overloaded machine neither cluster named them as outliers, also not that of 25 nodes,
where response times count. So these runs check the promises with slow nodes, but not the paths that avoid an outlier.
