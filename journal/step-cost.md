# A step's CPU time, and the packets of the slowest machine

The targets were a CPU time for each step on 196 local nodes within 2 times that on 6, `audit --data-size 2GB` within 2.5 rooflines, and
`statistics` twice as fast as Ray. **All three are missed.** The work turned from CPU time to packets once a profile of 499 machines existed.

## Method

Local figures are from fresh clusters with their data in memory, without LTO, beside other work at a load of 40 to 110 on 32 cores. Equal runs
differ by up to 1.8 times in CPU time, so shares of profiles and counts are more reliable. *Before* is 84dff27b. Every answer was checked.

## Results

These alternated on an idle machine of 32 cores, without LTO: bb24b1cd, and 985cdcac with all changes below. The first two rows have sampling off.

| case | before | after | target |
| --- | --- | --- | --- |
| `audit --input-size 512B`, 6 nodes of one slot, CPU µs a step | 69, 74, 72 | 62, 58, 74 | |
| The same on 196 nodes | 849, 337, 460 | 307, 304, 304 | 2 times the row above: 4.9, missed |
| Its makespan, s | 5.58, 2.49, 3.63 | 2.47, 2.50, 2.67 | |
| `audit --data-size 2GB` on 16 cores, rooflines | 5.3, 4.3, 4.7 | 4.2, 4.6, 4.8 | 2.5: missed |
| `statistics --steps 100000` there, CPU µs a step | 111, 113, 112 | 105, 109, 104 | |
| Its makespan, s | 0.99, 0.85, 0.87 | 0.87, 0.89, 0.80 | Ray was not run again |
| A one-step job, p50 in ms | 7.2, 6.6, 7.2 | 7.4, 8.0, 7.4 | |

One machine gained nothing beyond the noise, and the one-step job may have become slightly slower. The changes for packets were not timed on machines.

## Why 196 nodes were bimodal

[An earlier entry](worker-messages.md) could not explain execution threads that took 38 to 51 s instead of 10 s. `audit` has ten slow steps. Under uniform
load each became a straggler, and so did its copy, and that copy's copy: a trace showed up to ten executions of one step. The count of executions
hid it, since ten steps are 0.005% of them and half of the WebAssembly time. The guess had been that compiled code ran more slowly.

A copy is now never copied. The first version made it immovable instead, and a scheduling seed failed: the straggler got no copy that ran, probably because
it waited behind other steps. Refusing copies on a worker that is itself short of CPU was rejected by reasoning: on machines all workers are, until they idle.

## Why 499 machines had a tail of 7 to 12 s

95% of the steps had executed after 3.5 s, and the cluster was then 80% idle. The samples of each machine and the writers' logs showed four causes.

| cause | evidence, for one job |
| --- | --- |
| A few machines are bound by packets. | About eight lost 55% to 70% of their core to the host, and saturated at 500 to 1,500 packets a second. A node sent about 4,000 messages. |
| Every group write waits for one of them, as a replica or a relay. | 305 writes, of which two thirds had at most 256 records, sent 79,000 requests. In the tail their median time was 0.7 to 1.7 s. |
| Read barriers ran back to back. | A follower handled 1,160 control messages, and a relay 22,000. The leader was 90% busy. |
| In every job but the tenant's first, owners searched nine nodes for each claim. | 650 `ReadRecords` for each node, against 260 to 660 `WriteRecords`. One owner sent 20,000. |

The last was probably a bug that a unit test now repeats. A node that waited over 5 s for its first view kept the empty view as a previous one, in which no member was a holder.
So every key counted as displaced for ten minutes. Those machines waited 9 s, and local clusters form sooner.

| change | its own effect |
| --- | --- |
| A group's write of at most N records goes on to one writer for the cluster. | Such writes were 38,000 of the 79,000 requests, with 22,000 records. On 196 local nodes they are few, and 69 were combined. |
| Rounds for barriers go to the first five eighths of the voters to answer, and are limited to 3 for each heartbeat while over 8 nodes ask. | In the simulation of 1,000 voters, a slow node gets only the periodic rounds. On 196 local nodes, control messages fell from 42,000 to 26,000 in one pair of runs. |
| An outlier is no relay and no writer. | Tested, and not timed. |
| The empty view is not kept. | Tested, and not timed. |

Rejected, by calculation:

- **Writers for ranges of keys.** A node's requests are its fan-in times the rounds, and without aligned rounds a second stage only trades one for the other.
- **Waiting until a whole row has flushed.** It saves half of the requests, and adds up to 0.5 ms for each node to the makespan.
- **Combining writes of up to 2N records.** The cluster's writer would move 35 MB on the critical path instead of 19 MB, to save a slow machine 150 more packets.
- **A lease instead of a round.** Voters abandon a leader as soon as its connection resets, so it would be unsafe.

## Smaller changes

| change | its own effect |
| --- | --- |
| A check that a disk or a read has triggered measures no CPU. | The probe was 4.8% of a profile on 196 nodes, 15 ms on each, and is gone from it. |
| A stored input of one chunk stays in memory until its last reader. | In `audit --data-size 2GB`, BLAKE3 fell from 0.23 to 0.17 samples for each of the sandbox, and reading from 0.135 to 0.125: about 3% of the job. |
| A chunk is sent and received without encoding. | Those two copies were 2.4% of a profile on 196 nodes. |
| One-slot nodes with a cache of 256 MiB use huge pages, and purge after 10 s. | Page faults on 6 nodes fell from 250,000 to 1,800. **System time showed no clear gain**: 1.3, 1.4, 3.7, 4.2 s against 3.5, 1.8, 2.0, 2.1 s. With one binary on 4 nodes it was 0.52 to 0.67 s against 0.63 to 0.74 s. Machines had 10,000 to 20,000 faults a second in later jobs. |
| A relayed reply, and control messages in both directions, use one connection. | Pure acknowledgements fell from 38% to 35% of the TCP segments. |
| The relayed requests of one fan-out share a write. | **None locally**: writes stayed at 0.84 of the messages, since saturated cores combined them already. It is meant for a writer with an idle core. |
| Every lane reads 64 KiB at once, into a buffer that exists only meanwhile. | Not measured alone. |
| A linear memory's reset calls `fstat` instead of `statx`. | The reset fell from 0.032 to 0.022 samples for each of the sandbox. |

## What remains

Of 85 µs for a step of `audit --data-size 2GB` under load, WebAssembly takes about 32, hashing 6, reading inputs 4, and the runtime's threads 26.
The roofline allows 24 µs in all. The rest is flat: no other function has 1%. So 2.5 rooflines need about half of every fixed cost, and a shorter start.

On 196 nodes, the excess is mostly these:

- **Each node fetches 8.8 MB of references** and reads a few kilobytes, which is about a fifth of the profile with its new pages and its write to the cache.
  Reading ranges would send all nodes to three holders. Placing series with the same grid together would halve it.
- **250,000 messages**, half of them for records. 2,000 small outputs cost 46,000 at any cluster size.
- **Sampled checks compile privately on every node**, about 48 ms each, after the job.

A node with a verdict for its disk or link still displaces 3/N of the keys, which owners search unless the tenant has one job. With ten such nodes of 499,
that is about as many requests as all writes. A reply from one stable holder that no writer has bypassed may suffice, but billing depends on it, and it was not proved.
