# First touches of memory

Figures are from an otherwise idle 8-vCPU AMD EPYC virtual machine with 31 GiB, with 4 nodes of 2 slots unless stated.
Builds are release builds with frame pointers and without LTO. Its host was shared, and equal runs differ by up to 20%.

## Problem

In a profile of a first run of `pipeline --scale 0.2`, the kernel's zeroing of new pages had 31% of the nodes' samples. In
`statistics` at 16 KiB it had 17%. The hypervisor maps a page when the guest first touches it, which cost about 3 s of CPU
time for each GB. A run that happened to get pages that the guest had used before showed under 1%.

## Options

| option | result |
| --- | --- |
| A pool for results, chunks and receive buffers | Not built. In `statistics`, most faults were in the queue, the coordinator, the records and hash tables. |
| Never purge mimalloc's memory | Not built. A new node still touches every page in its first job, and a coordinator of 2 million steps keeps gigabytes. |
| One arena of the memory cache's size that is never purged, and is populated as replicas arrive | Chosen. It serves every allocation, and needs no change to its users. |
| Populate it whole at the start | Not built. Every test and every small local cluster would take a quarter of the machine. |
| Populate it under `SCHED_IDLE` | Measured below, and then dropped. The thread holds the address-space lock while it waits for a core. |

| alternating first runs | without the arena | with it |
| --- | --- | --- |
| `pipeline --scale 0.15`, s | 2.10, 2.13 | 1.40, 1.32 |
| The same, CPU µs a step | 518, 518 | 336, 319 |
| The same, a node's peak memory, MB | 615 | 620 |
| `statistics`, 100,000 steps of 16 KiB, CPU µs a step | 59, 61, 68 | 56, 56, 51 |
| The same, a node's peak memory, MB | 379 | 726 |

This moves work from the first job to the upload, and removes none: [data-path.md](data-path.md) rejected it for that reason.
We now chose it because the job's makespan is what users wait for, and later jobs reuse the pages. The cost is memory that
some jobs, such as `statistics`, never use. A job without stored inputs gains nothing.

**The first version gained nothing**: 2.88 and 3.07 s against 2.54 and 2.01 s for `pipeline --scale 0.2`, with 1,458 MB against
731. The standard library allocates before `main`, so mimalloc had created an older arena and preferred it. A constructor now
defers arenas, and a debug assertion checks which one is used.

At first a node populated at most 384 MiB for each slot. In a job over 64 MB inputs that outgrew its populated pages, half of the executions' samples were page faults, so the
amount now follows the stored data up to the whole arena.

mimalloc also moves a block that grows beyond 32 MiB to a new mapping. With 64 MB inputs, faults in the result buffer had 11% of
the samples. That move is now off.

## The page cache

The records' log took a new page for every 4 KiB: 82% of the samples of file writes were in allocating pages, and 4% in copying.
The log now releases what it has synced, and so do the packs. Neither was timed alone.

Reading 2 GB that were not cached took 5.8 s through the page cache and 1.1 s directly (`dd`). [real-size.md](real-size.md) had
dismissed direct reads, because it compared steady states. But inputs that exceed memory pay for reclaiming pages instead. Also, the test
for a cached page, a read with `RWF_NOWAIT`, starts the kernel's read-ahead. It is now `mincore`.

## Reading an input once

[data-path.md](data-path.md) found that keeping every input with a second reader filled the cache with new pages. A blob now leaves
the cache with its last reader, so only those between two readers take memory.

| `audit --steps 200 --input-size 64MB --max-size-factor 2`, s | before | with the arena and this change |
| --- | --- | --- |
| Inputs in the page cache | 1.33, 1.15 | 1.07, 1.16 |
| Inputs on the device, on one node of 8 slots, with buffered reads | 4.95, 4.95 | 3.13, 3.40 |

From the page cache the gain is within the noise: BLAKE3 fell from 3,308 samples to 2,525, but copying from cold memory rose from
1,459 to 2,160 (profiles of 4 nodes and of one). Beyond the populated pages it is a loss, so such blobs get only 128 MiB for each slot.

With direct reads, a blob that found no room in the cache was read from the device twice: 6.0 GB for 4.4 GB of inputs, with a cache of 2.2 GB.
Such a blob now goes through the page cache, and the same job reads 4.4 GB. It took 3.55 and 2.83 s against 3.40, 2.98 and 3.27 s, so on this
disk of 2 GB/s the change saves only bytes.
