# A backup that costs what changes, at any age

## The problem

Format 1 had run on small, young backups. Scripts with slow buckets and long histories showed five limits of `ca8a570d`.

- A round recorded its uploads only at its end, under random names. A driver that was paused every 10 s never finished.
- A restore read every manifest three times. At one manifest every 2 s, a year's backup would take days.
- Every manifest held the whole control state, so one tenant's refs made each job of another add 270 KiB.
- A round waited for every upload and every scan, and a synchronous backup withheld all results meanwhile.
- Nothing could be deleted, and expired credentials stopped the backup.

[The design](../docs/internals/backups.md) describes the result, with the safety argument for prunes and fences.

## Decisions

The options were compared by reasoning, and only the chosen ones were built.

**Checkpoints concatenate, and only a prune merges.** A periodic snapshot of the merged records would cost the whole backup each time. An aligned block's checkpoint is a pure
function of immutable manifests, so any node may write it at any time, a reader may do without it, and a chain of format 1 gets checkpoints without a migration. Its name has the
hash of the block's last manifest, which costs a reader one more request. Without that hash, a checkpoint could outlive manifests that an operator has deleted.

**Tiny objects are inside the pages.** Checkpoints alone left one file for each one-step job's result, which was a quarter of the restore's requests.

**The state is a byte delta to a state file.** A delta to the previous manifest is smaller, but a reader would have to apply all of them. A structural delta would need code for
each of about 40 fields, and for each future one. `fast_rsync` needs neither, and the writer applies each delta once, since a tenant could craft a collision of its MD4 hashes. The driver still
encodes and compares the whole state in each round that changes it.

**The generation is logged in the manifests, and not in the control log.** A take-over and a rollback both replace the control log, but never the chain. So no new command was needed.

**Deleting covered manifests breaks the fence, unless writers are marked.** A paused driver whose next manifest has been pruned would create it again, and confirm results that no restore
finds. Keeping only a take-over's manifest does not cover an earlier driver of either cluster. A listing after every manifest would add a round trip to every synchronous result.
Instead, each session begins with a manifest that is never deleted, and only that one is followed by a listing.

**A prune compacts as of its horizon, and not of the head.** Compacting the head is simpler, but the first prune with `--keep 30d` would free nothing, and daily prunes would keep 30 copies of all records.

**A prune lives inside the session.** The catalog must forget an object before the file is retired, and a record that was read just before must still save it. Waiting for one more complete round
orders both without a lock, and also closes the old generation. The price is that a prune waits for a long upload, and starts again with a new driver.

**A batch with one removed object is copied.** A threshold would save requests, but an operator could not say that deleted bytes are gone.

**A result waits for its tenant's objects, and not for exactly its own.** The exact set needs each job's description, and pins are added too late to name it. Omitting only the blobs that no root names
would not help against a directory or a job, which are the usual large uploads. The other tenants' pending objects keep their records, so that a restore reports them as lost. Without those records, a
tree would look complete.

**A successor resumes the feeds.** Each node remembers up to which entry the backup has its feed. Listing 3,000 cursors in every manifest would have cost about 50 KB each.

**Credentials come from a file that the nodes reread.** The AWS provider chain would fall back to a metadata service, which nodes must never contact by themselves.

## Measurements

Five nodes on loopback, on a machine with a load of about four times its cores. The new figures are from a debug build with optimization, and each is one run, so the counts matter more than the times.

| case | `ca8a570d` | format 2 | mechanism |
| --- | --- | --- | --- |
| 240 MiB at 1 MiB/s for each connection, with the driver paused for 2 s about every 10 s | no manifest after 71 s and 598 MiB | current after 43 s and 486 MiB | progress manifests |
| The same | | current after 23 s and 278 MiB | also a listing before each blob of a session's first round |
| The restore of 1,500 one-step jobs, with 25 ms for each read | 6,005 reads, 16.7 s (an earlier run) | 158 reads, 2.1 s | checkpoints and inline objects |
| One pass over 100,095 manifests of 1 KB, in a unit test | 100,095 reads | under 333 | checkpoints |
| A one-step job beside 5,000 refs | 270 KiB | 2.3 KiB | state deltas |
| The slowest job during another tenant's upload of 128 MiB | 32.6 s | 0.3 s | waiting by tenant |
| The slowest job after another node's restart, with 1.5 million steps | 6.2 s | 0.09 s | scans between rounds |
| The same for the driver | 14 s after its stop, and 20 s after its return | 0.2 s and 0.3 s | resumed feeds |

## Wrong guesses

- Listing existing parts only for blobs of several parts seemed enough. But each change of the driver then repeated all small blobs in transit, which doubled the bytes in the first row.
- The script for the paused driver stops pausing at the first manifest, which is now the session's fence. It passed without any pause. The figures are from a variant that pauses until the backup is current.

## What still stands in the way

- A new driver reads all segments, and scans its control table, before its first round. Both grow with the backup, though far slower than the records.
- A tenant's own upload delays its results, and over 262,144 pending objects delay everyone's.
- A prune rewrites all records on one node. Step records are never removed, so it costs what the history has.
- A restore keeps all records on the first seed, and serves nothing before it has loaded every object.
- The simulation does not cover backups, and nothing ran on several machines.
