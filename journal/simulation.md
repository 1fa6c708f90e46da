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
as complete while it was lost under a faulted ancestor, and was skipped when it reappeared. The others are not
diagnosed. From their logs:

- 3040691, 3055275: `RemoveNode` shortly before the loss; in the first, the removed node stops 10 s after it.
- 3012338: four nodes are marked down, three with full disks that keep running.
- 3049912: after wipes, damage, a removal and a reported repair, two disks hang. It may be within two failures.
- 3010235: the job was submitted after three disks filled up, and was never accepted, so the checker may be wrong.
- 3054552: two of six nodes are lost, and a step then misses the same object forever. That is within two failures.
- 3042492: restoring from packs fails repeatedly for lack of reachable nodes.
