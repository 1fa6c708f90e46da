# Speed on one machine

`docs/performance.md` has the hardware, the commands and the current figures. "Loaded" figures come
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
keep freed memory ten times as long. Both deserve more runs.

Page zeroing looked like the largest cost: 16% of the samples in the second `audit` job of a cluster.
In the third, page faults were 1%, and execution threads in user mode 53%. It is the cost of a growing
heap, not of each job.

With `HASHFOLD_PREFETCH_BUDGET=0`, `all-to-all` took 0.29 s instead of 0.45 s, in one run. That is
unexplained.
