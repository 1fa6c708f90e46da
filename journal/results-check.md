# An independent test of writing results

The subject is [writing a result once](writing-results.md). All runs used local processes on a 32-core virtual machine with a load average of 30 to 90.

## Finds

- [A cancelled step kept filling the disk](bugs/large-file-call-ignores-cancellation.md).
- [Files that fit in memory failed on a full disk, or thrashed](bugs/files-that-fit-in-memory-need-the-disk.md).

The table has single runs with `--memory 2GiB`. Its last column is from a build of the test profile.

| step | ca8a570d | before the fixes | after |
| --- | --- | --- | --- |
| 20,000 random writes to a file of 1,000 MiB: CPU s | 0.2 | 7.2 | 1.9 |
| 900 MiB appended to 900 files in turn: CPU s | 2.2 | 35.9 | 3.2 |
| a temporary file of 500 MiB on a disk of 450 MiB | succeeds | fails | succeeds |
| cancelled in a truncation to 2,500 MiB, with `--memory 1GiB`: MiB written | | 2,482 | 63 |

## What held

| trial | result |
| --- | --- |
| 14 seeded steps of 250 reads, writes, truncations, allocations, links, renames and deletions, with a threshold of 16 MiB | Result, fuel, input and output bytes, price and the error of `output_bytes` equal those of ca8a570d, before and after the fixes. |
| 5 nodes with replicas: a producer or holder is killed or paused, or a holder's temporary file is deleted | Three holders have intact files when the job returns. |
| All three replicas are damaged, and another step has an equal result | All three are replaced before the job returns. |
| An equal upload is deleted while a step runs, 10 times | The deletion is refused, or the result is stored again. |
| 17 nodes with stripes: a spill file is damaged, truncated or deleted, a node is killed or paused, or a temporary shard is deleted | The job succeeds, and its result downloads with the right hash. |
| Results and temporary files beyond both the memory and an ext4 disk of 450 MiB | The job fails with a message, and the next one succeeds. |
| 20 results of 24 MiB and two directories of 200 MiB on 5 nodes with `--memory 1GiB` | The highest peak is 448 MiB, against 541 at ca8a570d. |

No temporary file remained after any trial. Power losses were left to the simulated disk's tests.

A replica's temporary file that is damaged after its write and before its sync is acknowledged. I8 allows that, since the operation wrote and synced the copy.

The tests of mapped results were replaced by tests of spill files that are as strict. They cover the reserve, and damage that each kind of read must find.

## The cost of stripes

These are CPU seconds per GB over 17 nodes, until the job returns, for consecutive jobs.

| results | ca8a570d | now |
| --- | --- | --- |
| 4 × 128 MiB, `--memory 8GiB` | 6.3, 8.0, 8.6 | 9.5, 6.5, 6.4 |
| 16 × 32 MiB, `--memory 1GiB` | 6.4, 5.5, 6.2, 5.6 | 7.7, 5.7, 6.1, 5.6 |

The target of 4 is not met here, and the difference between the commits is within the noise. In the first case, 52% of the samples were the kernel zeroing pages that
the new nodes touched for the first time. In the second, copies had 10%, BLAKE3 8%, encryption 7%, and two of the kernel's scheduling and locking functions 17%.
The only repeated pass that we found hashes each coded row again, which is at most half of BLAKE3's share. It stays, because it detects faulty memory before the plain copy may be dropped.

## What still stands in the way

A small write to a spilled chunk loads, hashes and rewrites the whole chunk. So a step whose files exceed the node's memory is slow if it writes at random, or appends to more
files in turn than the memory has chunks: 20,000 random writes to 1,800 MiB took 12 CPU seconds. Such a step could not run on that node at ca8a570d.
