# Many one-step jobs

## Problem

On e766293, one-core machines ran 720 one-step jobs a second on 8 nodes, and 280 on 100. The target is 2,000 at both sizes.

Eight local nodes, each pinned to one core of an 8-core virtual machine, ran 3,650 jobs a second with 256 in flight. A job
took 1.8 ms of CPU and 12.6 socket writes, summed over the nodes. No function of ours had 1% of the profile. So I took the gap
to be the machines' network tunnels, which cost about 0.1 ms for each packet at each end.

On 96 two-core machines, a later build ran 2,446 and 2,630 jobs a second. The leader's tunnel took 73% of a core, against
35% on a follower. The leader received a packet for each of a job's two proposals.

## Method

A preloaded library burned 0.15 ms of CPU, plus 0.01 ms for each kilobyte, in every socket read and write of the eight local nodes. It
is a rough model of the tunnel. Each figure is one run of 5 s. Runs of nearly equal builds differed by up to 8%.

| change, cumulative | jobs a second, with the model | messages a job | writes a job |
| --- | --- | --- | --- |
| None | 1,217 | 21.8 | 10.6 |
| Small jobs skip provisional execution on a busy node, and a busy log combines proposals | 1,586 | 9.4 | 6.4 |
| A small job reuses the locations of its inputs for a second | 1,466 | 8.2 | 5.9 |

The first two changes were measured together. By their counters, the first took the messages for records and copies from 16.2 to 5.5
a job, and the second those of the log from 5.7 to 2.6, counted at both ends. Without the model, they changed 3,649 jobs a second to
3,751, and 1.8 ms a job to 1.5. The third shows no gain at this size. It stays because every job of a large cluster otherwise
reads its module's record from the same three nodes.

A provisional run executes while its `Start` commits, which shortens a lone job. But it is recorded in a batch of its own, so 32 concurrent jobs
on a node never shared a message or a sync.

## Rejected

| option | jobs a second, with the model | verdict |
| --- | --- | --- |
| One batch of records in flight for each worker, instead of two | 1,576 | Within the noise, and it would stall the large jobs' pipeline. |
| At least 10 ms between the entries of a busy log | 1,460 | No gain. |
| At least 5 ms between the writes of a connection | 1,565 | Within the noise, and it would delay every edge of a large job. |
| Both, at 12 ms and 8 ms | 1,492 | No gain. |

I expected the timers to matter most. A saturated node already batches, since its run queue is the timer.

## What remains

With 72 local nodes on 8 cores, nothing changed: 607, 608 and 575 jobs a second, for 11 ms of CPU and 46 to 49 writes a job. A node
there has too few jobs to batch, and each of a job's seven calls takes two hops each way. The gain of relayed proposals is on the
leader, which that setup does not limit.

A lone job still waits for three rounds of syncs in turn, and took 6.4 ms on that machine before these changes.
[performance.md](performance.md) says why its records cannot precede its `Start`.
