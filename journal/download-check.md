# An independent test of downloads

The subject is [one download for each blob and node](downloads.md). The runs used real processes on one loaded machine, with one slot for each node.
A C procedure read its inputs sequentially, backwards, at a stride, at random and in turn. A native build of it gave the expected results.

## Finds

- **A reduce moved many inputs twice.** On 96 machines, a tree over 128 GB moved 178 GB. Of 1,901 streamed inputs, 543 moved 112 MB or more instead of 64, often
  exactly twice their size less 2 MiB. Hedged decoding of rows was the first guess, and was wrong. A step requests only 2 MiB of its next blobs at first, and later all of them.
  Their readers kept the short expectation, and dropped the prefetched chunks at the first read. A prefetch now raises the expectation, and a run from the start of a blob keeps
  all declared chunks. The excess of the streamed inputs was 40 of the 50 GB. `a_sequential_reader_uses_all_chunks_that_were_prefetched_for_it` moved 198 chunks, and now moves 100.
- [Decoded rows were unbounded](bugs/decoded-rows-were-unbounded.md).

## What held

| fault | nodes | outcome |
| --- | --- | --- |
| One or two nodes paused, or two killed, during a broadcast | 7 and 18 | All results were right, within 2.4 s. |
| Partial copies overwritten or truncated | 7 and 18 | All results were right. |
| Two of three replicas, or the cached copy and four shards, overwritten | 7 and 18 | All results were right. |
| The first node that sent an intermediate of 160 MiB paused or killed after 10 MiB | 7 | All 400 readers were right, within 5.9 s. |
| Awaits and tail calls over blobs of 24 MiB in an accepted job, with one or three nodes paused or one killed | 7 | The results equalled those of `ca8a570d`. So did the prices, except with three paused nodes, where both builds charged less than without a fault. |

These were only read: the indexes and depths in peers' messages, the collection of partial copies, and `transferred_bytes`, which only the first tenant sees.

In one of 12 runs on seven nodes, a node stopped accepting connections without a warning or a panic in its log. That run did not record exit statuses, and
the cause is unknown. The later runs recorded them, and no node exited.

## `get`

A striped blob of 240 MiB on 17 nodes. The CPU time is that of all nodes, in a debug build against the release build of `ca8a570d`. Messages include the idle cluster's.

| case | CPU seconds, before | after | messages, before | after | bytes moved per byte, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| `hashfold get` | 0.86 to 0.92 | 0.62 to 0.76 | 3,890 to 4,082 | 3,154 to 4,407 | 0 | 0 |
| HTTP, from a node without a copy | 1.21 | 0.87 to 1.00 | 1,390 | 813 to 1,034 | 1.00 | 0.93 |
| The same, with the home and three other nodes down | 4.09 | 1.82 to 3.16 | 3,861 | 2,126 to 2,338 | 3.5 | 1.8 to 2.8 |

A download that becomes idle between a client's chunks drops its decoded rows, so the last case still decodes some rows repeatedly.

## Changed tests

- `a_broadcast_resumes_after_a_forwarder_dies` is weaker than its predecessor, in which the holder sent one copy. That test killed the second node of a fixed chain.
  Now every reader is the first for some segments, so the holder must send some chunks again. It sends 2.3 copies, and the limit is 2.5.
- The slow forwarder forwarded nothing of the large blob, so its test showed little. `only_the_children_of_a_slow_first_reader_bypass_it_for_a_large_blob` makes it the
  first reader, and asserts exact counts.
- `remove_nodes` asserts the same, on a node that stays.

## Still open

A step that reads many inputs in turn, whose total exceeds half of the disk cache, moves some chunks twice. With 80 inputs of 5 MiB and a disk cache of 128 MiB, it moved 574 MiB, where
`ca8a570d` moved 310. The sandbox keeps less than a chunk for each of more than 64 open files, and the node keeps only 32 recent chunks.
