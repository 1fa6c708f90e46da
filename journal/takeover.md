# Taking over a running job

## The problem

Losing a job's coordinator cost 1.5 to 3.5 times the makespan, although no worker had lost anything.

- Workers dropped a run when its coordinator was marked down. A job of four long steps took 17.7 s instead of 9.6 s after a pause of 1.5 s
  of a coordinator without slots.
- The successor treated the job's own records as another job's: it read, rewrote and claimed each again. With 200,000 steps on 100 local
  nodes, that took 136,908 `ReadRecords` requests instead of 1,650, and 103,000 steps executed again.

## The design

A `RunId` names a plan and a partition. Each assignment carries the run's *owner* and its epoch. A root's epochs begin at its job's epoch
times 65,536, so they exceed every epoch of its predecessors.

| lost | response | code in `crates/node/src` |
| --- | --- | --- |
| Any owner, seen by a worker | The run is *orphaned*: it executes and records, but sends no report. It ends with the job, with a new suspect, or after 30 s. | `worker/takeover.rs` |
| The coordinator of a whole run | The successor asks the workers for the run's name, and sends `AdoptRun`. Each replays its reports and lists its steps. Only the other steps are looked up and planned. | `coordinator/takeover.rs` |
| An owner | The root sends the partition to another node, which adopts the workers in the same way. The next directive tells the peers, which repeat their entries. | `coordinator/partitions/replacement.rs` |
| The root of partitions | The successor sends `AdoptOwners`, gets the partition map from one of three owners, and splits the graph as before. The owners keep their state. | `coordinator/partitions/adoption.rs` |
| A node that the log still lists as up | A call that is 0.4 s late starts a probe. After 0.8 s without an answer, the caller avoids the node. | `coordinator/probes.rs` |

**No report is lost.** A worker changes its owner and takes its snapshot under the lock under which it retains reports. So a finished step is
in the replay, or is reported to the successor. A worker that was not adopted starts a new session at its next assignment.

**No step is in two snapshots.** A handover between different epochs is dropped, and an adopted worker hands nothing over until its next
assignment. Otherwise a step could finish unreported on its receiver, which would then ignore every repetition of its binding.

**One layout for each `RunId`.** A successor that cannot obtain the layout of a partitioned run [takes a new `RunId`](bugs/stale-owner-aborts-coordinator.md).

**Fencing.** A worker refuses the assignments of an earlier epoch and ignores its `EndRun`, and an owner does the same with a root. A root that
the log has replaced ends nothing, since it may wake before its successor has adopted the workers.

**Memory.** Reports are retained in their wire encoding, under one limit for each node: an eighth of the memory for graphs. The successor finds
the steps beyond it in the records.

**Bills.** The successor adopts the statements under which the workers have claimed keys, so a replayed execution needs no write.

| hazard | response |
| --- | --- |
| A worker that was not adopted has claimed keys in a block. | Every step that no worker mentions counts as having an unreported execution. |
| The predecessor withdrew a block, and paid for its keys under another statement. | Any payment of the job withdraws the adopted blocks. |
| The members changed after a worker's claim. | Each worker names the placement in which its session began. If one is not current, the blocks are withdrawn. |
| A step reported its thunks' charges to the predecessor, and then aborts. No record leads to them. | An adopted step that aborts is executed once more. |
| A recursion under a budget reports to the lost root. | It reports to the coordinator that the log names. |

**Crash loops.** A root replaces two owners, and one more for every two partitions. A further loss restarts the job, which counts toward its backoff.

**False verdicts.** A probe uses the urgent lane, which has its own thread, so a node that is only busy answers. Its timeout counts sleeps,
so a paused caller blames nobody. A node runs at most eight probes, and avoids at most a sixteenth of the members. Each verdict that a later
answer refutes doubles the timeout for a minute, up to sixteenfold.

## Options

These were decided by reasoning. Only the chosen ones were built.

| question | chosen | rejected |
| --- | --- | --- |
| A run's name | The plan's origin and serial, which the successor learns from any worker. | The job's ID. A restart after a new suspect, a second split and a rejected submission with that ID would share it. |
| A worker that cannot report to a live owner | It starts a new session when that owner calls. | Sending the reports later. Over a one-way link, the owner would wait for ever. |
| The root's loss | Keeping the owners. | Replacing them all, which is less code, but writes every computation record again. |
| The partition map | A copy on three owners. | An attachment, which costs syncs and a log entry in every large job. |
| Replayed outputs | They are made durable again. | Trusting `is_durable`. The successor has not followed the failures since. |

## Measurements

The target is the detection time plus 1 s. Commit c591726b and its parent ran `audit --data-size 50MB` alternately, on one-slot nodes of an idle
32-core machine. The signal came 0.35 s after the split. Every answer and price was right.

| nodes | fault | before, s | after, s |
| --- | --- | --- | --- |
| 16 | none | 1.89, 1.49, 1.48 | 1.84, 1.53, 1.53 |
| 16 | root killed | 3.41, 2.57, 2.83 | 1.95, 1.60, 1.53 |
| 16 | root paused | 3.66, 3.19, 3.08 | 2.28, 1.87, 2.14 |
| 16 | owner killed | 3.11, 2.70, 2.47 | 1.87, 1.74, 1.66 |
| 16 | owner paused | 3.73, 3.06, 3.03 | 2.09, 2.26, 2.64 |
| 72 | none | 4.73, 2.04, 2.21 | 2.33, 2.10, 2.33 |
| 72 | owner paused | 7.32, 4.26, 6.05 | 4.35, 6.07, 7.30 |

Four steps of 5 s, whose root is paused at 70%, took 1.90 and 1.82 times their fault-free time before, and 1.00, 0.96 and 0.98 times after.

**The target was met on 16 nodes, and missed for a pause on 72.** Calls to or through the paused node waited for the transport's silence timeout,
which is 5 s at that size and 0.9 s on 16 nodes. Two changes followed. Detection took 1.0 to 1.2 s in every run.

| 72 nodes, owner paused | no fault, s | paused, s |
| --- | --- | --- |
| 84dff27b, on an idle machine | 1.93, 1.77, 1.93 | 7.98, 7.48, 7.24, 9.26, 7.33, 9.27 |
| d40194df there: pending calls fail or change their relay when the log marks the node down | 1.60, 1.67, 1.73 | 7.03, 6.97, 7.11, 7.09, 7.08, 7.01 |
| Also, for one silence timeout, such a node counts as silent after 0.4 s; on a loaded machine, with other changes | 2.16 | 2.91, 3.33, 2.71 |

The guess that pending calls were the whole cause was wrong. A trace showed `StoreReplicas` calls that began up to 0.4 s *after* the verdict, and then waited
5 s. The short timeout ends again, since a cold link to a live node that is marked down may need seconds. These runs checked only the exit status.

In the last series, the first job, without a fault, took 31 s. Forty readers of one shared input waited on a cycle of five forwarders until
`FORWARDING_TIMEOUT`. The probable cause is readers that had joined the broadcast trees of two holders. That is not fixed.

**The probes have no measured gain.** They gave no verdict in these runs, since the log was sooner, and have not run on a larger cluster.

`audit --data-size 50MB --nodes 8 --slots 1 --kill 1` has 200,000 steps. These are medians of three alternating runs on a loaded machine.
The earlier binary was a release build without partitions, and the later one a test build with them, so compare within a row.

| | CPU µs a step, without and with the root's loss | repeated executions | seconds, without and with it |
| --- | --- | --- | --- |
| Before | 67, 128 | 44,353 | 2.19, 4.02 |
| After | 86, 101 | 107 | 2.83, 2.91 |

`crates/node/tests/cluster/takeover.rs` crashes, restarts and isolates roots and owners, and counts the executions. Of 1,800 simulated seeds,
a third of them with probes short enough to give false verdicts, one failed: two partitions had waived the same key, which then counted twice.

## What still restarts

- The steps and thunks of the lost node itself, and the checks of `--execute-twice` that the lost owner had ordered.
- Everything, if the root fails before any worker has heard of `Start`, if it fails together with the first three owners, after a new suspect,
  or if the successor starts more than 30 s later, as after a long backoff.
- Everything unfinished, if an owner is lost under a budget, during a cancellation, or after the root has accepted the seals.

A successor of an owner writes its partition's computation records again, since it cannot tell which were acknowledged. Only the log detects the
loss of a root, which takes 5 s on 1,000 nodes.

## The resulting design in detail

### Failures

| event | response |
| --- | --- |
| A worker is unreachable, suspect or restarted. | Its steps are planned again. Lost intermediates are recomputed if they are still needed, and compared with their records. |
| A worker reaches too few peers, but stays up because others need its replicas. | After about 10 s, it drops its steps and refuses new ones. Jobs that it coordinates wait until a link or a node returns. |
| An input cannot be fetched. | The step is planned again. A stored object is restored from its [pack](../docs/storage.md#packs). |
| A message between workers is lost. | The coordinator probes the silent worker, and forwards the values itself. |
| A worker answers neither its coordinator nor a probe for about 1.2 s. | Its steps are planned again, even before it is marked down. A coordinator avoids at most a sixteenth of the nodes in this way, and waits longer after a mistake. |
| The coordinator is marked down or restarts. | Workers keep executing for up to 30 s. Its successor adopts their steps, receives their reports again, and finds the rest in the records. The owners of a large job's partitions continue. |
| The owner of a partition fails, or answers no probe. | Another node adopts that partition in the same way. After repeated losses, or under a budget, the job is resumed from its records instead. |
| One step is lost with a third worker. | The run plans nothing for 2 s, and for twice as long after each further loss, up to 64 s. Assigned steps continue. |
| Every worker has returned a step that it could not execute. | The step goes to each of them in turn. |
| A job's coordinator fails for the third time. | The job waits for up to 1 s, and up to twice as long after each further failure, but at most 64 s. |

The delays leave time for other jobs if a job crashes its nodes, provided that a supervisor restarts them. `waiting_for` shows a
delay, and `cancel` ends such a job. No number of failures ends it, since a job beside the culprit has as many.

Before it plans again, the coordinator *surveys* the nodes for the values that it needs, and borrows those that exist. They then stay
live until they are read, so one fault rarely repeats a step more than once.
