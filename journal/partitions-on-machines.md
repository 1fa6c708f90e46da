# Partitions on machines

## Questions

Local nodes share cores, have no latency, and pay almost nothing for a packet. So only machines answer these questions:

1. On 240 one-core machines, what do fewer messages and partitions each gain for `audit`, against c489607?
2. Where does the remaining time go: the serial start, the workers, the owners or the tail?
3. What does an upload wait for, once it no longer packs?

The cluster has 240 machines because the targets and the earlier profile are for that size.

The second run traces every call, and asks:

4. With each series on one machine, is the tail the 131 MB that the final sum receives? How fast do bare sockets carry them?
5. Which calls does the rest of the tail wait for?

The third run asks what pacing and a reserved worker each gain, and whether stripes cause the tail over 72 GB.

## Results

Each run had a fresh cluster of 240 one-core machines, and every answer was checked. Traffic passes through software tunnels on the same core, and
processors differ by up to 2 times, so figures from different clusters compare poorly. Runs 2 and 3 logged every call (`HASHFOLD_LOG=rpc=trace,execution=trace`).
A cell has the first job's makespan in seconds, and then those of new salts. **Both targets are missed.**

| `audit` | 200,000 steps over 10 GB (target 3.5) | 48,000 steps over 72 GB (target 3.0) | uploading 72 GB |
| --- | --- | --- | --- |
| c489607 | 6.6; 4.5 | 6.7; 6.4, 5.9 | 147 |
| Run 1: partitions and fewer messages (24bf3a71) | 6.3; 4.7, 4.7 | 5.9; 3.6, 4.6 | 62 |
| Run 2: also whole series on one home, and stripes (f3159c3c) | 7.6; 3.7 | 6.4; 5.4 | 52 |
| Run 3: also pacing; the 72 GB as replicas | 5.4; see below | 4.9; 4.9 | 56 |

In run 1, the first job of 200,000 steps followed three other jobs. In the other rows it was its cluster's first job.

## 200,000 steps: one machine receives 131 MB

In run 2, 96% of the steps had executed 1.5 s after receipt. Nearly all the rest of the job waits for the home of the final sum, which receives 2,000 values of 64 KiB.
That took it 1.5 to 3.5 s. Bare sockets moved 125 MB from 239 machines into one in 0.6 to 0.9 s, without TLS or hashing, over open connections, and into another machine.
In run 1 that home had no idle time, and its node process got only a quarter of the core. While it is saturated:

- **`Start` waits for it.** The root confirms the inputs' records on every node, with 10 MB of writes, and that node answered after 0.6 to 1.9 s. `Start` came at 1.5 to 3.2 s.
  In run 1, where the confirmation did not follow the partitions, it came at 0.8 to 1.2 s. Before `Start`, no worker records a step or hands one over.
- **Its own steps wait.** Its reads of the shared references took up to 3.1 s, and the sum needs those steps too.
- **Its group waits** when it has the turn to write the group's records: 1.0 s in one job.
- **It may count as slow.** In the job of 7.6 s, its probes blamed its disk for 1.2 s, when nearly all values had arrived. The sum then ran on another worker, which needed 1.9 s
  and 1,700 calls to fetch them again.

| attempt | makespans of new salts, interleaved, s | median | median `Start` |
| --- | --- | --- | --- |
| None | 6.33, 4.45, 3.92, 4.28, 4.18, 3.74 | 4.2 | 2.3 |
| Pacing: all senders together have 16 MiB in flight to the home of a step with 128 inputs or more | 5.77, 5.28, 4.44, 3.85, 4.01, 3.61 | 4.2 | 1.9 |
| A worker reserved for the wide step | not measured | | |

Pacing was meant to bound the delay of other messages to 0.15 s. The confirmation still waited 1.3 s in the first job, where the home took in only 11 MB in its first second,
probably because of 239 handshakes. The reservation did not apply in the traced job. Probably the planner overestimates a worker's share, since it counts all 2 MB of a reference for each reader.
The runs with it switched on are therefore counted in the two rows above. Both attempts are in the commit "Pace the inputs of a wide step, and reserve a worker for it", and the next commit removes them.

The first guesses were batching timers, settlement across partitions and sampled checks. None showed on the traced paths. From the sum's end to durable outputs took 0.1 to 0.4 s.

## 72 GB: the series with the largest inputs

In run 2, the last 1% of the steps took 1.5 to 2.2 s. The two traced workers were homes of large, striped inputs. One waited up to 2.2 s for a read, and had executed
three steps after 2.8 s, while it also served the workers that took its steps. With replicas, in run 3, the last 1% took 0.7 to 0.8 s. That is two jobs each, on different clusters, and run 3 also paced.
With either layout a first job moves 13 to 14 GB, where the references need 2.4 GB.

[The tail](tail.md) continues from here.
