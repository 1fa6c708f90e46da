# Inputs of real size on 32 machines

[earlier-figures.md](earlier-figures.md#real-machines) has the machines, the commands and the last
figures. `audit` here has 1,006 inputs of 64 and 128 MB, and its roofline is 5.2 s.

## A new salt is not a cold run

The first run took 23.3 s and moved 11 GB. Runs with new salts took 9.3 to 9.9 s and moved 0.5 GB,
which looked like warming up. But a salt changes a step's key and not its result. Every node already
cached the intermediates under their content hashes, so it neither fetched nor wrote them. With the
cached blobs deleted, runs took 17.0 and 17.1 s. All cold figures below are of that kind.

The accident is also a profile: without transfers and writes, the job takes 1.8 rooflines.

## Where the time goes

`perf record -a` on two nodes during a cold run, as shares of the samples:

| work | share |
| --- | --- |
| The procedures' own code | 16%, 22% |
| BLAKE3: each input is verified on both of its reads, and results are hashed again by chunk | 11%, 13% |
| Reading inputs, and copying them into the sandbox | 13%, 12% |
| Writing intermediates behind, page faults, and reclaiming the page cache | 11%, 12% |
| The machines' network tunnels | 18%, 14% |
| Idle | 8%, 6% |
| The rest, mostly TLS, sockets and interrupts | 23%, 21% |

The hypervisor takes a further 15% to 18% of the core, against 7% in runs without transfers.
Forwarding 30 MB/s alone uses two thirds of a core. So each gigabyte that the job moves adds roughly
half a second to the makespan, and bytes moved were the thing to reduce.

**A wrong lead.** After dropping the page cache, 43% of the samples were in the kernel's copy out of
it, which suggested direct I/O. But that was the hypervisor mapping memory on first use. In steady
state a buffered read costs 0.2 CPU seconds a gigabyte and a direct one 0.1: a gain of 0.5 s at most,
and a loss whenever inputs are cached. It was not built.

## Moving fewer bytes

Each shard uploads a few files at a time, so the 24 snapshots of a series have unrelated holders.
Its climatology, of 4 or 8 MB, then goes to every node that runs one of its anomalies.

| version | moved, GB | makespan, s |
| --- | --- | --- |
| Before | 11.0, 10.2, 10.0 | 23.3, 17.0, 17.1 |
| Both readers of a snapshot on one node; time for receiving, below | 9.0, 8.9, 9.2, 8.9 | 20.3, 17.7, 18.2, 16.8 |
| Neighbouring steps prefer recent nodes; no double counting, below | 8.3, 8.1, 7.9, 7.5 | 21.2, 16.3, 16.2, 14.9 |
| Climatologies start early, below; other machines, and other changes to the coordinator | 6.0, 6.5, 6.1, 5.9, 5.7, 6.0 | 16.9, 14.5, 13.1, 13.5, 13.5, 13.9 |

The first run of each row followed heavy use of memory: an upload, random placement, a compilation.
Over the first three rows, the gain in time is about a second, and no larger than the noise. Each placement rule alone, in the planner's unit test of 960 snapshots:

| rule | snapshots whose readers are split | nodes for a series | snapshots on a node |
| --- | --- | --- | --- |
| Neither | 299 to 336 | 17 | 28 to 32 |
| Readers together | 0 | 18 | 28 to 32 |
| And the nodes of the last 12 steps, up to a lead of an eighth of a share (chosen) | 0 | 13 | 27 to 32 |
| The same, up to a quarter | 0 | 12 or 13 | 26 to 32 |

**Stealing both readers together** was tried in a throwaway event model of this job. It moved 5.1 GB
instead of 5.3 with 40% more steals, and was dropped.

**Double counting.** The first unit tests of stealing had a thief take 7 of 10 steps. A step that
left a worker and came back was in its list twice, so the worker looked busier and lost it again. The
machines' logs showed one step moving 24, 9, 24, 9 within 105 ms.

**Starting climatologies early.** In depth-first order the last series' climatology is computed at the
end, and most slots wait while it spreads. In the same model, a lead of 8, 32 and 200 steps for each
slot gained 2.4%, 3.8% and 4.5% of the makespan, and moved 5.2, 4.7 and 4.5 GB. A lead keeps more
intermediates live, so 32 was chosen. For the 200,000 small steps on one loaded machine it took 3.8, 3.9
and 3.5 s against 3.4, 3.4 and 2.7 s, so it applies only to steps that read 4 MiB or more.

**Not tried.** Uploading a series to the same holders would remove most transfers, at the price of
uneven disks: 41 series do not divide over 32 nodes. Stealing also treats a shared intermediate as
free, though the thief may have to fetch it.

## A step that receives its inputs is no straggler

A tree reduce of 96 inputs of 64 MB, over 300 Mbit/s links, took 41.7 s and moved 9.8 GB. A step needs
5 s to receive its inputs, but counted as a straggler after 0.5 s, and its copy fetched them again.
With the transfer in the prediction it takes 22.0 s and moves 4.8 GB.

## A node slowed tenfold

| version | makespan, s | without the slow node, s |
| --- | --- | --- |
| Stealing and straggler copies | 20.4 | 17.0, 17.1 |
| With time for receiving | 23.6, 24.9, 22.0 | 17.7, 18.2, 16.8 |
| Draining after three consecutive slow steps | 18.2, 16.8, 17.3 | 16.4 |
| The same, with the placement above | 22.3, 16.3, 16.8 | 16.3, 16.2, 14.9 |
| With the two changes below, and early climatologies | 14.8, 14.5, 17.6 | 13.1 to 14.5 |

The fix for the tree reduce made this case worse. The job ended with 4 to 6 s in which a few steps
waited for data and nothing finished. Stealing sees only ready steps, so the slow node kept every
climatology that was planned on it, and now had seconds to receive the fields. It also prefetched 340 MB
for steps that had been stolen, and so was a forwarder for others.

Draining plans all its steps again, and a worker no longer prefetches for revoked steps. In the 22.3 s
run the node was drained late or never, and the tail came back. Two changes followed: only a step of
normal speed resets the count, and a node that has been slow gets no time for receiving.
One run in three still misses the target. Three steps take the slow node 4 to 9 s, so the next thing
to try is to count a step as slow while it still runs.

A healthy node is sometimes drained too, which idles 3% of this cluster for a few seconds.

**Nine busy loops did not slow a node** by more than a third, probably because the kernel shares the
core between process groups. Stopping the process for 90 ms of every 100 does.

## Prefetching gains little here

Fetching on demand took 19.4 s against 17.0 before these changes, and 16.5 and 16.1 s against 16.8 to 18.2 after the
first of them. In the end it took 14.7 to 15.2 s against 13.1 to 14.5. A step that waits for data lends its slot, and every node has other steps with local
inputs. On one core, a transfer also cannot overlap with execution.

## Saturated holders are marked down

With `--pull-from-holders`, ten readers fill each holder's link. The leader then marked nodes down six
or seven times in a run, for up to 50 s, and the job changed its coordinator. The answers were right.
The logs of three broadcasts over trees show no such case. It happened once, for 0.5 s, in a tree reduce.

## Ranges and stragglers

Pricing a range at its chunks was meant to replace the rule that keeps it with its blob. It did not: a straggler's
steps move at any price, and under load the test of byte ranges failed 8 times in 20. With the rule it passed 20 of 20.
