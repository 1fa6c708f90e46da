# The whole-node simulation

## Problem

The design was reviewed by reasoning only, and each crate's own fault tests stop at its boundary.
P4 fails between crates: a coordinator, a record and a pack each behave, and a job still hangs.

## Options

| Option | Verdict |
| --- | --- |
| Simulate only the state machines, as first planned | Rejected. Retries, timeouts and wiring live in the async drivers, and so did about half of the bugs below. |
| `turmoil` or `madsim` | Not tried. One has an unstable file system, the other needs patched dependencies. |
| Production nodes on one tokio thread with a paused clock, over `Transport` and `Disk` | Chosen. It needed one replacement, for `tokio::sync::watch`, and repeated exactly from its first run. |

A seed costs about 0.3 s. Its profile is flat (allocation 12%, hashing 5%), so it was not optimized.

## What it found

| Symptom | Root cause | Fix |
| --- | --- | --- |
| No leader after a power loss and a lost minority | The commit of a voter change was never synced, so the survivors restarted in the joint configuration. | Apply a change only after a write has recorded its commit. |
| The same | A learner had the longest log, so no voter met the starting poll's requirement. | A learner's uncommitted entries do not count. |
| The same | A node that missed a change counted its poll among voters that no longer exist. | Count in the newest membership. |
| A result lost after two failures | A draining node that was down for a second was removed without a handoff. | Wait 15 s. |
| A job succeeds with outputs that are gone | They became durable early, and lost all three holders before `Finish`. | Confirm them again after any node fails. |
| A wrong result after a double execution; a bogus budget error | A published output ignored the fault of an ancestor. | It does not when every step must be checked. |
| A wrong result after a double execution, once in 30,000 seeds | A late copy of a step made its tail call, took the rest from the memo table, and counted as the check. | Such a report is no execution. |
| A call waits for 30 minutes | The peer restarted without a reset; or its disk hung while it answered pings. | A process nonce; give up when the node is marked down. |
| An await retries forever | An input that was listed twice counted as the explanation of a missing awaited value. | Ignore the repetition. |
| The same | Only the first nested run ignored records whose bytes were lost. | Distrust records at every depth. |
| The same | A nested run blamed an input tree; or the worker's disk was full. | After four misses, distrust records and move the step. |
| The same | The coordinator's disk was full, so its cache dropped a lazy argument's thunk each time. | Pin what was found missing. |
| A job hangs with nothing assigned | An output that its worker had made durable demanded no ancestor. | It demands their outcomes until it is settled. |
| A job costs more than all its steps | A restored charge had a provisional key, and the same execution was charged again. | Charge only under the resolved key, or not at all. |
| `verify` of a returned result says `not_found` | Two holders of its record were wiped, and the third was silent. | An inconclusive search is `unavailable`. |
| A node that is cut off uses all its CPU | With fewer than three reachable nodes, each placement searched the whole ring. | Stop at the number of qualifying nodes. |
| 70 nodes take minutes to start | With two failure domains, each placement searched the whole ring. | Search 64 positions. |

Yield came from new kinds of graphs and faults, not from more seeds. The first harness failed about
1 seed in 70, and 2 in 5,000 after fixes. Nested thunks, lazy arguments and nodes that are cut off
then failed 10 in 3,000. When 12,000 seeds passed, disabled disks and the price check failed 12 in 3,000.

## Wrong guesses, and errors in the checker

- The first repeated await was blamed on a nested run that named the tree instead of its missing
  entry. That was a defect, but the seed still failed: the cause was the repeated input.
- The P1 checker first required every result that a client *read* after the loss, even of a job that
  had finished before three or more nodes vanished. P1 does not cover that. It now requires the
  outputs of jobs that finish after the loss is detected: 2 s after a destruction, and 12 s after a
  disk hangs. Inside that window a job can still succeed with outputs that need recomputation.
- The simulated network first lost a reply silently, which TCP cannot do. It now fails the call later.
- A node that is removed while it is down counts as one of P1's two failures.
- Disks that ignore every sync break elections before any result is lost, so they trip only the P4
  checker. The `no-sync` patch removes the sync of objects alone.

A seed is a weak regression test: any change to a node reorders its messages. Two hung seeds passed
after an unrelated commit, and the bug returned in a third.

## Runs

About 29,000 seeds ran on earlier harnesses. On the final one, each batch of 5,000 used the newest build:

| First seed | 100k | 105k | 110k | 115k | 120k | 125k | 130k | 135k | 140k | 145k | 150k |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Failed | 8 | 6 | 0 | 2 | 1 | 1 | 1 | 0 | 0 | 0 | 0 |

The failures are in the table above, apart from one error of the checker.

Seeds 200,000 to 223,999 then ran on one build, and one failed. A coordinator's disk hung in an idle
cluster. No entry needed its sync, so it was never marked down, and its outputs never became durable.
A job that runs for a minute now proposes an empty entry, which the hung node fails to sync.

Seed 300178 found a node with a full disk whose log still had preallocated space, so it was never marked
down. It lost an awaiting step's thunks on every attempt. A node now refuses steps while its cache cannot
write. Seed 310152 was an error of the simulated network: a connection attempt to a machine without power
never timed out.

Seed 322452 lost data. A deletion listed the tenant's trees while four of five nodes were down, took the
one reply for the whole, and deleted entries of a tree that an accepted job used. The listing now needs
all but two nodes. Seed 332719 never elected a leader: two of the three survivors were marked down, so all
three ranked themselves first, and the first rank had no jitter. Seed 331743 was an error of the checker,
which assumed that a loss is detected in 2 s; it now waits for the detection.

Seed 411862 exceeded the limit of real time: on a full disk, every cached object caused another attempt to
write the whole queue, 30,000 in all. Only the background task retries now.

The first attempt at 100,000 seeds failed three times in its first 20,000:

- 1008516: the leader's disk hung in an idle cluster. Substitutes kept their copies marked while they tried
  to hand them to it, and so refused every retried upload. The empty entry now comes from the leader of any
  idle log, not from a running job.
- 1002205: with an execution timeout shorter than its steps, each level of awaits repeated its timeouts for
  every retry of the level above. Nested runs now inherit the count.
- 1012055: the checker took three other nodes that were down for the detection of the loss.

Seeds 2,000,000 to 2,099,999 then ran on one commit, and four failed:

- 2085196: a leader removed itself and stopped, and a power loss took the commit of that removal from all
  others. They still needed its vote. A removed node now repeats that commit for 10 s.
- 2010975, 2067678: a node that was itself marked down did not count toward the three that start recovery.
- 2029779: the values that a step awaited exceeded the disk caches of 4 MiB, and evicted one another on every
  retry. After a repeated loss, recomputed values are now pinned for a minute. Pinning them only in nested
  runs was not enough, because the awaiting step's own result was evicted too.

With those fixes the same 100,000 seeds passed on 4c4428b. That was no evidence: most fixes leave most runs
unchanged. The next 100,000, from 3,000,000, failed eight times. Seed 3028314 is fixed: a published output counted
as complete while it was lost under a faulted ancestor, and was skipped when it reappeared. The other seven:

| Seeds | Root cause | Fix |
| --- | --- | --- |
| 3040691, 3055275 | The poll at startup counted the wrong voters. | See [control-log.md](control-log.md). |
| 3010235, 3012338 | Three nodes with full disks acknowledged a record in preallocated space, and were then marked down. No search asked them. | See [replica-handoff.md](replica-handoff.md). |
| 3049912 | The last copy of a record was on a draining node. | The same entry. |
| 3054552 | A power loss tore the cached copy of a literal. A nested run named it only through a lazy argument, and never told the job's coordinator, which alone can restore it. | A nested run stops for such an input, and after nine misses of any object. |
| 3042492 | A coordinator that was cut off retried one step every 7 ms. Its successor had long finished the job. | The delay doubles up to 1 s. |

Three first guesses were wrong. The 26-byte object of 3054552 was no entry of the tree that kept being
recomputed: a worker blames every tree input for an object that it cannot attribute. The failing restores of
3042492 ran on the node that was cut off. And the checker was right in 3010235: the inputs were on nodes that
still answered.

Misses are counted for each pair of step and object. With one count a step, a reduce that finds 2,000 lost
inputs one at a time would wait a second for each.

## Biased runs

Another 160,000 seeds, from 10,000,000, failed twice on the same code, both in the startup poll. At 13
core-hours, plain seeds had stopped showing new causes. A temporary patch then let each seed turn on a random
subset of biases: 15% awaits and 15% tail calls, more lazy arguments, literals and trees, graphs of at most 4 or
24 steps, the loss within 100 ms of the last fault, power loss or disabled nodes in 90% of runs, one disability
for all lost nodes, and more changes of members. For the same cost, 199,000 seeds failed 18 times:

| Count | Root cause | Fix |
| --- | --- | --- |
| 13 | Records on nodes that are marked down, as above | All 13 pass on their commit with that fix alone. |
| 1 | The startup poll | Likewise. |
| 2 | Under `execute_twice`, every nested run checked all its steps, and each check of an awaiting step started another nested run. A thunk ran once for each path of awaits to it: 16,000 attempts in a run whose stuck job had 19 steps. | A node remembers the outcomes that it has had checked for the job. |
| 1 | The entries of a recomputed tree evicted one another. Only its root was pinned. | Pin everything that the step stores or fetches after a repeated loss. |
| 1 | **`verify` confirmed a corrupt result.** The step was faulted between its evaluation and the lookup of its publication, and the evaluation's answer was returned without any execution. | Report the fault. |

Two long runs removed every founder, and then expected a node to join that was configured with only the
founders. The simulated operator now configures other peers before removing the last but one. With these fixes,
101,000 new biased seeds passed, including biases toward corruption, large blobs and deletions.

A later batch failed once in 13,000: `verify` of a returned result said `not_found`. The node was cut off from
the leader, still had its lease, and had not heard of the members that held the record. A step or an object
is now reported absent only after a read barrier shows that the view of the search was current.

A registry of checks at the job's coordinator would check each thunk exactly once, but needs leases for
claims whose run fails. Memory on each node needs no message, and makes the count polynomial.

## Review of the wait for detection

Commit 2eec2be made the checker wait until the lost nodes, not any three, are marked down. The wait precedes
only the check of a job that finished before a loss of three or more nodes was detected. P1 and P4 promise
nothing about those bytes, and every check that they do require is unchanged. The wait ends after 30 s and the
check then runs anyway, so it can delay a check but not skip one. A node with a full disk may never be marked
down, and each such job then waits the whole 30 s, which made 3042492 long. Nothing required the detection
itself, before or after that commit; the last check of a run now does.

## Found by reading

- Only the node that committed a fault searched again for the steps that had awaited the key meanwhile. The
  leader now repeats that search, so it survives a crash.
- A job that the log rejected left three replicas of its description and first outputs. Removing them through
  the protocol of deletions would expose a retry's results to its races, for at most 1 MiB of outputs a job.
  The one rejection that a tenant can repeat at will, its quota, is now made before anything is stored.
  A rejection in a race still leaves them, as an interrupted upload does.

## Absence that was proved wrongly, or not at all

The guess for the two "not found" seeds was damage that no read had found yet. It was wrong: a trace of one record showed that the
node had found the damage, cleared the table's marker at once, and remembered the loss only in memory.

| seed | cause | change |
| --- | --- | --- |
| 3032133, 3067321 | The damaged node restarted before its repair, and then counted as complete while the other two holders were down. | The marker stays until the neighbours confirm their comparisons. |
| 3004765 | A search required an answer from the holders of each recent view. One view had only two, and both were then lost. A learner beside two silent nodes had the same effect. | That rule applies only to clusters of under five nodes, where fewer than three acknowledge. |
| 5203611, on a later commit | An upload's record reached one replica of three. The next upload read that replica, sent nothing and succeeded; then the replica was lost. | The query for stored objects writes the records back first. Reading three replicas costs as many messages, and would not show that they are synced. |
| 3008151 | The simulated operator caused two more failures while the ledger still listed a lost disk, which `ok-to-stop` refuses. | It waits for `unrepaired_disk_count`. |
| 5310366, on a later commit | The same operator forgot a removed node's lost disk although its wait for repair had timed out. | The disk counts until a wait succeeds. |
| 3055875 | A deletion took an entry before its tree was stored. The real client starts again, and the simulated one did not. | It does too. The checker still judges each refusal. |

Treating every restarted node as incomplete would need no marker, and would also cover damage to a log's last commit, which looks like
a torn write. It was rejected: after a power loss and the loss of two nodes, no absent object could ever be reported as absent.

## Six failures in three campaigns

Each campaign ran 101,640 new seeds, after the fixes for the previous one. Two failed on b7dea1a, then three, and one on 8c3c8c6.

| seed | cause | change |
| --- | --- | --- |
| 9066115 | A step was resumed after a tail call, and then found its cached input damaged. It kept its continuation while blocked, so it counted as started, and the worker ignored its next assignment. The job never finished. | A blocked step drops its continuation. |
| 9214043 | A deletion from the load phase ran for 16 s, and took effect between the final job's upload and its submission. That order is allowed. | The simulated client uploads once more. The checker still judges the refusal. |
| 10177220 | A step missed an entry that a selection had taken from a tree. Only the selection was repeated, and it names the entry without reading it. | Doubt passes through selections to their source. |
| 10078007 | Two disks were wiped and a third node was lost. An accepted job waited to publish, because the record of an object was unreachable. | Open. The message is probably that of `check_tombstones`. |
| 10034403 | One node had damaged files and another a full disk, and three nodes had joined. A new upload was deleted, and reads of it then answered "unavailable" for 300 s. | Open, and not traced. |
| 11250162 | After a node's removal and the loss of two others, a node kept a copy of a deleted object that had no grant. | Open, and not traced. |

## Campaigns after 437c4ec

| commit | first seed | seeds | failures |
| --- | --- | --- | --- |
| a7966a4 | 24,000,000 | 3,000 | 24001141: an upload [took effect after a deletion answered "not found"](bugs/upload-appears-after-not-found.md). |
| 9c13727 | 25,000,000 | 2,400 | One: the audit required a job's outputs after four of seven disks were lost. |
| ce44c10 | 41,000,000 | 16,000 | Five, which are fixed. |
| e811cb7 | 42,000,000 | about 38,000 | 42010990, which is fixed, and 42010902, where the audit is wrong. |
| bb58cb4 | 44,000,000 | about 47,000 | 44001532, which is fixed, and 44042224. |
| 2ca6597 | 44,000,000 | 100,000 | 44042224, 44050961 and 44071406, which are [fixed](bugs/stale-node-skips-recovery.md). |

The last campaign repeats the range of the one before, so that no failure is left behind. Every broken build was caught: five of the
scheduling builds on 2ca6597, and the others on 007e0ac. `no-pack` was reported by only one of 200 seeds.

## Earlier campaigns

On commit 0debf48, 77 of the 100,000 seeds from 3,000,000 failed. None returned a wrong result, and 57 kept a copy that nothing
needed. Four did not end a sample. These were among the others:

| failure | seeds |
| --- | --- |
| A tenant pays twice for a step, or a job's totals are wrong. | 3032512, 3084196, 3016395 |
| A job's report lacks its usage items. | 3047717, 3070458, 3079445, 3097845 |
| A request for a job times out. | 3025782 |

On commit 9507f5f, a seed with 3,000 nodes forms its cluster, loses 1,499 nodes and then completes a new job without a violation.
It needs 24 GB, and its final checks do not end within two hours.

The broken builds were first reported by these numbers of 200 seeds: `no-sync` 27, `no-comparison` 10, `no-verification` 26 and `no-pack` 4.

## The resulting design in detail

### A run

The seed also selects a scenario. `jobs` mostly runs graphs, and `retention` races uploads with deletions. `runbook` empties one disk after
another as `ok-to-stop` permits, and `emptied-seeds` restarts all seed nodes with empty disks. `full-disks` runs only if it is named: it
uploads until every disk is full, and then reads, deletes and removes a node without adding space. Also by name, `interrupted-removal` cuts
the power during three removals, `writes-after-drain` removes drained nodes that have taken uploads, and `repair-beside-full-disk`
replaces disks while one stays full. `failures-after-repair` stops two nodes as soon as a replaced disk is reported as repaired. In
`wait-after-replacement`, clients download finished jobs' outputs as soon as three emptied nodes are back. In `removed-coordinator`, a
removed node keeps running, and must give up its job. In `restore`, the cluster is restored from a stopped or a rolling backup, without up to two copies.
In `takeover-without-layout`, the root of a partitioned job stops twice, and its first successor reaches no owner.

Three scenarios keep a fault through their jobs, reads and deletions. In `reaches-only-leader`, one follower loses its links to the
others, and in `misses-some-peers` to some of them. In `crash-loop`, it crashes soon after each start. They run only if they are named.
CI omits `misses-some-peers`.

Four scenarios with a fixed sequence check that no root trusts an earlier store. `literal-inputs` names an earlier literal by its hash.
`refs` sets refs while their objects are removed and nodes stop, and `shares` does the same to a recipient's submission.
`inherited-directory` and `publication-outage` release an entry of a directory before its job returns it, and `repeated-deletion` delays
an attempt beyond a new upload. In every scenario, a client locates everything that a job's results reach as soon as they are returned.

Five further scenarios run only if they are named. In `growth`, seven nodes grow to 30 before they can hand off their records. In
`two-outages`, one minority of 33 nodes returns only after another has failed. In `successive-failures`, eight of 72 nodes fail in
turn, and releases and deletions must then succeed. In `steady-churn`, one of 16 nodes fails every 30 s while others return or get new
disks, and in `lost-domain` a whole failure domain fails. In both, each release, deletion and upload under a quota must succeed within
30 s, a dead node must leave, no segment may be reported as lost, and the bills must be exact.
