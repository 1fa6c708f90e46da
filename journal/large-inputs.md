# Large inputs: the targets, and what limits each

[Stripes](stripes.md), [imports](imports.md), [packing on demand](packs-on-demand.md) and [large packs](large-packs.md) have the designs. This entry
checks them on real processes. *Loaded* runs shared a 32-core machine with a load of 100 to 160, so only their counts, and their times on capped links, mean much.

## The targets

| case | target | measured | commit | verdict, or bottleneck |
| --- | --- | --- | --- | --- |
| 300 MB from each of 240 machines, until durable | 45 s | 37, 34, 33 s | 567965ae | Met, on machines where c489607 took 79 to 95 s |
| The same, until a long job is accepted | 90 s | About 64 s | 567965ae | Met, as [a sum of two measurements](thousand-machines.md#the-final-runs) |
| Bytes sent for a byte of a large blob | 1.4 | 1.25 on 16 nodes; [also on 128](imports.md#what-an-upload-waits-for) | ad373025 | Met |
| Durable bytes for it | 1.4 | 1.33 | ad373025 | Met |
| Upload CPU time for a GB, 16 nodes, idle machine | 3 s | 8.5, 8.8, 8.2 s | ad373025 | **Missed.** Zeroing new pages has 44% of the samples, and no other function 5%. [Attempts](imports.md#the-cpu-target-is-missed). |
| Bytes written after 7 of 100 disks are replaced | 0.01 | 0.0001 in fragments | 19e86de5 | Met for fragments. All write calls, with logs and wake-ups, had 0.037, and 0.006 in a repetition. |
| Reads of each input by a long job on 5 nodes | 1.2 | 4.5, with an eighth of the inputs moved | 19e86de5 | **Missed.** See below. |
| A job over inputs beyond the memory | 1.25 rooflines | 8.8 on 32 machines; 3.9 on one loaded node | before d8e34856; 19e86de5 | **Missed.** See below. |
| Every node reads 2 GB, at 40 MB/s | 50 s | 69.5 s | before b55b952c | [12 s of execution follow the transfer](imports.md#large-inputs-on-capped-links). |
| One step sums 32 inputs of 64 MB, at 40 MB/s | 46.4 s | 62.2 s; 64.8 s | 19e86de5; ad373025 and the fix below | Its link also receives 231 MB of fragments, and its sources also serve packers and a copy. |
| A tree sums 256 inputs of 64 MB, uploaded without their graph | 27 s | 45.7 s | before d8e34856 | Homes unrelated to the tree. Not repeated. |
| A tree sums 128 inputs of 16 MB at 10 MB/s, uploaded with their graph | 12.8 s | 13.9, 13.8, 13.9 s | ad373025 and the fix below | 1.09 bounds |

**The upload's CPU time** was 10.4 s a GB in a loaded run, and 5.6 s in one with memory caches of 16 MiB, which leaves no [resident heap](resident-heap.md) to populate. So giving up that heap would not meet the target either.

**The reads cannot reach 1.2 with the present guarantee.** Acceptance on five nodes must notice silent damage of any of three replicas, so it reads or rewrites all three.
Sharing one of those reads with the step would give 3.0, and was not built.

## False verdicts against links

The capped runs had 17 loaded nodes of two slots in network namespaces, with `tc tbf` in both directions. The tree should take 12.8 s, in which one node receives eight results.

| version | makespan, s | moved, MB | warnings |
| --- | --- | --- | --- |
| 19e86de5 | 68.4, 19.9, 65.1 | 940, 369, 2,176 | 5, 2, 22 |
| A rate needs 1 MiB of samples | 13.9, 13.8, 13.9 | 240 in each | 0 |

Most nodes had downloaded only the module, whose 87 kB largely fit the limiter's burst. So they reported 30 to 67 MB/s on links of 10 MB/s. A reducer with a full link then
failed its probe against that rate, and its steps and values were planned again on nodes that had to fetch all their inputs. Those nodes were the next to seem slow.
We first suspected the background packing, and a burst of 256 kB. But 70 kB was no better, and the fixed job ends before any packing.
The runs on 32 machines had two verdicts against links too, whose cause was not examined.

The price: a slow link is reported only once some reader has received 1 MiB from other sources. Hedged reads do not wait for that.

**A step that fills its link is still copied.** An idle node assumes 100 MB/s until it has measured its link, so it took a copy of the single sum, and fetched 0.9 and 1.2 GB for nothing.
Not copying such steps would leave a link that is three to eight times slower than the others without any relief, so nothing was changed.

## Inputs beyond the memory

The run on 32 machines spent 6 of its 9.2 s on a few slow nodes. The slowest handed over 52 steps, and still sent 1.7 GB, since it was the home of their inputs.
Since d8e34856 a receiver reads the shards instead. With one of 16 loaded nodes stopped for five sixths of the time, that node handed over 27 steps and sent 33 MB,
against a mean of 36 MB. The run on machines has not been repeated.

That leaves the cost on each node. One node with two slots, 1,100 MiB and a memory cache of 320 MiB ran `audit` over 24 inputs of 64 MB, twice:

| makespan | roofline | CPU time | read from the device, for each input byte |
| --- | --- | --- | --- |
| 3.3, 3.3 s | 0.84, 0.89 s | 3.9, 3.9 s | 1.53, 1.41 |

Reading through the page cache had 26% of the samples, BLAKE3 14%, new pages 10% and copies into the sandbox 7%. The roofline counts one hash of each byte, and none of the rest.
So CPU time alone is 2.3 rooflines, before any transfer. A third of the snapshots are also read before their climatology exists and again after it, which is 1.33 reads unless memory holds them.
Inputs that find no room in the memory cache are verified twice. No change was built for these.

**Too little memory is far worse.** On an idle machine, 16 nodes of two slots shared 6 GiB, of which their memory caches took 2.5 GiB, and one disk of 2.1 GB/s. The same graph over 9.3 GB
has a roofline of 4.4 s there. None of three runs had finished after 25 s. The nodes had read 21 to 23 GB, written 6 to 9 GB, and used 370 to 510 s of CPU time. In one run the kernel
killed two of them. Each node takes the shared limit for its own, so together they overcommit it. We suspect reclaim, but took no profile.

## Replicas against stripes

`bench/storage_layouts.py audit` with 2 GB of 64 MB on 20 nodes. Each cell has the bytes moved for each input byte, and then the seconds.

| layout | warm | one node down | cold caches |
| --- | --- | --- | --- |
| Replicas, idle machine, ad373025 | 0.13 to 0.16; 0.33, 0.29, 0.30 | 0.05 to 0.09; 0.33, 0.26, 0.29 | 0.21 to 0.24; 0.64, 0.68, 0.59 |
| Stripes, loaded, on tmpfs, 19e86de5, one run | 0.30 | 0.10 | 1.12 |

With cold caches, stripes [had moved 1.9 to 2.1](stripes.md#measurements). They now move each input about once. Their idle runs exceeded the time limit of this measurement, so their times are still the earlier ones.

## One node's share, and 300 TB on 3,000 nodes

One loaded node, with a memory cache of 128 MiB, on 19e86de5. Its files were dropped from the page cache before each restart.

| the node holds | disk | anonymous memory | restart |
| --- | --- | --- | --- |
| 240,000 fragments, with payloads of 64 bytes instead of 0.875 MiB | 113 MB | 34 MB | 0.15 s |
| Also 3.65 million step records | 1.1 GB | 79 MB | 0.27 s |

Renewing all fragments in requests of 80 took 15.2, 14.8 and 13.9 s in a development build, which is 5 ms a request. [A year's shards](imports.md#one-node-with-a-years-share) add 70 MB and 14 s.
No node has held all of these at once, or their real bytes.

| for each node, by arithmetic | size | unit cost |
| --- | --- | --- |
| Inputs | 100 GB | |
| Shards | 133 GB in 25,000 files, which add 2 s to a restart | 1.33; 70 µs a shard |
| Cached copies, if they fit | 100 GB | 1.0 |
| Fragments, while a long job needs them | 222 GB in 240,000 | 2.23 on 100 nodes |
| Import | 225 GB received, which is 180 s at 10 Gbit/s; 850 s of CPU time | 1 + 1.25; 8.5 s a GB |
| An audit | 250 s of CPU time, and 150 GB read, which is 75 s at 2 GB/s | 2.5 s a GB; 1.5 reads |

## Imports and broadcasts under faults

Each case ran once on 19e86de5, with 18 nodes and SeaweedFS. None gave a wrong byte or hung.

| case | result |
| --- | --- |
| 17 sizes from 0 to 56 MiB, around each boundary of chunks, ranges and rows, with `+`, `%` and `é` in the keys | The tree of a local `put` |
| Two nodes killed during an import, and two more after it; one node paused | Equal files |
| An object replaced, shortened or deleted after its first shard arrived | Refused as changed. A repetition stored the new version, and no temporary shard remained. |
| The importing node killed after the first shard | Another node imported it. |
| 1.1 GB, read after four nodes were killed and its cached copy was deleted | Equal; 1.25 sent and 1.33 kept |
| A broadcast of 160 MB to 17 nodes at 20 MB/s, with two killed and one paused midway | 200 right answers in 200 executions. Each survivor received at most 167 MB. |
