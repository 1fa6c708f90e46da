# Knowing when a node may stop, and what was lost

## Problem

`cluster status --endpoint` had the counters of one node, and showed the others as if theirs were 0. Replacing nine
disks one at a time, gated on it, lost up to 139 of 300 blobs. Afterwards every counter read 0, because repair
starts from copies, and a lost object has none. After 3 of 7 disks were replaced, `verify` and `run` waited forever
for an input that the records still listed.

## The verdict of `ok-to-stop`

| option | result |
| --- | --- |
| Confirm every copy and record on request | Independent of repair's bookkeeping, but it reads all metadata for each question, and races with writes. Not built. |
| Sum the existing counters | They read 0 between a view change and the pass that counts it, on a node that has not seen the change, and while a restarted node's requests to its neighbours are in flight. |
| **Counters that cannot read 0 while unknown** | Chosen. Each of those three states counts as a pending repair, and a node that does not answer is a no. |

The old gate, three counters at 0, becomes safe by the same change. Gated on it through two endpoints, under 20 jobs
a second, nine replacements took 6.1 to 8.2 s each and lost 0 of 300 blobs of 1.5 MB (one run, development build, shared machine).

A restarted node is compared with its neighbours after 60 s. A question to `ok-to-stop` ends that delay, or a rolling
restart would take a minute for each node.

## Reporting a loss

A record's holders notice an object without copies. But a small result is placed with its record, so both vanish
together, and only the history of the disks shows that.

| option | why not |
| --- | --- |
| Each node remembers which disks were lost together | It forgets at a restart, and knows only its own repairs. |
| The state machine lists lost disks at admission | It changes the effect of old entries. Replaying three old, careful replacements would report a loss. |
| Empty the holder list in the record of a missing object | It races with a new upload to the same holders. |
| **A ledger of the holders at the last complete repair** | Chosen. It needs one new command, and a loss is a comparison with the current members. |

The ledger also tells a lost record from one whose last holder is only down. That ends the case in which a stored object
read as `not_found` 10 minutes after two of its holders were replaced.

## Packs and replaced disks

Finished jobs were never packed again, so a careful replacement of every disk removed all their fragments.

| option | why not |
| --- | --- |
| The new disk rebuilds its own fragments | It would decode every pack of the cluster for one disk. |
| Pack finished jobs again | One log entry for each job, and it misses packs of uploads. |
| **One voter rebuilds all lost fragments of a pack once its slack is used** | Chosen. The pack keeps its name, so no manifest changes. |

A pack's number of fragments is fixed, so this does not help after the cluster grows.

## The resulting design in detail

### Status

`hashfold cluster status` asks every node, through any endpoint. It needs a token of the cluster's
first tenant to see their health.

| Key | Meaning |
| --- | --- |
| `state` | `up` while the node serves. `down` if the cluster has marked it so, or a local node has no process. `unavailable` if it is starting, paused or cut off. |
| `is_healthy` | The node is an active voter, and has reported that no data awaits repair or is missing. It is false if that is unknown. |
| `free_bytes` | The free space of the node's file system. |
| `health` | The counters below. It is empty if they are unknown. |
| `missing_objects` | Up to 10 hashes of objects without a reachable copy, for the operator. |

Records and objects are spread over *segments* of a hash ring, and each segment has three holders. Every node that has a copy counts it.

| Counter | Meaning |
| --- | --- |
| `under_replicated_object_count`, `under_replicated_record_segment_count` | Another holder is down or has lost its disk, and is not replaced yet. |
| `misplaced_object_count`, `misplaced_record_segment_count` | The data belongs on another node, and cannot be moved there yet. The third copy of an object that a full holder refuses does not count. |
| `pending_repair_count` | Repairs that are scheduled or running. It is at least 1 while the other counters are out of date. |
| `missing_object_count` | Objects that have a record but no reachable copy. |
| `unrepaired_disk_count` | Disks that were replaced or removed, and whose repair is not [confirmed](confirming-repairs.md#confirmed-repairs) yet. |
| `unreachable_segment_count` | Segments whose three holders are all down or lost. |
| `lost_segment_count` | Segments whose three holders are all lost. An object can vanish there together with its record. |
| `unconverted_object_count` | Blobs that await [another layout](../docs/stripes.md#choosing-layouts). |
| `durable_object_count`, `durable_bytes`, `shard_count` | The node's replicas and shards, and the shards alone. |
| `corrupt_copy_count`, `repair_bytes`, `sent_bytes`, `received_bytes` | Totals since the node started. |

### Before stopping a node

`ok-to-stop` exits with 0 only if the node, or without an index any one node, can be lost for good
without breaking a [promise](../docs/guarantees.md). Otherwise it prints the reasons and exits with 4, after
`--wait` seconds (5 by default). The answer is yes when all of these hold:

- A majority confirms the list of members, and a majority and three replica holders would remain.
- Every member votes and answers. Only the node in question may be down. Remove nodes that will not return.
- Every node has copied its objects and records to their current holders, and every [stripe](../docs/stripes.md#writes-reads-and-repair) is full. A substitute may keep the objects that one full holder refuses.
- Lost disks' pack fragments are rebuilt, and every accepted job survives any minority.
- A node that can execute steps would remain, if a job is unfinished.
- No loss of a segment or of an object is unacknowledged.

A yes covers one node. Ask again before the next.

`ok-to-stop --failure-domain NAME` answers for all nodes of a rack at once, which may also be down. With three or more nodes in it, the other
domains must also have a replica of everything. That needs [at least three domains](../docs/replication.md#writes), and a repair after the last change
of domains. The rack's data is repaired elsewhere if it stays down for more than 60 s.

### Runbook

| Restart a node | Wait for `ok-to-stop INDEX`. Send SIGTERM, which allows requests 2 s to finish. Start it again. SIGKILL loses nothing acknowledged either. |
| Restart or upgrade all | One node at a time, each after `ok-to-stop INDEX`. Jobs continue. A release with another protocol version needs all nodes stopped first, and [the changelog](../CHANGELOG.md) says so. A node converts an earlier data directory itself, after which the earlier release refuses it. |
| Add a node | Start it with an unused index. It catches up as a learner, then votes and receives replicas. |
| Replace a disk or machine | If the old node still runs, wait for `ok-to-stop INDEX`, and stop it. Start a node with the same index and an empty data directory; its host may differ. The old machine stays out if it returns. |
| Move a data directory | Wait for `ok-to-stop INDEX`, stop the node, copy its directory, and start the copy on the new host, with a running member in `--seeds`. It serves once a majority has committed [the move](control-log.md#moves), after which the old directory stays out. |
| Change most addresses at once | Stop all nodes, and [restore](../docs/backups.md#restoring-copies) the cluster from its own directories, which loses nothing. A cluster of one or two nodes needs this for any new address. |
| Restore one node | Prefer an empty directory. At the member's address, an old copy rejoins as a new disk, and verifies each object that it keeps. At any other address it stays out. |
| Empty a node | `hashfold cluster drain INDEX` moves its replicas and steps away. It keeps its vote, and takes writes only if no other node can. Three nodes, and at least half of all, must remain. While a job is unfinished, so must one that can execute steps. |
| Remove a node, up or down | `hashfold cluster remove INDEX` returns once it has left, which needs three other copies of its data. Other nodes may be down, unless the live ones cannot [decode a pack](../docs/storage.md#packs) without it. While a running node hands over its data, the command prints every 30 s what remains. Then stop it, and take it out of the seeds with explicit `INDEX=HOST` entries. |
| A node is `suspect` | It, or code that it compiled, contradicted two other nodes. It executes nothing, and its earlier results are [executed again](../docs/guarantees.md#suspects). Read `hashfold faults`, and test the hardware. A new disk does not clear the mark: run `cluster remove`, and add the replacement. |
| Save space, or keep replicas | `hashfold cluster storage-policy` chooses [which blobs are striped](../docs/stripes.md#choosing-layouts). |
| A disk is full | Writes go to other nodes. Free space, lower `--disk-cache`, or add nodes. |
| A majority is down | Nothing new is accepted or returned. Restart nodes with their disks; accepted jobs resume. If those disks are lost, [restore](../docs/backups.md#restoring-copies) the cluster from the others. |

### Messages

| Message | Cause |
| --- | --- |
| `the peer has the credentials of another cluster` | The credentials directories differ. |
| `the peer belongs to cluster ID` | A second cluster was founded or restored with the same credentials. Correct `--seeds`, or empty the directory that is in the wrong cluster. |
| `there is no valid founding permit` | The first seed has an empty disk, and no member has contacted it. At the very first start, do step 2 above. |
| `the peer uses protocol version N` | The binaries are incompatible. |
| `the peer is node N, not M` | A seed's position or index is wrong, or two nodes swapped hosts. |
| `the peer does not have the current disk of node N` | A replaced or removed machine runs with its old data directory. Stop it. If it is to be node N again, empty that directory. |
| `this node was removed or replaced, or has continued at another address` | This directory no longer counts. Stop it. If it is to be that node again, stop the other machine and empty this directory. |
| `the data directory was written at another address` | The node waits for a majority to commit its move. If the directory is part of a backup, [restore](../docs/backups.md#restoring-copies) it. |
| `the restore waits` | The message names the node that does not run, is not marked, or has a copy from another cluster. |
| `cannot restore the control table` | If it persists, the copy with the newest log is damaged. Begin again from the backup, with that node in `--without`. |
| `not yet admitted` | No majority is up, or a running node has the same index. |
| `not serving: the data directory is an old copy` | A majority with current disks must admit the node. If there is none, [restore](../docs/backups.md#restoring-copies) the cluster. |
| `the cluster has lost committed entries` | Another node was restored from an [old copy](../docs/control-log.md#old-copies) while this one was unreachable. |
| `data directory ... belongs to node N` or `to another cluster` | The directory was written under another index or CA. |
| `computes wrong results in the sandbox's self-test` | Faulty hardware or an unsupported platform. |
