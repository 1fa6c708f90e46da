# The traffic for records beside weak machines

On 499 one-core machines, 90% of the nightly graph's steps had executed after 4 s, but were reported only after 7 to 10 s. A packet costs such a machine
about 0.3 ms, and about one machine in fifty is several times weaker. These figures are from the traces of four jobs on c4c2bff9.

| cause | evidence |
| --- | --- |
| Every wide write waited for a weak replica or relay. | Its median duration was 0.4 to 0.5 s in a job's second second, and then 1.3 to 4.6 s. Up to 29% of the slow requests shared a late relay. |
| The cluster's writer then exceeded its timeout of 2 s, and each group wrote by itself. | Forwarded writes fell from 50 a second to none, and direct ones rose from 40 to 100. |
| Bypassing a node added to its load. | It got up to 400 announcements a second, and a handoff for each segment after each write. |
| Owners searched nine nodes for each displaced claim, and waited for the slow one. | 1,200 to 2,700 `ReadRecords` for each node and job. |
| A seal claimed a whole partition's keys again. | In one job, at least 14 of 23 seals took over 0.5 s. The owners that were examined wrote 4 to 5 MB during theirs. |

## Changes

Each gain is from the simulated network in virtual time, with that change alone switched off. The cases are those of `crates/replication/src/tests/record_traffic.rs`,
on 225 nodes. None was timed alone on machines.

| change | case | without | with |
| --- | --- | --- | --- |
| A write to 16 or more nodes replaces its *stragglers* after 4 times the time in which three quarters answered, and at least 0.3 s. | One holder syncs in 3 s. | 1.02 s | 0.32 s |
| The same | A relay is paused. | 2.04 s | 0.32 s |
| Stragglers that share a relay are first called through their other one. | The same: duration, and bypassed holders | 0.62 s, 15 | 0.32 s, 1 |
| From 64 nodes, a substitute waits 20 ms for each node, up to 10 s, before its handoff. | Ten writes in 4 s bypass one holder: its handoff requests during them, and in all | 756, 768 | 0, 166 |
| An unchanged announcement is renewed after that delay, instead of every 0.5 s. | The same: its announcements. With both changes off, it gets 522 and 591. | 784, 1,346 | 137, 353 |
| A displaced claim is read from one trusted holder, or else from the candidates that are not slow. | Requests for 124 keys of one holder | 270, which include the slow holder | 51 |
| A batch that outlasts a turn also goes to the next writer, up to three. The cluster's writer gets 3 s. | A job of 6,000 steps on 81 nodes, of which a quarter drop these calls | Not run; each such call would wait for 10 s | 4.1 s |
| An owner withdraws a block as soon as one of its settled steps requires that. | A unit test: claims that are left for the seal | All of the block | None |
| An avoided node is probed every 4 ms for each node, instead of every 250 ms. | | | Not measured |

The first three and the next writer apply only to a cluster with a grid.

A *trusted* holder is the one of [the rule for waivers](waivers.md#unreachable-claims): it has been a holder throughout, and the control log does not list it after a read
barrier. That rule had only decided whether a search with silent nodes was conclusive. It now also spares the other reads. Costs are still searched, because a
worker logs no holder that it bypasses.

A step that is sent twice may have an unreported execution. If it depends on an import, its block of 8,192 steps is withdrawn, which is most of a partition. That this
caused the seals' writes is an inference: they were frequent in the jobs whose outliers gave steps back. The claims now join the owner's ordinary batches.

A node remembered only 32 holders that it had bypassed, so a worker's claim could count as complete after a write that bypassed more. It now remembers all.

## On machines

The next run on 499 machines preceded the early withdrawal of blocks. It had other changes too, other machines, and far fewer outliers, so the difference is not this work's alone.

| | before, four jobs | after, ten jobs |
| --- | --- | --- |
| Makespan, s | 12.4 to 18.5 | 5.5 to 8.7 |
| `WriteRecords` that a node sent or served | 963 to 1,352 | 432 to 706 |
| `ReadRecords` | 119 to 2,686 | 53 to 165 |
| `AnnounceBacklog` | 361 to 1,575 | At most 40 |
| Control messages | 758 to 1,470 | 218 to 393 |
| The median write in each second under load, in three of the jobs, s | 0.4 to 4.6 | 0.14 to 0.35 |
| The seal, s | 0.6 to 1.4 | 0.05 to 0.46 |

`WriteRecords` is still the most frequent call. Since writes are now quick, the groups make 30 to 95 a second, and each node serves about 200 requests in a job.

## Costs

- A record stays on its substitute for up to 10 s longer. It has three copies meanwhile, and a drain or a change of the members starts the handoff at once.
- If an announcement is lost, a lookup at that holder can miss for up to 10 s instead of 0.5 s. That costs an execution.
- A holder that is only briefly late is bypassed more often, and is then listed in the control log.

## Not built

- **One round a second for each group while its writer is busy.** By the later run, it would save about 100 requests for each node, or an estimated 0.15 s of its core.
  But owners write only after the reports, so it would move some of their records into the tail. Only machines can show which effect is larger.
- **Fewer heartbeats.** The 25 control messages a second are 2% of a busy node's packets. The 600 a second of one weak machine were no probes: it was
  the relay of its group, as the first node of each is until it becomes an outlier. Rotating that role would need a connection for each pair in a group.
