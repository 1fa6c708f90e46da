# A deleted blob stays on a disk after the loss of a minority

**Found by** simulation seed 73500390 with `--stripes`, on `8227c9ea`.

**Symptom.** Node 4 has a hung disk, and node 5 a full one. 150 s after every tenant has removed everything, node 0 still has a copy or a shard of
the blob `8b04597e`. No tenant has a grant for it.

**Cause.** It is not known, and neither is the first commit that has it.

**Test.** `lost_minority_may_leave_a_deleted_blob`.
