# Writing a result once

The current design is in [the manual](../docs/internals/results.md). All figures here are from local nodes on a 32-core AMD EPYC virtual machine whose load average
was 50 to 110 from other work. They are single runs unless stated. Counts of bytes are reliable, CPU times vary by about a third, and wall times by a factor of two.

## Problem

- A step's files were vectors, so a directory result larger than the memory failed.
- A large standard output went to an unnamed file, was mapped and hashed again, and was then copied into the store.
- A durable result of 512 MiB was read back five times: twice to promote the holders' downloads, and three times for the second confirmation.
- One lock serialized all spills.

`perf` showed that the reads were the smaller cost. For four results of 256 MiB with replicas, **76% of all samples were the kernel zeroing new pages**: 53% on the
runtime's threads, which wrote the page cache and filled download buffers, and 18% in the result's vector. Above 128 MiB a vector is outside the
[resident heap](resident-heap.md), so it always took new pages. In this virtual machine the first touch of a GB costs up to 5 s.

## Each change's gain

CPU is seconds per GB of results, over all nodes. Reads and writes are bytes for each byte.

| change | case | before | after |
| --- | --- | --- | --- |
| Files are lists of chunks | 4 × 256 MiB, 5 nodes, replicas: CPU | 23.5, 26.9 | 12.5 |
| | 128 local intermediates of 48 MiB in chains: CPU | 0.63, 0.56 | 0.39 |
| | `audit` on one node, 32 MB inputs, median of 3: CPU ms a step | 12.6 | 12.9 |
| Spill files become blobs | 1.5 GiB of standard output with `--memory 2GiB`: CPU; written | 4.8; 2 | 1.05; 1 |
| | 3 GiB in 48 files with `--memory 2GiB` | fails | succeeds |
| Replicas are written directly, and new ones are not read | 4 × 256 MiB, replicas: CPU; read | 12.5; 3 | 5.9; 0.7 |
| | 4 × 512 MiB: read | 5.0 | 0.5 |
| Parallel spills, with the chunks | 80 live values of 32 MiB, 4 slots, `--memory 4GiB`: s; CPU | 10.6; 2.0 | 7.0; 2.2 |
| The three above | 4 × 256 MiB, 17 nodes, stripes: CPU | 16.7 | 8.4 |
| | `statistics`, 20,000 steps of 64 KiB, median of 4: CPU µs a step | 74 | 59 |
| A quiet node writes blobs directly | 4 × 256 MiB, stripes: CPU | 8.4 | 7.8, 10.8 |
| All changes | 4 × 256 MiB, replicas: CPU; read | 23.5, 26.9; 3 | 4.1, 5.0; 0.2 |

The target of 7 CPU seconds with replicas is met. That of 4 with stripes is not, on this machine: the earlier commit, which had measured 3.8 on a quieter one, took 16.7 here. The buffered
write of a quiet node had 8% of a profile's samples, which is less than the noise between runs, so the last change shows no gain.

The producer may now have eight large outputs in flight instead of two. That matters only where a connection is slower than its link, so it has no local figure.

## Options

| option | result |
| --- | --- |
| A pool of large mappings, grown by `mremap` | Not built. It would lie outside the resident heap, so a first job would still touch new pages. |
| Chunks, concatenated at the end | Not built. It needs twice the memory and one more copy. `Object` has a chunked form instead, and concatenates only for a caller that needs contiguous bytes. |
| Store each closed file as an object at once | Rejected. A file that is rewritten or deleted would stay pinned, so a loop could fill the disk within `output_bytes`. |
| One spill file for every file | Rejected. A rechunk has hundreds of thousands of small files, which the store keeps in segments. They share a spill file, and are written twice if they spill. |
| Spill every large result | Rejected. Its readers and both other holders would read it from the disk. |
| A fixed threshold | Rejected. A step that writes at random to a file above it would read and hash 1 MiB for each write, where it used to stay in memory. The threshold rises instead. |
| Hash each chunk when it fills, while it is in the processor's cache | Rejected. Temporary files would be hashed in vain, and a loop of `truncate` and `write` would hash 1 MiB for 200 fuel. |
| Push replicas with the messages of an upload | Rejected. A holder that has the blob would receive it again, and a pull already has flow control and changes its source. |
| Replicate while the step runs | Not built. A worker does not know that its value will be returned, or that its execution will be the one that counts. The gain is at most the step's own time, a few tenths of a second in a rechunk. Outputs already replicate while later steps run. |

## What failed

The first direct replica reported a full disk as a failed download, and so as one rejected offer. A handoff needs the refusal of the whole request to know that its
substitute must stay, and two tests failed. `PendingReplica` now carries the writer's storage error.

We expected page faults for local intermediates to explain the kernel's 62% in the real-size night. On one node, `audit` with inputs of 64 and 128 MB spent only 11% in the
kernel before these changes, and page faults were not among the top entries: 6% was `pread`, and 3.5% the `mmap`, `mincore` and `munmap` that test whether a chunk is cached.
The resident heap already serves buffers of up to 128 MiB. So the night's kernel time more probably belongs to the 254 GB that it moved and cached.

## Equal outcomes

`crates/sandbox/tests/spilling.rs` runs 80 seeded sequences of reads, writes, truncations, links, renames and deletions without spilling and at four thresholds, and
compares outcomes, stored objects and usage. Some sequences end at `output_bytes` or `fuel`. A digest of all of them, computed with the sandbox of ca8a570d, is pinned too.

## What stands in the way

- A fresh node touches new pages for its first results and messages. That was 11% of the samples with replicas, and 26% with stripes, where 17 new nodes shared 1 GB.
- With stripes, the producer hashes each row again to verify its coding, and later writes its plain copy to the cache.
- A spilled result is read once to become the producer's replica, since the execution wrote it, and not the operation that acknowledges it.
- A holder that falls more than 16 chunks behind the holder from which it reads makes that one read its disk.
- Spills of small objects share one segment file, and take turns.
