# Our own table and object files

## Problem

A 200,000-step job makes 750,000 record writes and 150,000 verified reads in under two seconds, and
a one-step job makes five sequential syncs in 8 ms. `fjall` measured 76,000 synced inserts a second
and `redb` 19,000. Neither has group commit, and neither runs on a simulated disk.

## Decision

A small log-structured merge tree for 32-byte keys, and segment files for objects, both over one
`Disk` interface. All figures are from a shared AMD EPYC virtual machine at load averages of 20 to
80, mostly single runs: trust the ratios. The table takes 240,000 to 500,000 synced inserts a second
on ext4 there, and 850,000 on tmpfs, so the sync and not the update is the larger cost.

| question | options | choice |
| --- | --- | --- |
| How does a log tell corruption from a torn tail? | Look for valid records after the bad one: misses truncation, and mistakes reordered sectors for corruption. Sync a header after the data: two syncs. Write the header after the sync, and let the next sync carry it. | The last. Median commit: 191 to 195 µs appending, 123 to 141 µs over zeros written earlier, and 153 µs over zeros with the header. |
| Is there a manifest of runs? | A manifest is one more sync a merge, and one flipped bit in it loses the table. | None. Run names hold flush ranges, and the log's first record holds the flush count, so a missing run is still noticed. |
| Is there a block cache? | A lookup that reads, checks and scans a 4 KiB block from the page cache takes 4 to 5 µs, which is 200,000 a second on one core. | None: it would duplicate the page cache. It was not built, so its gain on skewed keys is unknown. |
| When is the object index synced? | With each commit: a second sync, in sequence, since the index must not name unsynced bytes. | Later. Segment records describe themselves, and a restart replays them. |
| How are large blobs indexed? | In the table: index and directory can disagree after a crash, in both directions. | By file name. Promotion is a rename. |

## Changes, each alone

| change | before | after |
| --- | --- | --- |
| Filters for runs of up to 67 million keys instead of 17 million; 50 million entries | absent lookup 9.4 µs, present 7.0, insertion 10.0; 148 MB | 0.64, 4.9 and 3.9 µs; 238 MB |
| Admission to the memory cache on the third read instead of the second, measured together with a change to mimalloc | a second pass over 64 KiB objects on 8 threads: 163 to 189 µs a read | 31 to 81 µs |

The first guess, that the largest runs need no filter because they hold most keys, was wrong: every
insertion of a new key is a miss in each of them. The second change matters because this machine
takes longer to supply a new page than to read and hash it again.

## What the crash tests found

Logs, tables and object stores each run random histories against a model, with power loss between
any two system calls, failed syncs and a full disk: 3,000 seeds each without a violation. The damage
and eviction tests found two faults:

- A damaged block hid its intact neighbours from lookups when many keys shared their first 8 bytes.
- An object that was read only from memory looked unused on disk, and was evicted first.

## The resulting design in detail

### The data directory

All files are in `DATA/store`, which a running node locks. The name of the file `format.*` has the format's version. A node
raises an earlier version before any other write, and refuses a later one.

The store has three structures:

- A *log* (`NAME.log`) is a sequence of checksummed records. Concurrent writers share one sync. Its header holds a length that is
  known to be synced, so an invalid record below that length is data loss, and one above it is only an interrupted write.
- A *table* is a log-structured merge tree with 32-byte keys: a log, and sorted files (`NAME.A-B.run`). The file `NAME.lost`
  means that the table has lost data that is not yet repaired. For records and packs, `created.NAME.table` has the flush count and the
  synced length of the log, as two little-endian 64-bit integers with a checksum.
- An *object* of up to 1 MiB is appended to a segment file (`objects.*.segment`), which a table indexes. A larger blob has its own
  file (`objects.blob.*`), followed by the hash of each 1 MiB chunk, so that a range can be verified alone. A shard of a
  [striped](../docs/stripes.md) blob is a file too (`objects.shard.*`): its cells, the blob's chunk hashes, and a checksum of each cell.

A removed durable object is overwritten with zeros about a second later. Its space is freed once half of its segment is removed, or
sooner if the disk is [nearly full](../docs/storage.md#full-disks).

On ext4, enable `large_dir` if one node may hold more than about 3 million shards and blobs of over 1 MiB. A full directory index counts as
a full disk.

### Caches

A *durable* object is synced before it is acknowledged. A *cached* object, such as an intermediate, starts in memory, and is
written without a sync when memory runs short or the node is idle. The disk cache evicts the least recently used objects, but
never one that a step may still read.

A quarter of the disk cache is evicted last. It holds small intermediates that would take several steps to recompute: blobs of up to
4 KiB for each of those steps, and 1 MiB in all. A job of at least 64 steps puts each of them there on up to two nodes when it ends.

A large input stays in memory while several steps read it, so that it is verified once. Other large inputs are read ahead of
their step, and bypass the page cache.

### Full disks

A sixteenth of the file system, and at most 1 GiB, is the *reserve*. Only the logs, the tables and compaction use it. Objects, fragments,
compiled code and the results that steps write to files never do, so a node whose disk is full of objects stays up.

| operation | with full disks |
| --- | --- |
| Upload | It goes to other nodes. If fewer than three have space, it fails with `unavailable`. |
| Download, job status and reports | They work, because a node reads from other nodes without writing a file. |
| Deletion, release and expiry | They work and free space, unless they must first [restore lost objects](../docs/retention.md#limits). |
| Steps | Their results stay in the memory cache. Once that is full, the steps go to other nodes. |
| Step records | A node with less than half of its reserve free refuses new ones, and they go to other nodes. |

If no worker has space, a job's `waiting_for` says so. After 15 s, the job whose live intermediates fill a worker fails with a
message, which frees them for the other jobs. So does a step whose result fits on no worker, and a check whose result fits only on the
step's executor. No such failure is memoized. The job waits longer if uploads, outputs or another program's files have taken the space:

| what other data leaves of the file system | a job that lacks space |
| --- | --- |
| At least half | It fails after 15 s. |
| Less than half | It waits at least 5 minutes for space, and then fails. Other jobs may wait with it. |
| Less than one and a half reserves | It waits until space returns. |

A step also waits for 5 minutes if a job with more live intermediates has taken the space. A result that is known to exceed every
worker's whole file system fails at once.

While less than one and a half reserves are free, for whatever reason, a node evicts its disk cache and compacts every segment of which
an eighth is deleted. If another program takes the last byte of a disk that has nothing to evict or compact, the node is down until space returns.

### Faults

The store assumes that a 512-byte sector is written whole or not at all, that a write leaves other sectors intact, and that a
successful sync is durable. Linux before 4.17 may not report a write error.

| fault | result |
| --- | --- |
| Power loss | Everything synced survives. Cached objects may be lost, and a removal may be undone. |
| Failed sync | The write fails. A retry writes the bytes again, because the kernel may have discarded them. |
| Full disk | The store evicts at least half of its disk cache and retries, then refuses the object. Its [reserve](../docs/storage.md#full-disks) keeps the node up. |
| Damaged log or table | The store reports data loss, and the control log or replication fetches the data again. |
| Damaged inode | The file counts as lost. Its name is unusable until `fsck` has run, so the store calls its replacement `NAME~1`. It deletes the old file if `fsck` repairs it. |
| Deleted segment file | The store writes no more to it, and copies or drops its objects. It notices within a second if that is its newest segment, and otherwise at the scrub. |
| Deleted file of a table | The table notices within a second, and writes the file again from its open descriptor. A deleted log's commits fail until then. |
| Deleted control log | Its commits fail until it is rewritten or the node restarts, so that the node acknowledges nothing that it would forget. |
| Write beyond `RLIMIT_FSIZE` | The write fails, and the node keeps running. |
| Damaged object | The store drops it when it is read, stored again or scrubbed, and a truncated file at the start, and replication replaces it. Wrong bytes are never returned. |

Damage to the last commit before a power loss looks like an interrupted write. The log of object records detects it, with a second
sync for each commit. For the other logs, the replicas on other nodes cover that case.
