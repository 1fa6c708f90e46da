# Large clusters

One cluster of 999 one-core machines, after rehearsals on 16 and 99. Neither rehearsal, nor the
simulation at 1,000 nodes, showed any of the faults below: the simulation gives computation no time.

## A stalled writer blamed everyone

The first 200,000-step job never finished. Its coordinator was marked down after 47 s, and its
successor used all its CPU without answering. Twelve of twelve stack samples were in the choice of a
substitute for a record write. The guess beforehand had been the stealing pass, and was wrong.

A write hedges against nodes that have not answered a second after the others, and avoids them for
10 s. When the writer itself stalls, that is nearly every node. With all of them avoided, each choice
of a substitute walked all 64,000 ring positions and searched a list of 999 at each, which stalled the
writer further.

These changes were made together, so their separate gains are unknown. The job then took 24.4 and 21.7 s.

- At most 32 nodes are avoided, and a write hedges only if at most an eighth of its nodes are late.
- The coordinator takes all queued reports before it looks for stragglers, and the straggler threshold
  grows with the cluster, as the workers' batching delay does.
- Failed calls trigger one search for lost values for each tick, not one each.
- Ticks take at most a quarter of the coordinator's time, and with 128 workers it executes no steps.
- The runtime has two threads even on one core.

## What limited it then

Of 20.2 s on the coordinator, planning took 1.3 s, 99.8% of the steps were done at 11.0 s, the rest at
15.5 s, and the last 4.6 s went to records and replicas. In the second run planning took 6.8 s.

With heavy steps the coordinator stopped answering its API in two of three runs, and was replaced in
one. Its core was full, with 27% stolen by the host; eight stack samples had no common hot spot. It
exchanges records, probes, and the acceptance requests with every node. The second attempt, below,
addresses this.

## Packing floods the network

Each 32 MiB pack sends 73 KiB to every node, all at once, over direct connections. With 999 uploaders,
nodes held about 3,500 sockets and wrote about 6 MB/s each. The leader stepped down, and uploads failed
with status 4 until they were retried. All 300 GB were stored and packed after about 9 minutes; 99 nodes
needed under 2 minutes for the same 300 MB each. [packs.md](packs.md#packing-on-1000-nodes) has the redesign.

## 22 nodes ran out of memory during that upload

They were down at once; the one inspected was killed at 3.4 GB, where others used 0.7 GB. The likely
cause, from reading the code: a pack that barely a majority acknowledged was encoded again for those
nodes with almost no data shards, so 32 MiB became up to 500 copies. That retry is now refused above
256 MiB. The upload has not been repeated with the fix. After a restart the nodes rejoined, and no
answer was wrong.

## Second attempt: the coordinator of 1,000 nodes

Counters for each method, for connections and for writes came first. The simulation gives computation no
time, so the measurements used real processes: 300 on one machine, 1,000 on 15 machines with tiny inputs,
and 270 and then 1,000 on 270 one-core machines. In the last three the coordinator had a core alone.

The guess was that some function was hot. None was: with 300 local nodes and 200,000 steps the
coordinator used 1.8 to 2.3 s of CPU, and its largest symbol had 7%. The time went to messages and to
timeouts that grow with the cluster.

| change | evidence before | after |
| --- | --- | --- |
| Grid neighbors write the computation records | 59 MB in 2,800 calls (300 nodes) | 18 MB in 77 calls |
| A slow relayed call is repeated through the other relay before it goes directly; acceptance and packing left the coordinator | 616 new connections in the first job (300 nodes) | 3; also 3 to 5 at 1,000 nodes. The two changes were not measured separately. |
| A tick's pause is at most 0.5 s | A tick that was descheduled for 2 s put off the next for 8 s, with 322 steps left | That wait is gone |
| A step that its old worker reports has its value forwarded; an idle worker with ready steps is probed after 150 ms | Every run at 1,000 nodes ended with one or two plateaus of 2.4 s | None in three runs |
| Stealing allows for unreported work, and ignores a stall that most workers share | 247,000 to 366,000 executions for 200,000 steps (15 machines) | 208,000 to 209,000 (270 machines, larger inputs) |
| Reports are batched through idle moments | 42 to 55 reports a worker in 4 to 8 s (270 nodes) | 22 in 14 s (1,000 nodes, so not comparable); 7% fewer with 81 local nodes |
| Relays combine reports; the grid stays connected; small first assignments; an indexed ring | From the floors of these machines, and 10% of the profile for the ring | Not measured separately |
| A wide step stays where its inputs arrive | The reduce moved, and fetched 128 MB for the last 2.3 s of two runs in three | Only unit tests |
| A busy worker steals only from one with more steps; stealing is paced | 39,000 assignments for 54,000 heavy steps (270 nodes), 85,000 for 200,000 (1,000) | 1% to 12% fewer with 81 local nodes, within the noise of the makespan |

The plateaus were the surprise. The victim of a steal had often finished the step and sent its value to the
thief, which forgot the value when it was told to compute it. The victim's report then revoked the step.
Only the probe repaired that: after 150 ms at 8 nodes, where nobody noticed, and 2.4 s at 1,000.

A delegate answers false if a record has two outcomes, and the coordinator then writes the batch itself.
So it has applied the fault before it publishes, as before (I4). Batches are formed as before too (I7).
In the simulation, nodes with even indexes delegate at every cluster size.

Rejected: workers that write the computation records themselves need a round trip for each level (I7).
Sub-coordinators would divide the remaining 4.1 s, and were not tried. They are the next step toward 3
rooflines, since planning alone takes 1 s before any worker starts.
[nightly-makespan.md](nightly-makespan.md) tests that guess.

### What failed, and what is open

- Timing 300 processes on one shared machine. The coordinator got a three-hundredth of it, and one
  function took 2 s of wall time. That accident exposed the tick's pause, though.
- A baseline at 1,000 nodes on 15 machines: the earlier version's upload of 1 GB did not finish in 150 s.
  The new one took 53 s, and marked some nodes down, with 83 on each machine. There the heavy run took
  28.4 s, and 33.8 s with its coordinator and the leader killed at 5 s.
- A backlog counts only ready steps. In `audit` those are mostly the cheap ones, so it swings whenever a
  heavy step becomes ready, and steps move back and forth. Counting the steps anchored to each would be
  the real fix.
- With exactly 501 of 1,000 nodes left, the election took 34 s and was won by node 394. The cause is in
  [control-log.md](control-log.md#an-election-with-501-of-1000-nodes). The job had a new coordinator 3 s later, and had
  not finished after another 70 s, when the machines' budget ended. With 40 of 81 local nodes lost, it finished.
- Five uploads of 270 ended with "the node does not answer" despite `HASHFOLD_RETRY_TIMEOUT=240`. Each
  client had one endpoint, on a core shared by four nodes. The script now repeats an upload.
- The curve below 270 machines was not repeated.
- The simulation at 3,000 nodes (`--nodes 3000 --seed 1`) was stopped after 68 CPU minutes and 24 GB. The
  cluster formed, lost 1,499 nodes, and then reported a new job of 1,556 steps after 134 virtual seconds.
  The job's state was `Failed`, and the checkers accepted its answers; generated graphs include failing
  steps. The final downloads had not ended.

## Third attempt: 1,000 machines

Commit 816a90a, after the changes in [nightly-makespan.md](nightly-makespan.md), [minority-loss.md](minority-loss.md)
and [control-log.md](control-log.md). The smaller sizes ran edc5d7b. [Earlier scaling](earlier-scaling.md) has the figures.

| | 999 machines, first attempt | 270 machines, second attempt | 1,000 machines |
| --- | --- | --- | --- |
| Light | 24.4, 21.7 s | 7.9, 5.6, 4.0 s | 9.0, 21.1, 16.9, 7.6, 6.6, 6.9 s |
| Heavy | 46.5 s, 68% busy | 38.1, 36.7, 33.3 s | 37.7, 36.2, 35.5 s |
| Upload | 9 minutes, with failures | 123 s | 304 s |

- The event model predicted about 5 s for a warm light run. The machines needed 6.6 s, and reported the
  first 1% of the steps only after 2 s. The coordinator's process fell from 4.1 to 1.9 s of CPU. Its tunnel was
  not measured apart; on the leader, the tunnel used as much CPU as the node. Sub-coordinators remain the next step.
- Only the two slow runs have `FindObjects` requests, 42 and 19 on each node sampled. So some node failed to
  read objects from their producer, and asked everyone. Five machines' links to one machine were listed as
  silent 20 s after the second run. No node was marked down. In the first, four nodes waited 10.7 to 11.4 s,
  which matches the transport's silence timeout; in the best run none waited over 0.9 s. Repeating an overdue
  `ReadObjects` through a relay should remove that wait. It has not been tried.
- Four nodes were marked down in the upload's first 70 s. The two inspected had no idle time, and the host
  stole a quarter of their core. The node shares that core with its tunnel, the client and the native evaluation.
- After the loss of 499, node 466 won. The leader's first successors were dead too.
- The failover ran once, not three times, and the control log's ceilings were not measured at this size:
  the cluster stood idle for 12 minutes, which used up its budget.
- At 8 and 100 machines, real jobs ran at 720 and 280 a second, against 790 and 440 before, and bulk rates were
  13% to 22% lower. The clusters differ: these held the nightly data, and only 64 nodes received jobs. The two
  versions were not run alternately, so a regression is not excluded.
- The rehearsal found a fault in the script: a fast host's light manifest reached the heavy upload's collector.
