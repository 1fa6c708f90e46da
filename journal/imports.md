# Imports, and the cost of an upload

## Problems

- Uploading 300 MB from each of 240 machines took 52 to 62 s, against a target of 45. On 499 machines it took 154 s, and deposed the leader.
- A bucket's objects went to random nodes, 384 at a time in the whole cluster, each through one connection.
- Every local file was hashed again on every night.

## Questions for machines

1. On 128 one-core machines, what do deferred barriers, direct writes of replicas, and a lower stripe threshold each gain for an upload, and cost its job?
2. With capped links, how far are a broadcast of 2 GB and a reduce over inputs of 64 MB from their link bounds?
3. What does a window on requested chunks gain there? How far is a job whose inputs exceed the memory from its roofline?

## What an upload waits for

In the three runs on 240 machines, the leader's machine was the last to finish. It was busy throughout, and sent 5 MB/s of data for the first 20 s while others
sent 35. Its count of control messages was 124,000, against 3,500 on a follower. On 499 machines a `PUT` took 95 s on the leader, and a third of them failed.
Each request had three read barriers: for its removal epoch, after its record, and for the removals since. Each barrier is a query to the leader and a round to all nodes.

| option | verdict |
| --- | --- |
| Drop the first barrier if the node has reached the client's epoch | Chosen. The client read that epoch after a barrier, so this equals a request that was delayed after its own. |
| Wait for the next lease instead of querying | Chosen for a request that has already taken six heartbeat intervals. It costs no message, and two or three intervals. |
| The same for every request | One client's 16 requests of 4 MiB would carry about 80 MB/s on 240 nodes (arithmetic). |
| One confirmation by the client after all requests | A single `PUT` would no longer be complete by itself. Not built. |

We first found only two of the three barriers, so the run below still has the record's. Deferring it showed another cost. If a record's write and its barrier took
over 1 s, all three holders read and hashed their new copies again, which is when the cluster is busiest. The barrier's time no longer counts, unless the view has changed.
That last change is not timed on machines.

One run each, in this order, on the same 128 one-core machines, with 300 MB and 200 steps a machine. The upload's time includes generating the inputs and evaluating the graph natively.

| version | upload, s | its job, s | a node's CPU s | MB sent by a node | the leader's control messages |
| --- | --- | --- | --- | --- | --- |
| Before | 55.4 | 4.86 | 7.1 | 566 | 115,000 |
| One barrier fewer, one deferred, and the client's probes every 1 s instead of 0.25 s | 50.2 | 4.91 | 6.2 | 562 | 81,000 |
| Also: only a blob's first replica enters the page cache | **40.6** | 4.73 | 4.9 | 560 | 72,000 |
| Instead of that: stripes from 3 MiB | 46.5 | 8.17 | 5.3 | 385 | 84,000 |

- **The threshold stays at 12 MiB,** although three quarters of this graph's bytes are in blobs of 4 and 8 MB. With one local copy instead of three, the job moved 14 GB instead of 7.
- **Direct writes start at 16 nodes.** In a smaller cluster, many steps run on a blob's other holders, which would then read the device. That is reasoning, not a measurement.
- **The tail is the slowest machine.** The same one was busy from start to end in all four runs, while the median machine was idle for about half of the time.
  Its node process had a quarter of its core; tunnels and the hypervisor had most of the rest. Avoiding it would need substitutes and later handoffs, which compete with the job. Not built.
- Twelve blobs of 64 MB sent 1.25 bytes between the 128 nodes for each byte, and kept 1.33.

The target of 45 s is for 240 machines, and has not been measured there since.

## The CPU target is missed

The target is 3 s for a GB on 16 local nodes, and the last measurement is 8.7 s. The roofline is about 1.6 s with warm pages. In a profile of 1 GB of 64 MB files on tmpfs,
on a loaded machine, the kernel's zeroing of new pages had 56% of the samples: 32 points for files and 23 for the heap. Copies had 4%, AES 2.4%, and BLAKE3, checksums and the coder about 3%.
No byte is hashed twice on one node.

On this hypervisor a first touch costs about 3 s for a GB. A GB of stripes touches 1 GB of page cache for the homes' copies, and 0.67 GB of [resident heap](resident-heap.md).
That is 5 of the 8.7 s, which explains why 8 GB cost as much for each GB as 1 GB did. Both exist to make the following job faster, so we kept them.
Removing the two copies for serialization and alignment would save about 0.2 s (arithmetic), and was not built. Unaligned last rows now bypass the page cache too, which was not timed.

## Buckets

| question | chosen | rejected, and why |
| --- | --- | --- |
| Planning before any hash is known | The hash of the URL stands in, so each night gets the same homes | Reading first and moving afterwards sends every byte once more. |
| Reaching 3,000 nodes | Up to 6,144 requests, with a raised limit on open files | Relays among the nodes would pass the tenant's credentials on. |
| A slow node | Idle nodes take its waiting batches, and keep their positions | A new position would separate a step's inputs. |
| One large object | Six ranges of 8 MiB on one node | A node-wide pool of ranges lets one tenant's slow bucket block the others. Several nodes cannot share a stripe's rows yet. |

Tests check the homes, the overlap of ranges, and the order of 9,000 requests. No throughput was measured, since a local server has no limit for each connection.

## Local files

A wrong cached hash is never detected, because the cluster has the old object. So each way to change a file without a new version has a rule.

| hazard | rule |
| --- | --- |
| A program restores the modification time, or renames another file into place | The version includes the change time and the inode. |
| A second write within the timestamps' resolution, a long `write` call, or a server's slow clock | The file must be a minute old. |
| A write through a mapping to a page that is already dirty | The file is synced before it is hashed. |
| tmpfs, FAT, FUSE and images miss changes | Only listed file systems count. OverlayFS and ZFS are probed. |
| An image with equal timestamps replaces an overlay's lower layer. The probe tests only the upper one, so a test got the old hash. | The file must have its directory's device, and an inode number of 32 bits, since `xino` puts the layer above those. |
| NFS caches attributes | They are read from the open file. |
| A damaged cache | Each of its 256 files has a checksum. |

Syncing younger files would make a first upload wait for the disk. The array client has [its own cache](many-files.md#writes-through-mappings) with nearly the same rules, in Python.

## Large inputs on capped links

These are single runs on 32 two-core machines, whose links were capped at 40 MB/s each way. All inputs were striped.

| case | link bound, s | first cluster, s | second cluster, s | with the window, s |
| --- | --- | --- | --- | --- |
| 192 steps each checksum one blob of 2 GB | 50 | 69.5 | | |
| One step sums 32 inputs of 64 MB | 46.4 | 47.7 | | 62.4 |
| A tree with fan-in 8 sums 256 of them | 27 | 46.6 | 47.8 | 45.7 |

The tree's bound adds its three levels, with one local input for each step. The first cluster's two sums are timed from the coordinator's log.

- **The broadcast** sent the blob once to each node, and ended after about 57 s. No step starts on a partial copy, so 12 s of execution followed.
- **Busy nodes seemed down.** Eight transfers queued up to 56 MiB on one link, which is 1.4 s. Nodes were avoided, marked down, or had their connections reset, and the single step's
  coordinator was replaced. So requests ahead of need now share a window that follows the link's rate. A fixed pool of permits could deadlock among forwarders.
- **We guessed that this was the tree's gap, and it was not.** With the window, the tree had no reset connection instead of 6 warnings, and 2 changes of liveness instead of 4, but was hardly faster.
  Its links are full for only the first 10 s. The inputs' homes are unrelated to the tree, since its shards were uploaded without it, and one node sends almost twice the mean. That gap stays open.
- **The single step** filled its link for 28 s with the window. Then it was copied as a straggler, and the packing of its inputs began. Both took bandwidth from it, and nodes were marked down again.
  On the first cluster, the coordinator's replacement had postponed the packing. The window covers neither packs nor the senders' links.

## Inputs beyond the memory

`audit` ran over 768 inputs of 64 MB, which is 1.5 GB for each of 32 two-core machines. Each had 1,280 MiB left for its node and its page cache together.
It took 9.2 s against a roofline of 1.05 s, so **the target of 1.25 rooflines is missed.** The disks read 60 GB for 49 GB of inputs.

Memory is not the cause: with 8 GB a machine, on another cluster, it took 8.8 s. The machines were saturated for 3 s, with 9.8 GB to move through their tunnels. The other 6 s waited for one node,
which sent 1.7 GB, five times the mean, and handed over more steps than any other. The roofline counts neither.

## One node with a year's share

One node on a two-core machine, with a memory cache of 128 MiB. Each restart followed a drop of the page cache.

| the node holds | disk | anonymous memory | restart |
| --- | --- | --- | --- |
| Nothing | | 6 MB | 0.4 s |
| 3.65 million step records, from `hashfold-memo-bench load-steps` | 1.0 to 1.2 GB | 49 MB | 0.4 s |
| Also 208,000 shards of blobs of 64 MB, as sparse files | 1.1 TB nominally | 119 MB | 14.6 s |

The restart opens every shard to check its length. In the first 10 s after a restart, 20,000 uniform lookups a second had a median of 3.7 ms and a p99 of 0.9 s.
The node had no publications, object records or fragments, and the shards were never scrubbed.
