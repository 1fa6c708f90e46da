# The nightly graph's makespan

After [the first two attempts](large-clusters.md), the coordinator of 1,000 nodes needed 4.1 s of CPU for a
target of 4.2 s, and heavy runs were 84% to 87% busy. The guess was that the coordinator needed dividing.
It is not the largest part: in the model below, a coordinator that costs nothing gains 0.5 s of the
4.0 s after planning.

## An event model

`cargo run --release -p hashfold-scheduler --example model_audit -- 1000 heavy 1` runs the real `Progress`
and `Queue` with estimated costs for steps, messages and bytes, in a few seconds. It starts at the first
assignment. Its costs came from earlier measurements, and its first run gave 86% and 87% busy at 270 nodes,
and 11,000 assignments at 1,000, as the machines had. It does not model the packets that rounds save.
Figures are means of three or four seeds at 1,000 nodes; heavy means vary by about 1 s.

| version | light, s | heavy, s | heavy: assignments |
| --- | --- | --- | --- |
| Before | 4.9 | 36.9 | 52,000 |
| A step inherits `is_large` from its anchor | 5.0 | 36.3 | 51,000 |
| And `starts_early` | 4.3 | 40.4 | 62,000 |
| Balancing by total load, no stealing by busy workers, and a lead of 64 steps | 4.1 | 34.4 | 50,000 |
| A backlog counts a ready step's sole consumers; only those move with it | 4.0 | 32.7 | 28,000 |
| Workers report their running step; an overdue worker is not idle; wider tolerances | 4.0 | 31.0 to 32.0 | 20,000 |

The model then got a slower receiver on busy nodes. Removing one rule at a time from that version:

| version | light, s | heavy, s |
| --- | --- | --- |
| All rules | 4.13 | 30.4 |
| No worker reserved for the final sum, which receives 128 MB | 4.52 | 31.4 |
| A short step may not leave a long running one | 4.13 | 31.3 |
| A lead of 32 steps, as before (chosen: fewer live intermediates) | 4.15 | 30.6 |

The reservation gained nothing before that change to the model, so its gain rests on an assumption.
Every long heavy tail had the same shape: a 2 ms step behind a 3 s one, on a worker that the coordinator
took for idle or whose step was "not worth its transfer". On 72 machines, the heavy run then took 30.5 s
with slots 95.7% busy, in one run before the changes below.

Assignments of 32, then 64 steps at a time gained 0.06 s over 32 and the rest, and sending all at once lost
0.3 s. Sizes now double. Sorting the first assignment by priority gained nothing, and was dropped.

## Where a worker's time goes

On 72 machines, runs after an upload took 5.8, 4.1, 3.0 and 2.7 s. The guess for the first was compilation,
which had 4% to 6% of the samples. Zeroing new pages had 18% to 29%: the hypervisor maps memory on first use,
at 3 to 7 ms for a megabyte against 0.7 ms for memory that the guest has just freed. The first run also moves
3.1 GB instead of 0.5, writes its intermediates, and opens about 50 connections on each node. The second
probably pays for admitting the inputs to the memory cache at their third read. None of this was changed.
Dropping consumed intermediates would help, but makes later nights recompute them.

In a warm run of 2.7 s, the node's process used 1.1 s. The tunnel and the hypervisor probably took most of
the rest, for about 2,700 writes. Two thirds of the messages were records: three targets each, two hops, and back.

| change | measured alone | before | after |
| --- | --- | --- | --- |
| Rounds, with relays that combine bursts | A worker's writes, 130 machines | 2,470 to 2,920 | 1,830 to 2,130 |
| | Reports | 5,200 to 5,700 | 3,100 to 3,300 |
| Extended speculation | A worker's writes | 1,830 to 2,130 | 1,590 to 1,830 |
| | Lookups that it sent or served | 260 to 380 | 44 to 65 |
| One copy of the description | MB from the coordinator, 200,000 steps | 23 | 7.8 |
| Leaves are looked up first | The same, computed | 6.4 | 1.6 |
| The job's identifier once for each batch of records | The same, computed | 18 | 13 |
| Shrinking last batches of records; shared operations | Not measured separately | | |

Deferring unsynchronized writes was rejected by arithmetic: a link carries 0.6 of them in 100 ms.

## All changes together, on 130 machines

Seconds from the graph's arrival to the job's end, in the order of the runs, with a restart before each row.

| version | 26,000 steps over 39 GB | 200,000 steps over 200 MB |
| --- | --- | --- |
| New, after the upload | 6.4, 4.8, 3.5, 3.3, 3.0, 2.9 | 5.5, 5.3, 5.3 |
| Old | 3.7, 3.3, 2.9, 3.1, 3.1, 2.7 | 6.2, 4.5, 4.3 |
| New, without extended speculation | 3.3, 3.9, 3.1, 4.1, 2.9, 3.2 | |
| New | 3.0, 2.7, 2.7, 2.5, 2.6, 2.6 | 5.4, 4.2, 5.4 |

Later rows find more intermediates cached, so the gain of about 15% is an upper bound. The runs of 3.9 and
4.1 s ended with a trickle of steps, probably on one node that had slowed down. A heavy run took 32.8 s.

With 200,000 steps, the coordinator sent 47 MB instead of 70, and started after 0.55 to 0.9 s instead of
0.7 to 1.2 s. But its CPU time did not fall (2.1 to 2.3 s against 1.8 to 2.7 s), and the warm runs were
slower. Slots were 9% busy, and balancing moved steps that had already run: 207,600 executions against
200,700. It now needs slots to be a quarter busy, and a difference above the reports' lag. That fix has not
run with tiny steps on machines. With 132 local nodes and the coordinator pinned to one core, nine runs of each
version took 2.5 to 3.9 s (median 3.0) against 2.8 to 4.3 s (3.2), with a median of 1.43 s of coordinator CPU
against 1.60 s. The machine was overloaded, and both versions repeated 2% to 9% of the steps.

On 8 local nodes, four alternating runs of `audit --data-size 1GB` took 1.73 to 1.87 s against 1.79 to 2.02 s.
The medians of `statistics`, `chain`, `reduce`, `broadcast`, `latency` and a heavy `audit` stayed within the
old ranges.

## Not done

- The coordinator's profile is flat. Hashing is its largest part, at 8%, and planning takes 0.16 s.
- Executing the first assignments before `Start` commits would gain about 0.1 s, and let a rejected job
  execute 32,000 steps.
- A delta-coded description would be about half the size, and gain about 0.1 s for a new stored format.
- The client takes 0.4 to 0.6 s to parse and send the graph and print the outputs.
