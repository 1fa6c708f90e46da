# The night at real size, on machines

**Questions for machines.** On one host, links are free and all nodes share the cores. So only machines can tell: once a series stays together, what do
the workers of a real-size night wait for, and how far are the six cases from the limits of their links?

**Answer.** The night is 2.4 times as fast as on ca8a570d, and moves a sixth of the bytes. It is still nine times its limit. The machines now mostly wait for the few whose hosts take
their cores, and so do the other cases.

## Method

96 machines with four cores, 16 GiB and four slots, and a separate client, ran [`bench/nightly`](../docs/benchmark.md#the-nightly-graph-scripted). Both commits ran on the same set, with one build of the benchmark.
With all sending at once, the links carried 165 to 536 MB/s, with a median of 375. The disks read 4.6 GB/s. Some hosts took 40 to 66% of a machine's CPU time, and which ones changed between runs.
Each run is the first job of a fresh cluster, after dropping the page caches, and every answer was checked. The new builds lacked link-time optimization, and ca8a570d had it.
The real-size night alternated three times. Its first two new runs are of 56dce4ec, and all other new runs of 07ea98e3. The other cases ran once, so their small differences mean nothing.

| case | ca8a570d, s | now, s | limit, s | target, s |
| --- | --- | --- | --- | --- |
| `real-size` | 28.9, 22.8, 26.6 | 9.0, 11.2, 10.9 | 1.1, the steps' CPU time | 4: missed |
| GB that it moved | 269, 226, 240 | 42, 39, 43 | | 25: missed |
| Its upload | 85, 77, 58 | 68, 66, 75 | 20 | 35: missed |
| `ranges` | 44.5 | 2.4 | 0.6, the steps' CPU time | 4: met |
| `broadcast`, until the last step | 66.3 | 16.9 | 5.3, one link | |
| Until the last step on half and 90% of the machines | | 12.0, 12.9 | | 12 on 90%: missed |
| `rechunk` | 24.7 | 26.1 | 5.3 | 13: missed |
| `rechunk` with striped results | not run | 16.7 | 4.0 | 10: missed |
| `tree` | 19.8 | 14.7 | 6.7 | 14: missed |
| The scaled graph, and again with a new salt | 6.0, 5.3 | 6.2, 7.0 | 1.0 | no slower: not shown |
| Its upload | 89 | 66 | 25 | 55: missed |
| A one-step job, p50 | 0.037 | 0.038 | | |

The targets were set for links of 290 MB/s, and are not scaled here. The broadcast's times include the steps' own CPU time. Acceptance was not timed. On 48 other machines, the scaled
graph took 5.2 and 5.9 s on ca8a570d, and 4.3 to 6.6 s in four runs of earlier builds of this work. So its difference lies within the spread between runs.

## Where the night's time goes

Times are seconds since the root received the job.

| | ca8a570d, first run | now |
| --- | --- | --- |
| First step ended on half, 90% and all machines | 0.4, 0.6, 0.8 | 0.3, 0.5, 1.1; 0.3, 0.4, 1.7; 0.3, 0.5, 4.7 |
| Half and 90% of the steps reported | 19.8, 26.4 | 3.7, 4.9; 3.6, 5.1; 3.7, 5.6 |
| Last step ended on half, 90% and all machines | 28.2, 28.4, 28.6 | 6.2, 7.6, 8.6; 6.2, 8.2, 10.8; 5.7, 8.3, 10.5 |
| Long tail | 0.2 | 0.9, 2.7, 2.2 |
| Until 90%, % of the cores: the node's process | 19 | 31, 27, 28 |
| Sending, in the links' software tunnel and the kernel | 19 | 12, 11, 13 |
| Waiting for the disk; taken by the host | 1; 8 | 3, 3, 3; 6, 6, 8 |
| Idle | 53 | 48, 53, 47 |
| Until 90%, % of a machine's time: some slot executes | 17 | 41, 38, 39 |
| None does, and it fetches a shared input | 65 | 19, 16, 16 |
| It fetches another input | 7 | 8, 7, 6 |
| It awaits its first step, or another node | 10 | 11, 15, 11 |
| It has no step left | 1 | 21, 24, 27 |
| GB fetched: shared inputs; others | | 24, 25, 28; 16, 14, 14 |

A streamed read logs the sum of its waits and not their times, so the two rows on fetching are approximate for the new builds.

**Why the last were last.** In each run one machine was busy to the end, with under 12% idle, and its neighbours awaited its values. In two runs its host took 66% and 40% of its time.
In the other, its steps took three times as long without any such sign. Each still executed 100 to 140 steps, against a mean of 157.

## Each change's own gain

These come from different sets of machines, so compare within a row.

| change | set-up | without | with |
| --- | --- | --- | --- |
| [Keeping a series together](series-placement.md), alone | 32 machines, real size | 20.2 s, 85 GB | 21.4 s, 60 GB. Whole references still bound it. |
| That and [the single download](downloads.md) | 48 machines, real size | 20.7 s, 131 GB | 6.3 s, 21 GB |
| The single download alone | `ranges` and `broadcast` above, which no other change touches | 44.5 s and 66.3 s | 2.4 s and 16.9 s |
| Keeping prefetched chunks | `tree`, on two sets | 178 GB | 126 GB |
| [Writing results once](writing-results.md) | `rechunk` above | 24.7 s | 26.1 s: no gain on machines |
| [Overlapped uploads and replaced holders](upload-stragglers.md#on-machines) | 48 machines, the two uploads | 58 s and 92 s | 54 s and 76 s |

The single download was not timed on the real-size night without the placement. The model predicts 113 GB for that.

On one idle machine, ca8a570d and 56dce4ec alternated three times, with 16 cores and a seed that was not used in development:

| case | ca8a570d | 56dce4ec |
| --- | --- | --- |
| `audit --data-size 2GB`, s | 1.83, 1.63, 1.90 | 1.53, 1.64, 1.57 |
| Its next night, s | 0.23, 0.21, 0.24 | 0.27, 0.21, 0.21 |
| Its upload, s | 6.2, 4.5, 5.0 | 3.9, 4.5, 4.5 |
| The six shapes at `--scale 0.1` | | 0.98 to 1.04 times the medians |
| `audit` of 500 steps over inputs of 32 and 64 MB, with references of 200 MB, on 20 nodes, s | 12.7, 3.6, 3.7 | 1.15, 1.05, 1.16 |
| GB that it moved; the nodes' CPU seconds | 17.9, 16.2, 17.3; 188, 56, 58 | 2.1, 1.8, 1.9; 16, 14, 17 |
| Its upload, s | 10.5, 10.8, 11.2 | 10.8, 11.5, 11.6 |
| A one-step job directly after that, p50, ms | 5.1, 5.5, 5.4 | 5.7, 6.3, 6.3 |

**The one-step job seems slower on one machine, and the cause is unknown.** Timed alone on another idle machine, in eight alternating runs of 1,000 jobs, its p50 was 6.7 to 8.4 ms on ca8a570d,
with a median of 7.5, and 6.4 to 8.7 ms on 07ea98e3, with a median of 8.2. It was slower in seven of the eight pairs. Both commits send the same messages, make the same log entries,
and write the same bytes for such a job, within a few percent.

## What stands in the way

- **Slow machines keep their share.** 90% of the night's steps end after 5 s, and the rest takes as long again. The same holds for the rechunk, whose last machine had lost 52% of its time:
  99% of its steps had ended after 9.2 s, and the last after 17.7 s. In the tree, such a machine executed a step of an upper level. [Handovers](series-placement.md#handovers) move single steps, and too late.
- **The night has a floor of about 3 s on these machines.** A node takes 7 to 10 s of CPU time on its four cores, where the limit counts 4.5. In a profile, a fifth of the busy samples hash,
  and a seventh copy. The 430 MB that a machine sends take it about 3.5 s more, in the tunnel.
- **The night moves 40 GB, where its plan alone moves 15.** References are 24 to 28 GB instead of 13, and other inputs 14 instead of 3. Handovers and read-ahead are the likely causes, and were not separated.
- **The rechunk's outputs became durable 8.4 s after its last step,** and 5.8 s with stripes. Its machines also read 3.3 GB each from their disks, where the inputs are 0.7 GB. So
  replicas are probably still read back when a job has many large outputs, although a single result is not. That is not traced.
- **The broadcast is bound by the cores.** Until 90% had finished, they were 26% idle, and each machine had sent 2.0 GB. The machine that held the input needed 8 s for its steps alone.
- **Uploads** are bound [by the cores at first, and then by their largest shards](upload-stragglers.md#what-stands-in-the-way). One client's upload of 2 GB, with generating and evaluating it, took over 40 s on both commits. That is not traced.

## Wrong guesses

- The nodes' 62% of kernel time was expected to be page faults of intermediates. With a series on its home, the kernel has 30%, and a machine has under 2,000 page faults in a night.
- Passing over a lagging home was expected to shorten uploads. It doubled the following job instead.
