# A rolling backup had no redundancy for data that moved during it

**Found by** the independent test of the newest fixes of storage. `32dbf172` has it too.

**Symptom.** A restore lacked one directory. It lost 4 to 11 of 20 blobs that were converted to stripes after four of 16 copies, and 8 to 13 of 300 uploads
whose replicas had left their substitutes after two of six.

**Cause.** A node that did not drain dropped its part once the uncopied holders had just enough to read the object: one replica, or 12 shards.

**Fix.** Every node keeps its part if any holder may have been copied, as a draining node already did.

**Cost.** Nodes keep surplus parts for a week in more cases: after `ok-to-stop` and the restart or replacement of a single holder, and when a new node joins
after a rolling restart. A disk whose free space is less than a quarter of what it stores still drops them.
If all nodes restart during a backup's first copy, no peer confirms that copy, so it may still lack its part of an object that moves later.

**Test.** `a_rolling_backup_has_every_part_of_the_blobs_that_are_converted_after_two_copies` in `crates/replication/src/tests/stripes/conversion.rs`, and
`substitutes_keep_their_replicas_for_a_rolling_backup_until_they_lack_space` in `backups.rs` beside it.
With the earlier thresholds, both failed: a blob had 14 shards and no replica, and a substitute kept 86 of 200 replicas.
The second now keeps all six disks full until its end, because any substitute that has or regains space rightly keeps its replicas.
