# Speed on one machine

[earlier-figures.md](earlier-figures.md) has the hardware, the commands and the figures. "Loaded" figures come
from the same kind of machine at a load average of 40 to 80, and only their ratios mean anything.

## The first version

The tag `first-version` is `f60322ba63143a6568adcf79c407f3074855f960`. Medians of three runs that
alternated with `1c4f733`, on 8 nodes with 2 slots:

| case | `first-version` | `1c4f733` |
| --- | --- | --- |
| `statistics`, 200,000 steps of 1 KiB | 1.05 s | 0.96 s |
| `audit`, 200,000 steps over 1 GB | 2.29 s | 2.02 s |
| its unchanged graph | 0.24 s | 0.20 s |
| its next night | 0.54 s | 0.59 s |
| chain of 500 steps | 35 ms | 32 ms |
| one-step job | 7.6 ms | 6.2 ms |

These cases were near their targets from the start. The work below went to the two that were not. Their
"before" figures are single runs of `16ee041`, shortly after the tag.

The target for a one-step job came from Ray's 8 ms in an earlier measurement. Side by side, Ray took 3.2 ms.

## A wide reduce fetched one input at a time

**Problem.** The sum of 2,000 inputs of 1 MiB took 4.2 s against a roofline of 0.14 s, and 0.76 s with
its inputs cached. Only the first 256 MiB were prefetched. Each later input was requested when the
procedure reached it, and then copied into new memory and written to the disk cache: 1.1 GB of peak
memory for bytes that are read once.

**Change.** Once an execution reads its small arguments in order, up to 16 batches of 1 MiB are
read, received and verified on other threads, and are not cached. A step whose remote inputs exceed
twice the prefetch budget prefetches a sixteenth of it. The two were not measured apart.

| version, loaded | cold | again, with a new salt | peak memory |
| --- | --- | --- | --- |
| before | 8.1 s | 1.9 s | 1.1 GB |
| read-ahead in argument order | 10.3 s | 0.8 s | 1.1 GB |
| read-ahead in numeric order | 1.2 s | 1.4 s | 0.42 GB |

**The wrong guess.** The first version gained nothing. Arguments are sorted by path, so `/in/10`
follows `/in/1`, while a procedure reads `/in/2` next. The existing read-ahead for large arguments had
the same defect, and now uses the same order.

**Cost.** A second job over the same inputs moves them again. On the idle machine the cold run fell
from 4.2 s to 1.1 s, but a repeat can no longer take 0.76 s. What remains is spread over copies (22%),
BLAKE3 (10%), page zeroing (8%) and TLS (7%), with no thread saturated.

## A short job waited for a broadcast

**Problem.** 2,000 steps that read one element of 256 MiB took 0.50 s, and 0.07 s with the input
cached. Five nodes waited for a copy while the three holders were idle. Stealing ignored this: their
backlog was 2 ms of predicted execution.

**Change.** Time spent waiting for a large shared input counts as backlog, and a thief without that
input is charged its transfer. Holders then take steps only if they would finish them sooner.
The job takes 0.14 s, and ends when 50 MB of the 1.3 GB have moved.

## A one-step job waited for four rounds of syncs

**Problem.** It took 6.0 to 6.7 ms against Ray's 3.2 ms. The phase log gave: lookups 0.3 ms, `Start` 1.6,
execution with the result's copies and then their record 2.1, `Publish` 1.7, and the reply with the
download 0.7. A commit crosses about 12 thread wake-ups of 0.08 ms each, which is more than its sync.

| change | phase before | after |
| --- | --- | --- |
| A job of up to 64 steps executes and copies its outputs while `Start` commits. | 2.04 to 2.20 ms | 1.15 to 1.26 ms |
| The report includes small results, which the coordinator fetches during `Publish`. | 0.68 to 0.77 ms | 0.36 to 0.38 ms |

Together: 6.72, 6.66, 6.02 ms became 4.74, 5.30, 5.48 ms, in alternating runs.

**Rejected, without being built.**

- Recording before `Start`, or one entry for `Start` and `Publish`. A tenant's first origin is final,
  so one that names a job that never started would break `eval` for good. A grant could also outlive a
  deletion that rejected the job. The phases add up to 3.8 ms even then.
- Writing a result's record together with its copies. An upload that finds the record sends no bytes,
  so it could be acknowledged with one copy.
- Applying entries on the consensus thread, for two wake-ups a commit. Applying can read the disk, and
  a slow disk would then look like a dead node.

## The wide reduce used one connection

**Problem.** Consecutive inputs have the same three holders, and a reader ranks holders the same way for
every object. So all 16 batches in flight shared one TLS connection: in the profile, one sender did most
of the sending. A fifth of the receiver's I/O time was the copy out of each reply.

**Change.** Each batch picks one of the live holders, and a reply that is one blob keeps its buffer.
Measured together, 2,000 x 1 MiB went from 1.33, 1.12, 1.20 s to 0.81, 0.88, 0.81 s.

## The time before the first execution

A cold job of 200,000 steps spent about 100 ms in the client and 150 ms in the coordinator: decoding 20,
hashing 15, the run's state 25, lookups 25, planning 55. Each row has three or two runs.

| change | `statistics`, 1 KiB | next night of `audit`, 1 GB |
| --- | --- | --- |
| none | 0.98, 0.98, 0.92 s | 0.61, 0.70, 0.63 s |
| lookups in parts, beside the state's creation; no hash table for most steps in the parser | 0.98, 0.94, 0.94 s | 0.51, 0.61, 0.45 s |
| that, with four I/O threads for two slots | 0.88, 0.85 s | 0.42, 0.38 s |
| that with two threads, and freed memory kept for 10 s instead of 1 s | 0.89 s | 0.47 s |

The second row also has the reduce's changes, and gains nothing on the cold graph: the parts competed
for two threads. With four, the lookups take 4 ms beyond the state's creation instead of 27 to 36 ms.
All were adopted. The last gains 5 to 10% on cold graphs, in one run here and three below.

With 5 GB, in four alternating runs, the next night went from 1.27, 0.48, 0.62, 0.72 s to 0.47, 0.51, 0.42,
0.51 s. That includes the same day's other changes. An earlier run had executed 73 steps too many, and
none of these eight did.

Skipping the lookups below published outputs would save an estimated 35 ms more. It was rejected,
because a fault during the job is matched against resolved keys, which need those records.

## Two million steps

A profile of 1.4 million steps shows what 200,000 do not pay. The object index and the record tables
outgrow their memory tables, so each lookup reads a 4 KiB block (8% of the CPU time), and runs are
flushed and merged (5%). A job of more than 3 s is also accepted, which checks every input's pack (3%).
Larger memory tables would only move the limit, and lengthen recovery and every scan. Nothing was
changed for this alone. One run took 11.6 s before the four I/O threads, and one took 9.1 s after them
and the same day's changes to the coordinator and the planner.

## A paused coordinator

**Problem.** The successor executed three quarters of the job again: 506 ms, of 690 ms for the whole. The
workers had continued, but the paused node held 3/8 of the records, and writes waited 0.9 s for it.

**Change.** A write also goes to a substitute once the node has missed a ping, after 0.4 s. A node that
is only slow still answers pings, and nothing is marked down earlier. The successor's run took 202 to
292 ms in five of six runs and 461 ms in one, and the job 1.7 to 2.0 s in five of them and 2.3 s in one,
instead of 2.1 s. What remains is the leader's timeout of 0.8 s, which was left alone: a false verdict
restarts a job.

## Tried and not adopted

Three alternating runs each, on the idle machine, in the order of the rows.

| variant | `statistics`, 1 KiB | `audit`, 1 GB |
| --- | --- | --- |
| default | 1.16, 1.02, 0.95 s | 2.48, 2.09, 1.80 s |
| thin LTO | 0.96, 0.94, 1.06 s | 2.11, 1.83, 1.86 s |
| `MIMALLOC_PURGE_DELAY=10000` | 0.95, 0.92, 0.84 s | 2.27, 2.02, 1.78 s |

Every system got faster from run to run, by more than the variants differ. Thin LTO saved 10 to 13% of
the CPU time at the median, and a clean build took 146 s instead of 137 s, but its median makespans are
inside the default's range. The purge delay may gain a tenth on `statistics`, and makes an idle node
keep freed memory ten times as long; it was adopted later, except for small nodes. Three more runs of
thin LTO gave 0.86, 0.95, 0.93 s against 1.12, 0.97, 0.89 s, again inside the range.

Page zeroing looked like the largest cost: 16% of the samples in the second `audit` job of a cluster.
In the third, page faults were 1%, and execution threads in user mode 53%. It is the cost of a growing
heap, not of each job.

With `HASHFOLD_PREFETCH_BUDGET=0`, `all-to-all` took 0.29 s instead of 0.45 s, in one run. That is
unexplained.

## Timing every command and call

`bench/time_interfaces.py` at 10, 5,000 and 50,000 files, on a shared machine. The load average was about
50 before and 25 after, so the table has CPU times.

| call | files | before | after | cause |
| --- | --- | --- | --- | --- |
| `Job.get_result` of each output | 5,000 | 3.0 s | 0.02 s | It scanned all outputs. At 50,000 it was stopped after minutes. |
| `Result.read_bytes` of each output | 5,000 | 4.7 s | 0.10 s | One request each. Reads in order now double a batch. |
| `export --ancestry` | 50,000 | 6.9 s | 2.8 s | It assumed 1 MiB an object, and asked for 32 at a time. The node already bounds a response. |

## Extra executions on the next night

One of nine runs of `audit` executed and charged 5,894 steps instead of 5,821. The likely cause was that
the cold run wrote some records only to substitutes of slow holders. Since a write always reaches one
holder, nine runs over 1 GB at a load average of 40 executed exactly 5,821. The miss was over 5 GB, and
nine runs cannot exclude a rate of one in nine.

## The first release against `first-version`

The commits alternate, each with its own `hashfold-bench`. At the median, cold graphs take 13% to 21% less
time, the next night 40% less and a one-step job 22% less. The chain is 4 ms slower.

| command | `first-version` | the first release |
| --- | --- | --- |
| `bench statistics --input-size 1KiB` | 1.16, 1.13, 1.11 s | 0.90, 0.90, 1.08 s |
| `bench audit --data-size 1GB`, cold | 2.27, 2.03, 2.19 s | 1.84, 1.90, 1.92 s |
| the same, unchanged | 0.412, 0.230, 0.225 s | 0.186, 0.168, 0.194 s |
| the same, next night | 0.77, 0.51, 0.68 s | 0.39, 0.41, 0.42 s |
| `bench chain` | 32, 32, 29 ms | 32, 36, 37 ms |
| `bench latency`, p50 | 6.9, 6.4, 6.7 ms | 5.2, 5.1, 5.5 ms |

## The first release against Ray and Dask, loaded

The idle comparison in [earlier-figures.md](earlier-figures.md) predates the last fault-tolerance fixes of the first release.
This one includes them, but shared the machine with builds and tests, at a load average of 10 to 160. Unbatched Dask ran last, at 7 to 18.
It ran under `nice -n -15` with `--work-directory /dev/shm`, so Hashfold's syncs reached no disk.

| case, loaded | Hashfold | Ray | Dask | against the faster peer |
| --- | --- | --- | --- | --- |
| `statistics`, 200,000 steps | 2.16, 2.22, 2.57 | not measured | 119 | 54x |
| the same, peers batched by hand | as above | 2.18, 4.41, 5.67 | 3.68, 3.18, 3.64 | 1.64x |
| chain of 500 steps | 0.046, 0.058, 0.036 | 3.33, 3.05, 3.35 | 3.03, 3.14, 3.11 | 68x |
| reduce of 2,000 x 64 KiB | 0.139, 0.192, 0.188 | 2.19, 1.70, 1.99 | 0.693, 0.683, 0.541 | 3.6x |
| reduce of 2,000 x 1 MiB | 1.58, 1.46, 0.929 | 4.33, 3.90, 3.23 | 2.96, 2.97, 2.92 | 2.0x |
| 256 MiB read by 2,000 steps | 0.176, 0.190, 0.175 | 1.45, 1.28, 1.34 | 1.84, 1.87, 1.96 | 7.6x |
| one-step job, p50 in ms | 5.2, 4.9, 5.6 | 5.9, 5.9, 6.8 | 11.2, 12.2, 13.3 | 1.13x |

Ray's one-step job took twice as long as on the idle machine, so that target still counts as missed.

## The new engine against the first release

[earlier-figures.md](earlier-figures.md) has every run. Each round had a timeout of 185 s, which was too short. The first old
round put the 9.8 GB of `statistics` on the disk and timed out there, so it has no `statistics` or `audit`
figures. Later rounds had too little free disk space for that case, and used `/dev/shm`. Two new rounds timed out in
their last command, before the run with `--kill 2` had a result.

The shapes gained 1.1 to 1.9 times. `statistics`, which already moved almost nothing, gained nothing: with 1 KiB
inputs the nodes used 11.2 to 12.7 s of CPU time, against 9.9 and 10.5 s. That difference was not profiled.
