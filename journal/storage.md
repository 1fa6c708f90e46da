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
