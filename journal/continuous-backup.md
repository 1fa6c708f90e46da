# Continuous backup to a bucket

## The problem

A backup needed all nodes stopped, and restored only onto as many nodes. Copies taken from running nodes restored, but reported lost
segments. A restore forgot the results that were returned since the copy, so with a faulty execution one computation returned a second result
under the same receipt key. [The manual](../docs/backups.md) describes what was built.

## Decisions

These were reasoned, and only the chosen option was built.

**Rounds with one manifest, instead of an uploaded log and independent key ranges.** The first design had the leader upload log
entries, and one holder upload each of 4,096 ranges. Completeness would then be a statement about 4,097 streams, and the bucket would store
entries whose effects every later release must replay. A round orders two reads instead: the control state first, the records second. One
conditional write then claims completeness. The price is that one node sees every changed record, about 200 bytes for a step.
Objects' bytes do not pass through it.

**Changed rows from the applier, instead of a scan by log index.** The table can be ahead of the state, and a row keeps only its latest
version. Omitting rows that are ahead would lose the earlier version of a publication that has gained a tenant. Keeping them would restore a
finished job that the state lists as unfinished. So the applier reports its rows together with its state.

**A feed of values, instead of a set of dirty keys.** A handoff can move a record from a node that was not asked yet to one that was. A dirty
key then names nothing. With values, and with all scans before all feeds, three replicas at one moment suffice.

**A deletion does not excuse a missing object.** If an object is collected before its upload, skipping it would save a state in which a tree
lacks an entry, and a later `put` would skip that tree. The round is repeated with a state that has the tombstone.

**The synchronous wait is in the gateway, after the response is built.** The alternative compares each publication's log index in lookups,
reports, receipts and the hit cache, and one forgotten path would break the promise. One read barrier after the response covers them all.
It costs that barrier, and during an outage it also withholds old results.

**No component runs during a restore.** A resumed job would fail on inputs that are not loaded, and a removal could miss records. So
the nodes only vote and hold replicas until the log says that loading has ended.

**Packs expire by their rows.** Advancing the pack horizon past the old packs was the first idea. The pack clock derives from the horizon, so
a second restore would have put it a retention period ahead of the jobs' finishing times, which the search for packs compares with it.

## Failures on the way

- A node that was started without `--restore-from` during an unfinished restore exited when it saw the state, but had been ready for a few
  milliseconds by then. The test of interrupted restores found it. Such a node now publishes neither its state nor its lease.
- A first backup of 23 MB sent 35 MB, which looked like duplicate uploads. It stopped once the test waited for SeaweedFS's first successful write.
- The first `backup start` on a new SeaweedFS took 19 s, twice. Later ones on the same server took under 2 s. The cause was not examined.

## Measurements

Debug builds with optimization, on a shared machine under heavy load, with SeaweedFS on loopback. Times are single runs, and only indicative.

| case | result |
| --- | --- |
| 100 inputs of 200 KB and 3 MB of other data, then 2 inputs changed and all nodes restarted | the test bounds the first backup to 23–24.5 MB, and the change to 0.4–0.6 MB |
| 102,041 steps without stored inputs, on 9 nodes | 20.5 MB; current 1.5 s after the job |
| The same graph with 2% of its steps changed | 3.2 MB, or 16% |
| Restore of that backup onto 5 nodes, with an unfinished job of 61,225 steps | 1.9 s; the job finished, and cost exactly 61,225 |
| A result, the loss of a synchronous site, and a take-over with `corrupt-output=1` | the same result; `verify` reported a fault, which a further restore kept |
| A synchronous backup while each of 6 nodes was paused in turn, 3 were added, 3 removed and one emptied | each of 11 jobs returned within 1.4 s; the restore had all their outputs, and repeating them cost nothing |
| Three of seven disks emptied before the first backup | not current; the same 4 of 60 uploads were unreadable before and after the restore |

The target of under 3% for a change of 2% holds where inputs dominate. It is missed for a graph without data. The likely cause is the job's description,
which is one new object that grows with the whole graph.

`backups_are_complete_after_site_losses_at_many_moments` kills one loaded node, and all others up to 2.5 s later. It alternates the modes, and
restores 9 nodes onto 5 and onto 20, and 17 nodes with a stripe onto 5. It checks lookups, bytes, reports, prices, replayed receipts, uploads and deletions.
Seeds 0 to 17 passed, with 350 returned jobs checked. In the last five, four unfinished jobs were resumed; earlier runs did not count them.

The cost of a running backup was measured on fresh clusters of 9 nodes, alternately, with the same 102,041 steps. The CPU time is that of
all nodes until the backup is current.

| backup | seconds of `run` | CPU seconds |
| --- | --- | --- |
| none | 1.51, 1.21, 1.34 | 5.6, 3.5, 4.5 |
| asynchronous | 1.09, 1.19, 1.40 | 5.1, 5.1, 6.1 |
| synchronous | 1.93, 2.38, 2.58 | 4.9, 5.6, 6.7 |

The noise exceeds the target of 5%, and this job can end between two rounds, so that target is not shown to be met. A synchronous backup adds
about 1 s, because the result waits for all the job's records.

## Bugs that an independent test found

**A later tenant inherited another's objects.** A round reads the records after the control state, so they can be ahead of it. Later epochs were
handled, but later tenants were not: with 150,000 objects, a tenant that was created during the first round had a grant in the first manifest, and no entry.
The next tenant of the restored cluster got its ID, and read its upload. Failing a round in which a tenant appears would stall a synchronous backup during
a series of creations, and dropping the grants in the restore would not protect a second restore after a take-over. So the manifest's state now also has
the tenants that were created during its round, without tokens or quotas.

**An emptied bucket counted as current.** `backup status` read only the last manifest, which an active driver had written after the deletion. It now reads the
first one too, which is also the first that an expiry rule removes. Other missing files are found only by a restore.

## Not done

- Nothing ran on more than 20 nodes, or on several machines.
- The simulation and the history check do not cover backups. The crate uses the clock and random numbers directly.
- A backup is never pruned or compacted, and has no metric.

[Format 2](backup-format-2.md) has since added pruning, checkpoints and metrics. [The current design](../docs/internals/backups.md) is in the manual.
