# Stripes for large uploads

[The manual](../docs/stripes.md) describes the result.

## The problem

Three replicas send two bytes between nodes for each uploaded byte, and keep three. Inputs are most of what a cluster retains, and they need to
survive only a few failures once their jobs have ended. The targets were 1.4 bytes sent, 1.4 kept, and 3 s of CPU time for a GB on 16 nodes.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| The code | 12 + 4 for each blob | 8 + 2 almost certainly loses data if 1% of 3,000 nodes fail together. Stripes across blobs need compaction after deletions. |
| The layout in the record | A field of its own, merged apart from the replicas' placement | One placement with a layout: a concurrent writer of replicas would win the merge, and demote an acknowledged stripe. |
| Five copies of a record | A copy count for each record, in the same table | Five for all records slows every small write. A second table needs its own searches and inventory. |
| Who notices a failed holder | The holders of the record, which names all 16 | The ranges of a change cover only nine nodes, and no shard holder knows the substitutes. |
| Who rebuilds | The first holder, which pushes | A replaced disk that pulls would receive 12 times its size through one link. |
| Checking parity | Encode the XOR of each cell's blocks, and compare | Decoding every row costs about three times its encoding. |
| Too few nodes | Add replicas below a tolerance of two, and convert when the cluster shrinks | Refusing the drain leaves the conversion to the operator, and does nothing for an outage. |
| Dropping a part | Marks on each part, as for replicas | Trusting the log's direction alone: nodes apply a policy at different times. |

These were decided by reasoning, and only the chosen designs were built. `tests/drop_model/stripes.rs` checks the rule for drops with
conversions in both directions at once. It finds a loss if a marked replica or shard is confirmed, or if two equal indexes or two shards on one
disk count.

## Measurements

`bench/storage_layouts.py`, on an otherwise idle 32-core AMD EPYC virtual machine with one disk for all nodes. Each cell has three alternating runs on
new clusters.

| `put` on 16 nodes | replicas: CPU s for a GB | stripes | replicas: seconds | stripes |
| --- | --- | --- | --- | --- |
| 1 GB of 6 MB | 26.6, 13.2, 13.3 | 13.0, 14.1, 14.6 | 1.7, 4.7, 7.6 | 1.9, 2.1, 2.3 |
| 1 GB of 16 MB | 13.6, 12.4, 12.3 | 10.6, 10.9, 12.8 | 1.3, 2.0, 3.0 | 1.5, 1.7, 1.9 |
| 1 GB of 64 MB | 12.4, 12.1, 11.9 | 7.9, 8.7, 9.8 | 1.3, 1.9, 1.9 | 1.3, 1.5, 1.7 |
| 8 GB of 64 MB | 32.4, 11.7, 13.9 | 8.0, 8.2, 9.2 | 38, 37, 46 | 33, 37, 36 |

Stripes sent 1.25 to 1.26 and kept 1.33 to 1.34 in every run, against at least 2 and 3. Those targets are met. In a large cluster the home still has one
of the 16 shards, so the figure is the same. A blob that another node receives is sent about 0.9 times more, to its home.

**The CPU target is missed,** by a factor of about three. A profile of 640 MB on a busy machine is flat: system calls take 34%, page faults 21%, copies 8%,
AES 5%, BLAKE3 3% and checksums 2%. No function of the coder reaches 2%. Shards bypass the page cache, and the rows in flight went from
three to two to touch less memory. Neither was timed alone. We guessed that first-touch faults and handshakes would vanish in a longer upload, but 8 GB cost
the same for each GB. Next to try: reusing cell buffers, and sending and writing cells without the two copies for serialization and alignment.

| Audit graph, about 3 GB on 20 nodes: seconds | layout | warm | one node down | cold caches |
| --- | --- | --- | --- | --- |
| Inputs of 64 MB | replicas | 0.43, 0.52, 0.40 | 0.36, 0.36, 0.36 | 1.12, 1.07, 0.94 |
| | stripes | 0.40, 0.36, 0.46 | 0.63, 0.60, 0.59 | 2.04, 2.08, 2.03 |
| 16 MB | replicas | 0.53, 0.53, 0.59 | 0.52, 0.46, 0.51 | 1.38, 1.63, 1.38 |
| | stripes | 0.55, 0.56, 0.66 | 0.72, 0.68, 0.82 | 3.52, 3.69, 4.28 |
| 6 MB | replicas | 0.55, 0.53, 0.49 | 0.51, 0.48, 0.49 | 1.29, 1.33, 1.25 |
| | stripes | 0.55, 0.55, 0.63 | 0.63, 0.64, 0.62 | 3.44, 3.64, 3.87 |

The sizes are nominal, and the generated inputs can be a third smaller. The runs of a cluster follow each other in that order, so only the first
compiles its module. Each input byte moved 0.08 to 0.17 times when warm, with either layout. With a node down, stripes moved 0.24 to 0.35 against at most 0.11.
With cold caches they moved 1.9 to 2.1 against at most 0.31, which was a bug: see below.

**The threshold is 12 MiB,** one full row. Warm runs do not distinguish the layouts. At 6 MB, stripes save no CPU time in an upload, and cost about a quarter more with a node
down. From 16 MB they save some, and at 64 MB about 30%. Results stay replicated, and nothing is converted by default, because replicas keep far more data
after a loss beyond the promises.

## Failures and wrong guesses

- A worker took every stored input of which it is a holder for local. A home without its cached copy therefore streamed the shards for each reader,
  inside the step's execution, and never cached the blob again. We first blamed the discarding of fetched inputs, and exempting homes from that
  alone changed nothing. The worker now looks for a large blob in its store. With that, one small cold run moved 1.28 instead of 2.0.
  The times above with a node down and with cold caches predate this fix, and have not been measured again.
- Requiring all copies for every write of a stripe's record let two failed nodes of five refuse new jobs in the simulation. Only the acknowledgement
  of a stripe and a drop need them. Other writes try for five, and succeed with three.
- A striped blob of one chunk was decoded into a file, so a node with a full disk could not read it. It now stays in memory, like any small object.
- The simulation with `--stripes` failed in 4 of 3,000 seeds before the fix of the record writes. Three had two failed disks or nodes among five, and four copies
  of each record. In the fourth, a job on nine nodes with two lost never managed to pack its outputs. That one is not explained.

## The resulting design in detail

### Choosing layouts

A blob gets replicas despite the policy in these cases, and is striped later only with `--convert-existing true`:

- Fewer than 16 voters are up and have space, counting at most four in a failure domain. So three named domains never suffice.
- A holder fails during the upload, and no other node can take its shard.
- The client does not declare the blob's size, and the threshold exceeds 16 MiB.

### Writes

The shards belong on the first 16 voters in the [order](replica-handoff.md#placement) of the blob's position, passing over any that would be
the fifth in its failure domain. A stripe is *full* when 16 different shards are synced on such nodes. An upload is acknowledged only with a
full stripe and five copies of its record, or else with three replicas. Later changes of the record also go to five nodes, but three suffice
if no other accepts them.

The receiving node encodes one *row* of 12 chunks at a time, and sends each holder its *cell* of 1 MiB. The last row is divided evenly.
Before it sends a row, the node checks the parity against the data, so that faulty memory cannot store wrong parity. Each holder verifies its
cells' checksums. The record is written once all shards are synced, and every holder then confirms its shard once more.

The first node in the order is the blob's *home*. It keeps a plain copy in its disk cache, and the planner runs the blob's readers there.
Clients send a blob to its home. If another node receives it, the home reads it from the shards afterwards. The cached copy never counts
toward durability. Choose `--disk-cache` so that each node's share of a night's inputs fits.

### Reads

A reader asks the home first. If that has no cached copy, is an [outlier](../docs/scheduling.md#slow-nodes) or sends less than 10 MB/s, it reads the data shards, and verifies each chunk against the blob's hash as usual.
A range read moves only the chunks that cover it. If a data shard is absent, damaged or much slower than the others, the reader decodes the row
from any 12 cells. The readers of one blob form a [broadcast tree](transfers.md#transfers), so its shards are read about once.
A home caches a blob again when a step reads it, unless the blob exceeds `--prefetch-budget`.

### Repair

After a node has changed, the holders of the records that name it check those stripes. Each node also checks its own stripes after a
restart, after a neighbour's restart, and once a week. The first node that has a shard rebuilds the absent ones, from its cached copy or from 12
shards, and sends them to their holders. So all nodes share the work for a replaced disk. Every rebuilt row is verified against the blob's hash.

| Event | Reaction |
| --- | --- |
| A disk is lost, or a read or the scrub finds a damaged shard | The shard is rebuilt at once. |
| One holder is down | Its shard is rebuilt on another node after 15 minutes, or at once if the holder is being removed. |
| Two or more holders are down | Their shards are rebuilt after 60 s. |
| Three or more are down, but at most 1/16 of all nodes | Their shards are rebuilt after 10 s ([why](nodes-down.md)). |
| Three or four are down, and there are too few other nodes | The blob also gets three replicas, until its stripe is full again. A check that finds them silent before they are marked down does that at once. |
| A node joins, drains or returns | One shard of each affected blob moves. |
| Drains or removals leave too few nodes or domains for a stripe | The affected blobs are converted to replicas before the node leaves. |
| Five or more shards are absent | The blob counts in `missing_object_count`, unless a cached copy on its home or a pack restores it. |

The two conversions in this table need 2.25 times the stripes' space in addition. To avoid them, run at least 20 nodes, in at least five failure domains
if you name any. With exactly 16 usable nodes, a stripe stays degraded while one of them is down or full, and `ok-to-stop` says no.

A stripe that lacks a shard counts in `under_replicated_object_count`, and one whose shard has to move in `misplaced_object_count`. Both delay
`ok-to-stop`, and a node that is down is not removed while a stripe waits for its shard. The [confirmation of a repair](confirming-repairs.md#confirmed-repairs)
covers all five copies of a record, but does not wait for shards, on which no proof of absence depends.

### Drops

A node drops a replica or a shard only after it has marked that part, and a full stripe or three replicas have then been read and verified.
It confirms no part that it has marked. So one complete layout remains even if nodes disagree about the view or the direction of a
conversion. A record is only a hint, and never justifies a drop. If a blob cannot be decoded, a draining node moves its shard unchanged.
[Deletion and the sweep](../docs/retention.md#protocol) treat shards as they treat replicas.

### Limits

- A range read of a chunk whose shard is absent moves the chunk's whole row.
- A range read takes one whole cell from the device, however short it is.
- Dropping a part reads the whole remaining layout, so moving one shard reads the blob about 1.3 times.
