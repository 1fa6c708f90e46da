# A thousand machines

## Questions

Three builds took about the same time on 240 machines ([partitions on machines](partitions-on-machines.md)). This engine has never run on 1,000, and 32 cores cannot host that many nodes.
The first run asks what only this size shows:

1. Does the cluster form, keep its leader and stay idle cheaply?
2. Does the upload of 300 MB from each machine take longer than on 240?
3. Where do `audit` over 300 GB and 2,000,000 small steps spend their time, when the root and the final sum have four times as many peers?

The pool refused more than 500 machines, so the run used 499 one-core machines and a client, with the same load for each machine. Nothing here is a figure for 1,000.

## First run: 499 machines are slower than 240

The commit was 84dff27b, every answer was checked, and the run took 111 core-hours. The cluster formed in 12 s.

| case | 499 machines | the same load for each of 240 |
| --- | --- | --- |
| Uploading 300 MB from each | 154 s | 52 to 62 s |
| `audit`, 200 steps and 300 MB for each: the first job; new salts | 16.5; 13.5, 14.5, 11.6 s | 4.9 to 6.4 s |
| 2,000,000 small steps | 65 s | not run |
| A one-step job, p50 and p99 | 168, 435 ms | 65 ms |

- **`audit` waits for a few machines.** 95% of its steps had executed after 3.5 s. For the other 7 to 12 s the cluster was about 80% idle. `Start` came after 2.6 to 4.3 s,
  one healthy owner was replaced, and nodes were judged slow 164 times. Above 256 machines the network delays the first packet to each new peer, so every exchange among all nodes suffers.
- **The 2,000,000 steps executed in 4 s.** Before that the root worked alone for 18 s: 6 s to create its state, and about 2 s each to hash, locate, plan, split and send. A quarter of its own
  CPU time went to new pages. `Start` came at 26 s. In the next 35 s every node received 960 fragments, 2,800 requests for hints and 3,500 reads of records. So acceptance grew with the square of the cluster.
- **The upload left machines 60% to 88% idle,** and one sent 1.45 GB.

On one idle machine the same commit equals c489607, in four alternating runs with new seeds: `audit --data-size 2GB` took 1.57 to 1.82 s (1.53 to 1.76), its next night 0.10 to 0.14 s (0.10 to 0.12),
and a one-step job 5.8 to 7.1 ms (6.1 to 6.8). Its upload took 3.7 to 4.2 s (5.9 to 10.6).

## Questions for the later runs

On 240 machines: what do a takeover and the loss of 119 machines now cost a long job? Links and cores bound a restoration, and local nodes share both.

On the largest cluster that the pool gives: did the changes after the first run remove its tail, the root's serial start and the upload's idle time, and does the upload keep its leader?

## Failures on 240 machines

The commit was fcf6af25, with the heavy graph and one run for each case. Every answer was checked.

| case | c489607, s | fcf6af25, s | target, s |
| --- | --- | --- | --- |
| No fault | 40.7 | 40.3 | |
| The root and the leader killed after 15 s | 45.1 | 35.2 | adds the detection time and 1 s: met |
| 119 nodes stopped after 15 s | 261 | 173 | 120: missed |

The first job packed inputs during its last 10 s, and the second did not, so their difference is no gain. The successor had started 1.2 s after the kill, and no dip shows in the steps that executed.

After the large loss, steps executed in every interval of 11 s, and the job moved 48 GB. But it restarted three times: for a missing cost at 17 s, for a deep recomputation at 46 s,
and for a missing cost again at 52 s. It executed about a third more steps than it has. Meanwhile the live nodes' processes got only 30% to 60% of their cores, since restoration and repair moved
up to 350 MB through each in 11 s. [Large packs](large-packs.md) has the cause of the repeated steps, and its fix. Disks were judged slow 710 times in this run, although none had a fault.

## Second run on 499 machines

The pool again refused more than 500 machines. The commit was 7468ead8, which still hashed steps with [its own vectorized code](serial-start.md).
The clusters differ, and this run measures all changes together: [the serial start](serial-start.md), [the tail](tail.md), [a step's cost](step-cost.md) and [imports](imports.md).

| case | 84dff27b | 7468ead8 |
| --- | --- | --- |
| Uploading 300 MB from each machine | 154 s | 103 s, with one leader throughout |
| `audit`, the first job | 16.5 s | 7.1 s |
| New salts | 13.5, 14.5, 11.6 s | 9.7, 7.1, 6.8, 12.8 s |
| Until `Start` | 2.6 to 4.3 s | 0.3 to 0.6 s |
| 2,000,000 small steps | 65 s | 18 s |
| A one-step job, p50 and p99 | 168, 435 ms | 103, 277 ms |

- In the first `audit`, 99% of the steps had executed after 3.5 s. The cluster was 75% to 91% idle for the rest. The slowest job replaced an owner after 6.8 s. These tails were not traced call by call.
- Disks were judged slow 177 times. Each such verdict makes owners search more nodes for claims.
- The 2,000,000 steps waited 5.3 s for the root, executed in about 4 s, and were durable 6 s later. Publishing took 1.2 s, and the client 1.8 s in all.

The next steps are to keep repeated outliers out of plans and record writes, to tell a stolen processor from a slow disk, and to trace the 6 s before the outputs are durable.

## Questions for the final runs

On 1,000 machines, or the largest cluster that the pool gives: does the verdict on slow hosts remove the tail, and what do fewer hops gain a small job?
On 240 machines: how do fresh clusters of this release and of c489607 compare when they alternate on the same machines, and does the loss of 119 still repeat steps?

## The final runs

The commit was 567965ae, every answer was checked, and the two clusters took 160 core-hours. The pool refused 1,000 machines for the third time.
[The manual](../docs/performance.md#many-small-machines) has the times. They measure all changes together, and clusters differ by more than most changes gain:
c489607 uploaded 72 GB in 79 to 95 s here and in 147 s earlier, and the long job took 26 s instead of 40 s.

**On 240 machines** the two commits alternated three times, each time with empty disks and the same inputs.

- The 200,000 steps take 0.43 of the time of c489607. Planning took 0.6 to 1.2 s (1.5 to 1.7), and the client 0.6 to 1.0 s after the coordinator's end.
- The 72 GB miss 3.0 s. Half of the steps had finished after 1.6 s, 90% after 1.8 to 2.8 s, and the last after 2.7 to 3.3 s.
- **Fewer hops show no gain for a one-step job.** We had extrapolated 38 to 42 ms. The medians were 50, 73 and 55 ms, against 164, 74 and 56 ms. These jobs ran directly after
  a large one, and were not traced. In the coordinator's log, `Start` and `Finish` each took about 20 ms, so the two commits to 240 voters remain the bottleneck.
- The long job's coordinator deferred packing, and the job ended first, after 26 s. Packing its inputs with `--protect` took at most 27 s, by the gap in that log.
  An upload and an acceptance therefore take about 64 s together, against a target of 90 s. That is a sum of two separate measurements.
- **The loss of 119 machines** took 94 s in one run, and moved 26 GB instead of 48 GB. That is below 120 s, but the target assumes a job of 41 s. As a multiple of the
  fault-free time it is 3.6, where the target is 2.9, fcf6af25 had 4.3 and c489607 6.4. Half of the steps had finished only after 48 s, and the last 1% took 11 s.
  Restoring the inputs is the probable bottleneck; this run's logs were not kept. The takeover was not timed again.

**On 499 machines** the first job took 4.9 s instead of 7.1 s, and the upload 68 s instead of 103 s. New salts took 8.6, 9.2, 6.9 and 6.0 s, and a one-step job 64 ms. The verdict on slow hosts did not remove the tail of the later jobs:
in all five, half of the steps had finished after 2.2 to 2.7 s, but 99% only after 3.6 to 7.0 s. The worst run is 1.34 medians. These tails were not traced.
The 2,000,000 steps took 20 s instead of 18 s. They waited 6.0 s for the root, 90% had finished after 11.6 s, and the client returned 4.4 s after the last.
