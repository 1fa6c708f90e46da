# On full disks, one node's failure stopped a synchronous backup and all results

**Found by** the independent test of the operator's tools.

**Symptom.** Five nodes with 340 MiB each had run 1.36 million steps, and uploads had filled their disks. After the node that wrote the backup was killed, reports stayed `unavailable`,
and its successor's free space repeatedly fell to 0.

**Cause.** Each session builds a catalog of the backup's objects and record versions on the driver's disk. It grew into the reserve, failed, and began again.

**Fix.** Without space outside the reserve, the catalog stores no further digests of records. They only avoid repeated uploads, and a restore merges the versions.
Summaries say which of their keys are objects.

**Cost.** A driver with a full disk uploads each record that it has no digest of again, once for each replica. Object hashes still use the reserve, because their
absence would upload the objects again and misreport lost ones. So a backup of more than about 20 million objects can still exhaust the reserve of a full disk.

**Test.** `a_full_disk_stores_object_hashes_but_no_further_record_digests` in `crates/backup/src/session/catalog.rs`.
Without the check of free space, it failed: the catalog kept the digests.
