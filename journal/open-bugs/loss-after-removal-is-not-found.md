# A lost object with an earlier tombstone is reported as not found

200 blobs were uploaded, deleted and uploaded again, and three of seven disks were replaced. Five then answered `not_found`
instead of `lost`, as in c489607. `lost_segment_count` does not depend on tombstones.

Only the record shows that an object was stored again after its tombstone, so `find_lost_grants` takes it for deleted. A fix must log
that fact. `AddUploads` could do so for blobs, at one commit for each such upload; trees, inputs and results need their roots.

The expected failure is in `crates/node/tests/cluster/maintenance/lost_grants.rs`.
