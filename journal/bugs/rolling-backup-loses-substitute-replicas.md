# A rolling backup lost earlier uploads if three full disks got space during it

**Found by** the independent test of the operator's tools.

**Symptom.** Three of six nodes had full disks, which were freed after their copies. After the restore, 2 to 7% of the earlier uploads were `lost`.

**Cause.** Those uploads had all their replicas on substitutes. These were not copied yet, and dropped the replicas in favour of holders that were.
Only a draining node kept a replica for a backup.

**Fix.** Any node retires a replica if [one of its new holders](rolling-backup-lacks-redundancy.md) may have been copied. One that does not drain repeats the handoff every six hours, and within
30 s if it lacks space, so it drops the replica once the backup has ended.

**Cost.** For a week after a rolling restart, a handoff frees no space on a disk that has room. In the week after an `ok-to-stop`,
a handoff asks each set of holders about its restart. A node reads up to 100 records a second to find the retired copies of deleted objects.

**Test.** `substitutes_keep_their_replicas_for_a_rolling_backup_until_they_lack_space` in `crates/replication/src/tests/stripes/backups.rs`.
Without the retirement, it failed: a substitute kept 86 of 200 replicas.
Without the collection, `substitutes_collect_the_retired_replicas_of_deleted_objects` beside it failed: 96 of 100 deleted objects stayed.
