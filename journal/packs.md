# Packs: what the control log knows, and who repairs

## Problem

An accepted job must finish on any majority. With 3 of 7 nodes gone, 1 object in 35 has no replica;
with 49 of 99, 12%. Packs supply the redundancy. The open questions were how a survivor finds the
packs, and how the guarantee outlives membership changes and expiry.

## Decisions

The counts in this table are arithmetic for 300 GB on 1,000 nodes, not measurements.

| question | options | choice |
| --- | --- | --- |
| Where are packs listed? | One log entry a pack, with its holders: 10,000 entries a night, each sent to 1,000 voters, and state that grows with the data. A manifest that is itself packed: one entry a job. | The manifest. The log checks one inequality: a pack that needs k fragments and is absent from m listed disks can be read from any k + m of them, so the largest k + m stands for the whole job. |
| How does a wiped node regain its fragments? | It rebuilds them: one fragment costs reading k, so one node downloads all 300 GB. The packers encode again in parallel, 300 MB each, and only when the slack is used up. | Encoding again. Joins, removals and the step from 6 to 7 voters then use the same code. It costs a second set of fragments until the first expires. |
| How do fragments expire? | Each node's clock: one fast clock deletes a needed fragment. Reference counts: a log entry for each pack and job. | One horizon in the log, held back by unfinished jobs. |
| How is a fragment verified? | A Merkle proof against the pack's name: 320 bytes each, and a second hash pass. Its own hash, with decoded objects checked against theirs. | Its own hash. Nodes are not Byzantine, and a wrong decode is still caught. |
| How large is a pack? | A message costs about 0.15 ms, as much as encoding 30 KiB. Encoding holds about five times the pack in memory. | k × 0.875 MiB, at most 32 MiB: 73 KiB fragments at 1,000 nodes, and fragments that share segment files in small clusters. |

## What failed

- **Restoring only the objects that steps reported.** A step reports one missing entry of a
  directory at a time, so the first report now restores everything that the job has lost.
- **Deciding what is lost from the holder lists.** Three wiped nodes that restarted at once were up,
  and listed as holders. Their objects came back one retry at a time, and on real processes the
  nodes were still learners a minute later. The simulated test had missed it because it restored
  before restarting. Asking the holders brought the whole test from 71 s to under 3 s.
- **The scrub took fragments that were being written for lost ones**, because a record is written
  before its fragment. It rebuilt them during a healthy 9.8 GB upload. It now waits for insertions
  in progress before it concludes.

## Measurements

On a shared, heavily loaded 32-core AMD EPYC virtual machine. Coding is on one core, the best of 5,
and includes allocating and hashing the fragments. Half of the data fragments are missing in a decode.

| k of n | encode, MB/s | decode, MB/s |
| --- | --- | --- |
| 4 of 8 | 262 | 368 |
| 45 of 99 | 275 | 135 |
| 450 of 1,000 | 196 | 84 |
| 1,350 of 3,000 | 210 | 117 |

The cost of a byte hardly depends on the cluster's size, so no second level of coding is needed.

An upload of 1.2 GB to 8 local nodes ran at 277 MB/s, which is 1.4 GB/s of replicas and fragments,
against 2.4 GB/s for four `dd` processes with `fdatasync`. In its profile, the kernel's zeroing of
new pages took 27% of the CPU time and copies 8%; Reed-Solomon was not among the top 30 symbols.

## Packing on 1,000 nodes

[On 999 machines](large-clusters.md) packing took 3,500 sockets a node and 9 minutes. Reading the code
showed three causes, of which only the first had been suspected.

1. Every pack went to every node at once, on direct connections.
2. Each uploader asked about 50 packers for one object each, and each request made its own pack. A pack
   costs 1,000 messages whatever its size, so there were up to five times as many as planned.
3. The limit on re-encoding covered only retries. The first attempt listed the available nodes again
   after the batch had been sized, so a burst of unreachable peers could still turn 32 MiB into 500
   copies. That is a second possible cause of the 22 nodes that ran out of memory; neither is confirmed.

| option | arithmetic at 1,000 nodes | choice |
| --- | --- | --- |
| Direct, a few sends at a time | Bounds memory, but keeps 999 peers, whose idle links take seconds to wake. | no |
| A code across columns, and another inside each | An adversary picks the columns, so the rate falls from 0.45 to about 0.11. | no |
| The transport's relays | One packet for each fragment on both hops, and a slow call is repeated directly. | no |
| One message for each column, to a relay that calls its column | 62 peers; fragment bytes cross two links. | yes |

A relay that waits for every target lets one hung disk delay every pack. It therefore gives up on the
last eighth after a second, or after as long again as the others took. If that leaves too few holders,
the same fragments are sent again, which is much cheaper than the new encoding that it replaces.

100 local processes uploaded 12 MB each, one run of each version on a loaded machine. Relaying, combining
and striped coding were measured together, so their separate gains are unknown.

| | before | after |
| --- | --- | --- |
| Time | 8.8 s | 6.6 s |
| CPU time of all nodes | 146 s | 95 s |
| Sockets a node, median | 386 | 146 |
| Peak memory of a node, median and maximum | 121, 159 MB | 150, 226 MB |

Memory rose because packs are now full and relays hold batches.

The simulation at 1,000 nodes first seemed to hang: 99% of its samples were in the system allocator,
with a million calls in flight. With mimalloc it takes 148 s.

Not tried: decoding only the byte range of a lost object, which needs an interleaved layout. With half the
nodes lost and five objects a pack, it would read 23% of the inputs instead of 73%.

## The cost of a long upload

Two uploads of 0.8 GB to 8 local nodes, at a load average of 50 to 115. In the second upload's profile,
page faults took 14% of the nodes' time, `memmove` 13%, file writes and syncs 23%, BLAKE3 8%, AES 5% and
Reed-Solomon under 1%.

| change | CPU time of the nodes | kept |
| --- | --- | --- |
| Presizing bulk messages, decoding requests without copies, and striped coding | 57, 49 s to 34, 45 s | yes |
| `MIMALLOC_PURGE_DELAY=-1` | 60 to 49 s, one run | no: an idle node would never return memory |

On an idle 8-core machine the time of 1.6 GB went from 9.6, 8.6, 8.2 s to 8.2, 7.6, 8.1 s. Two earlier
pairs there showed the opposite, 7.0 and 6.8 s against 10.2 and 10.6 s. One was the machine's first run,
and in the other a leftover cluster was filling the disk. The gain in time is therefore not established.

## A large `get`

One thread hashed and wrote, and one connection carried the blob. With separate threads and 4 MiB ranges
from all holders, 1 GiB from one-core machines took 6.1 and 7.0 s instead of 18.9 and 18.1 s. On the loaded
local machine the median of six runs went from 2.4 to 2.0 s for 2 GiB. A node that is not a holder still
gets one request, because its read-ahead past each range would be wasted.

## Short hashes in the manifest

A manifest named each object by 4 bytes, on the assumption that a collision only decodes a pack in vain.
That was wrong: packs mix tenants, and a restoration grants every match. A test with colliding blobs
gave one tenant another's object. The names now have 12 bytes, so such a blob takes 2^96 attempts.

## Where an upload's CPU time goes

200 files of 4 to 8 MB, 1.2 GB in all, were uploaded to 8 local nodes and packed, on an otherwise idle 8-core virtual machine. Allocating
page cache took 28% of the samples, BLAKE3 7%, copies 7%, AES 5% and Reed-Solomon under 1%. Fragments now leave the page cache when they
are synced, a large one is written without a copy, and a third as many are in flight. These were measured together.

| three alternating runs, each after 15 idle seconds | commit `e766293` | after |
| --- | --- | --- |
| Uploading | 3.9, 3.8, 3.9 s | 3.7, 3.5, 3.6 s |
| Uploading and packing | 5.4, 5.1, 5.5 s | 4.6, 4.5, 4.6 s |
| CPU time of the nodes for each GB | 30.9, 30.3, 31.5 s | 25.8, 23.9, 25.0 s |

Runs without the idle time first suggested a gain of 35% to 50%. That was an artefact: the host reclaims free pages, and each run of the new
version reused the pages that the old one had just freed.

A one-core machine thus needs about 8 s of CPU time for 300 MB, far below the target of 90 s. At 1,000 nodes its link is the likelier
limit: the upload, two replicas and fragments on two hops make about 7.4 times the data (arithmetic). That run has not been repeated.
Releasing the second and third replicas from the page cache too was not tried, since a stolen step would then read from the disk.

Two behaviours still depend on the cluster's size, because a small cluster would pay for them. Filling a batch with other requests'
objects would delay a small job's acceptance, and sending missing fragments again would wait twice for a hung disk.

## The resulting design in detail

### Packs

An accepted job must finish with any majority of the nodes. With up to six voters, every majority includes one of an object's
three replicas, so the cluster only reads and verifies each of them before it accepts a job. A larger cluster
accepts a job only once its description and inputs, or else its outputs, are in packs.

A *pack* is a batch of objects, which Reed-Solomon coding turns into one *fragment* of up to 0.875 MiB for each node. A pack has at most
an eighth of the node's memory cache, or 32 MiB if that is more. One holder of each object, its *packer*, packs it. With N voters, of which L are reachable and f = (N - 1) / 2 may
fail, any 0.9 × (L - f) fragments decode a pack. The remaining tenth is slack for damage and membership changes.

Above 64 nodes, the packers of a job pool small shares: one node packs them together, until the fragments have about 64 KiB or the pack
16 MiB. The number of packs therefore follows the job's bytes, and not the number of its packers.

So packs take about 2.2 times the size of their objects, beside their replicas or stripes.

**Packing on demand.** Only a job or `upload --protect` creates packs. If no node has more than 8 MiB of a job's inputs to pack, and there
are at most about 28,000 of them, they are packed at once. Otherwise the job first runs alone for as long as the packing would take, by the packers' last measured rates, so its
acceptance takes about twice that time. If the job finishes first, its outputs, report and description are packed instead, unless the
unpacked inputs are smaller, and one log entry accepts and ends it. Nothing waits for the acceptance of a job of `run`, so its packing
starts four times later, and after at least 3 s, or 16 s from 400 nodes, and 7 s more for each 100,000 inputs. If such a job finishes first, a later request with `wait=accepted` packs its outputs. A cluster without packs defers the verification of large inputs in the same way.

**Acceptance.** The coordinator lists the job's packs, and which of their objects are no uploads, in a *manifest*.
One `Accept` entry in the control log names the manifest,
the disks that have fragments, and how many of them suffice. The voters change only if every unfinished job still survives any
minority afterwards. Otherwise its coordinator first packs the inputs again. In a cluster without packs, it confirms their
three replicas instead.

**Restoring.** When an input has no reachable replica, the coordinator restores all of the job's lost inputs, in the order of their readers.
The steps that do not depend on them run meanwhile. Each pack is decoded by one node, also if several ask for it, and that node reads only the
parts of the fragments that hold the lost objects. It verifies each object, and stores it again. Packs of earlier releases are read whole.
If the packs of a job's outputs do not decode, `wait` recomputes the lost outputs once fewer than three nodes are down.

**Reuse.** An object is packed once for all jobs. Its packer leaves a hint on two nodes, so that another node finds the pack if the packer is
down or has lost its disk. An object below 16 KiB has no hint, and is packed again instead. A pack that seems to have too few fragments has them counted again before its objects are packed anew.

**Maintenance.** Each node verifies its fragments daily, and looks for missing ones at its start. `ok-to-stop` waits until they are rebuilt. After disks are replaced or removed, the voters rebuild the fragments of
every pack that would no longer survive any minority. If the cluster has shrunk or grown too much for a pack's fragments, they
encode the pack again for its present size. A node leaves only after the live voters that stay have done so, and can
decode each pack without it. A voter that is down gets its missing fragments when it returns.

**Expiry.** A pack expires 6 to 8 days after a job last named it, but never while an unfinished job needs it. A long job
renews its packs every six days at most. Only the time
during which the cluster has a leader counts, in whole hours, and no wall clock affects it.

#### Limits

- With barely a majority up, every node gets a full copy, so a large submission is slow or waits for space.
- A tree or a manifest is never split over packs. If it exceeds 2 MiB, and so few nodes are up that its fragments would take more than
  the memory cache, 256 MiB and four times its size, its job is accepted only once more nodes are up. The job runs meanwhile.
- A pack takes at least 130 bytes on every node, and a small upload can wait 4 s for its pack at 1,000 nodes.
- The coder limits a cluster to about 50,000 voters.
- Each further encoding of a pack takes about 2.7 times the size of its objects, beside the earlier ones. The first is needed when a
  large cluster has grown or shrunk by about 6%. It suffices from about 80% to 220% of the size for which it was made.
- Replaced packs, and the packed bytes of deleted objects, use space until they expire.
- A manifest is held in memory: about 3 MB for 150,000 objects in 300 GB, and 110 MB for 300 TB.
- Without packs, the acceptance of each long job reads all three replicas of its inputs.
- Rebuilding a damaged fragment reads its whole pack.
- A lost object that is requested outside a job is looked for in the manifests of all of its tenant's recent jobs.
