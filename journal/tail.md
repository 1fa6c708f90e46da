# The tail of the nightly graph

On 240 one-core machines, 96% of the steps had executed after 1.5 s of a job of 5 to 7 s ([the earlier runs](partitions-on-machines.md)).

## Method

Only machines pay for packets and differ in speed, so each question needed a cluster of 240. Each run had a fresh one, traced every call, and
checked every answer. A temporary patch let the root switch single changes off for a job, so variants alternate on one cluster, each with a
new salt. Tracing costs time, and clusters differ, so only the rows of one table compare.

1. What do an early `Start`, a gatherer, forwarders and balanced holders each gain?
2. Which handovers help, and does a fast gatherer?
3. What do a few weak machines cost?
4. How do the shapes run with partitions? That run had 96 two-core machines, like the earlier ones.

## Run 1

| 200,000 steps over 10 GB | makespans, s | `Start`, s |
| --- | --- | --- |
| Every change off | 7.47, 5.18, 5.06 | 3.0 to 5.4 |
| Every change on; the first is the cluster's first job | 5.20, 4.65, 4.32, 4.31 | 0.7 to 1.3 |
| `Start` waits for the confirmation | 4.49, 4.19 | 1.7 |
| No forwarders: each producer paces its own values | 5.81, 4.66 | |
| No gatherer, and so no pacing | 8.50, 6.92 | 1.0 |

| 48,000 steps over 72 GB | makespans, s | moved, GB |
| --- | --- | --- |
| Every change off | 7.86, 6.97, 6.66 | 13.3 |
| Every change on | 5.23, 7.98, 5.53, 4.31 | 7.5, then 4.2 to 4.9 |
| Holders not balanced | 6.61, 6.98 | 11.6 |
| No limit on a handover's transfer | 5.22, 5.84 | 4.2 |
| Advertisements only to the holders of 8 steps | 4.63, 4.87 | 4.3 |

- **The gatherer** gains 3 s. It received 80 MB/s with no idle time, but its node process had only 22% of the core: the tunnel and the host took the rest.
  So copies and hashing are not the limit, which had been the guess.
- **The early `Start`** gained nothing here. It let handovers begin 0.8 s earlier, and they doubled the bytes moved. Without a gatherer it even lost.
- **Balanced holders.** In a model of this upload, the old plan alone moved 4.4 GB and left loads between 0.6 and 1.25 of the mean. The new one moves
  0.06 GB, with loads between 0.9 and 1.1. For 1,000 machines it is 26 GB against 0.3 GB. The old plan filled each home with replicated inputs, and then moved the striped ones.

What the traces showed next:

- A busy worker's node process had 35% to 55% of its core. Each handover cost its sender 15 to 20 messages, also for one step of 0.2 ms.
- A slow worker served 160 MB to the workers that took its steps, and executed 12 steps in 3.5 s. The longer its steps took, the more it gave up.
- A worker that held no input got a full quota of steps whose inputs it had to fetch.
- Sealing took 0.2 to 0.7 s, because nearly every owner wrote all its claims again. A worker that waited 150 ms for a value got its steps again, so an execution might have been unreported.
- The ten slow steps of the first graph take 0.7 to 1.0 s on an idle machine, and up to 2 s on one that handles the job's messages.

## Run 2

This cluster had newer processors and no weak machine. The root's start had also become 0.3 s shorter. A handover could move an input if that took at most twice a step's recent time.

| variant | 200,000 steps, s | 72 GB, s |
| --- | --- | --- |
| First job on these inputs | 3.47 | 4.19 |
| Every change on | 2.51, 2.93, 2.32 | 5.23, 3.27, 3.65 |
| Steps are sent again after 150 ms, as before | 2.81, 3.18, 2.65 | |
| No survey of speeds | 2.57, 2.37, 2.25 | |
| No minimum batch of short steps | 2.46, 2.54, 2.44 | |
| The receiver may read from the busy worker | | 4.33, 5.27, 3.20 |
| Advertisements only to the holders of 8 steps | | 4.91, 3.49, 3.06 |
| No input above 1 MiB moves within a second | | 3.77, 2.83, 2.56 |
| The last two together | | 3.06, 3.30, 2.59 |
| No handover unless a step has run for 0.2 s | 2.29, 2.29, 2.23 | 3.21, 3.48, 2.90 |

- **Sending values before steps** gains 0.4 s.
- **Fewer handovers gained up to 1 s.** A step's recent time was the wrong measure: a saturated worker's steps take long, so it gave up more. A costly step must now wait 32 times as long as its transfer.
- Minimum batches and advertisements to the holders of 48 steps gained nothing, and were removed. The commit "Spare busy workers the cost of handovers, and choose a fast gatherer" has both.
- The survey gained nothing on equal machines. It stays, since it also keeps the gatherer off a weak machine, which about one in fifty was in other clusters. That gain is unmeasured.
- One job waited 0.6 s for the batch timer of a worker whose other steps had been taken. A handover now ends that batch.

## Run 3

This cluster had a few machines with up to 85% of their time stolen by the host. For the last column, a real-time loop also took 65% of the core on seven machines. The factor for costly steps was 16.

| variant | 200,000 steps, s | 72 GB, s | 72 GB with the loops, s |
| --- | --- | --- | --- |
| First job on these inputs | 3.61 | 5.27 | |
| Every change on | 2.84, 2.81, 3.19 | 5.61, 4.19, 4.19 | 7.32, 8.12, 5.73 |
| No minimum wait for costly steps | 3.25, 2.79, 3.09 | 6.38, 4.82, 8.19 | 7.12, 6.75 |
| No input above 1 MiB moves within a second | | 4.12, 3.12, 5.21 | |
| Short steps also wait 64 round trips | 3.20, 3.61, 2.85 | 4.43, 4.69, 9.09 | |
| No handover unless a step has run for 0.2 s | 3.53, 3.00, 3.36 | 9.02, 4.96, 4.32 | 6.18, 6.05 |

With weak machines, handovers are needed, so only the costly ones are delayed. With the loops, the 200,000 steps took 5.52 and 4.32 s.

**The target of 3.5 s is met by one of two first jobs, and by all their repetitions. That of 3.0 s over 72 GB is missed.** There, 99% of the steps had executed after 2.4 to 3.4 s, and the rest waited for weak machines:

- They served the striped blobs whose home they were, at up to 3.3 s for a chunk. A reader now turns to the shards, and a plan after an eviction names no home. Neither has run on machines.
- Their own verdict came after 1 to 5 s, and ended 2 s later, so each job gave them a full share again.
- Record writes that passed through them took up to 2.3 s.

## Run 4: the shapes

These are first runs of `hashfold-bench shapes --seed 41` on 96 two-core machines, with each execution traced. Only `long-steps` meets its target, as before.

| shape | before partitions, s | now, s | where the time goes |
| --- | --- | --- | --- |
| `pipeline` | 2.90 | 2.92 | 0.6 s in the client, 0.4 s until the first step, 1.3 s executing, 0.6 s until the end |
| `wide-reductions` | 3.47 | 3.94 | 0.9 s until the first step. The reducers of up to 1,872 inputs end 1 s after the rest, and 7 GB move. |
| `stencil` | 7.91 | 10.75 | 10 ms a level, with the slots 2% busy. It is not partitioned. Run 5 explains the increase. |
| `two-pass` | 2.63 | 3.40 | 0.5 s until the first step, and a gap of 0.4 s between the passes |
| `shuffle` | 3.66 | 3.98 | Each input is now striped, so its selections all run on one home. Storing the description took 1.8 s. |
| `long-steps` | 1.92 | 1.81 | Its longest chains |

The two columns are from different clusters, with one run each.

## One machine

The changes up to run 3 cost nothing on an idle 32-core machine, except 4% on `long-steps`. These are the medians of three alternating runs, in seconds, with the shapes at a tenth of their size.

| | `audit`, 2 GB | `pipeline` | `wide-reductions` | `stencil` | `two-pass` | `shuffle` | `long-steps` | one step |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 1.54 | 0.54 | 0.46 | 0.38 | 0.44 | 0.64 | 0.86 | 0.0067 |
| After | 1.58 | 0.56 | 0.46 | 0.39 | 0.43 | 0.61 | 0.90 | 0.0062 |

## Run 5: `stencil` has not become slower

The question was whether the 10.75 s of run 4 were a regression from 7.91 s. They were not: those figures came from different clusters.
These are first runs on one cluster of 96 two-core machines, in this order, each on fresh nodes.

| build | makespan, s | CPU time a step, µs |
| --- | --- | --- |
| c489607 | 10.77 | 1,677 |
| 19e86de5 | 9.58 | 1,155 |
| With execution threads that poll for 20 ms | 8.21 | 3,163 |
| With batches of records every 2 s | 9.82 | 1,126 |
| Without load signals and handovers | 8.45 | 1,051 |
| Without polling | 8.98 | 1,038 |
| c489607 | 11.67 | 1,540 |

Each variant ran once, and polling more and polling less both seem to gain, so their differences are noise. None was kept.
On 66 local nodes, a quarter of the graph took 107,000 messages against 157,000 with c489607, and a tenth of its load signals.

**The target of 4.5 s is missed.** The trace of run 4 shows why. The median level waits 1.3 ms for its inputs, but one in a hundred waits 16 ms, and the ring
adds up the longest waits anywhere. Its critical path spent 0.8 s executing, and 7.0 s in levels of more than 10 ms. Two machines had 4 s of that path.
The suspects were innocent: a group's writer was on the path for 0.2 s, tiles that moved for 0.5 s, and the delays do not follow the period of the batches.
The machines' clocks differ by 10 ms, and were corrected from the shortest delays between them, so these shares are approximate.
A plan that avoids machines with slow wake-ups would help. It needs a measurement before the job, since such a machine is mostly idle.

## Runs 6 to 8: starved hosts

The question was what waits for a machine that is five times slower. On 100 one-core machines, `audit` took 1.7 to 2.4 s. When a real-time loop took 80% of the
core on two of them, it took 6.0 and 8.9 s, although 99% of the steps had executed after about 1.5 s. Neither machine was judged slow.

- Their node processes had 6% of the core, and their messages queued for 1 to 4 s. So did the messages that they relayed.
- Every group's write of records waited for them. A writer passes over such a node after 1 to 4 s, but the next second's writer starts anew.
- Those writers then sent the node 200 probes and announcements a second.

A machine of the run on 499 looked the same without any loop.

**A verdict by round trips failed.** A node compared its round trips with its peers' once they exceeded 120 ms. The queue must grow first, and the
measurement then waits in it, so the verdicts came after 0.7 to 6 s, or not at all. The jobs took 3.7 to 12.0 s, against 6.1 s without it and 3.0 to 4.2 s without the loops.

**The share of CPU time is an early sign.** In the samples of the earlier runs, a busy worker's process nearly always has over a fifth of the core. A host without idle
time that gave it under 15% for half a second was, in the first second of a job, one of the machines that then delayed it. So that is the new
verdict [`host`](slow-nodes.md#outliers), which needs no message until it is confirmed. Writes in flight stop waiting for a new outlier, and surveys skip it.

This is `audit` over 72 GB on 240 one-core machines, with alternating variants and new salts. Verdicts lasted 5 s, so that each job had to find the machines again.

| variant | healthy, s | loops of 80% and 75% on two machines, s |
| --- | --- | --- |
| No verdict; the first is the cluster's first job | 3.56, 3.06, 2.94 | 6.73, 5.24 |
| The verdict, and the node's values are recomputed | 3.70, 3.50, 5.00 | 3.49, 6.69 |
| The verdict, and the node serves its values: chosen | 2.60, 2.74, 2.86 | 3.46, 3.71 |
| Four jobs in a row, with verdicts of 15 s and recomputed values | | 3.44, 2.70, 2.94, 3.28 |

- **The verdict gains 2.4 s with the loops,** and came after 0.6 to 0.9 s. Remembering it gains another 0.5 s.
- The healthy column shows no gain of the verdict. None occurred in the chosen variant's jobs, nor in the one of 5.00 s. **So the target of 3.0 s is not shown for a first job.**
- Healthy machines got 12 verdicts in 14 jobs, most of them after 1.4 s or later. A job with a new verdict takes 0.15 s longer to seal.
- Recomputing the values was slower in the two healthy jobs with verdicts, which is weak evidence. It also costs a survey of all nodes.
- On 96 nodes of one saturated machine, 12 got the verdict, since their peers were starved at other moments. A peer that reads the same idle time now does not count.
  That rule has run only in tests.
- In the job of 6.69 s, the root replaced an owner after 5.2 s.

**False verdicts against disks.** A step's own read is late whenever its thread, which has a low priority, waits for a core. A new verdict now needs a late probe too.
These 19 jobs had one verdict against a disk, on a machine with a loop. The 11 jobs of the run with round trips had eight on healthy machines. The clusters differ.

Sampled workers still compile the module themselves, in the background, because a check must not trust shared code.

## Next

1. Let the root replace an owner as soon as its host is starved, unless that would restart the job.
2. Measure the wake-ups of idle machines, so that a first job and `stencil` avoid weak ones from the start.
3. Give record writes to idle nodes. A turn as a group's writer cost a busy worker up to 800 calls, and several of the last workers had had one.
4. Confirm inputs without reading their records again. It costs the root 1 s of CPU time for 2,000,000 steps.
5. Spread the selections of a striped blob over the holders of its shards. The other shapes' fixed costs of run 4 remain too.
6. Make the test of the acceptance's own confirmation sensitive. It shows that a job starts while no record can be written, and that its inputs survive a second failure. It also passes without that confirmation, for a reason that was [found later](serial-hops.md#the-inputs-confirmation).
