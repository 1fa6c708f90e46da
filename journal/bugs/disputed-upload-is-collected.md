# A disputed upload was collected although the operator kept the uploads

**Symptom.** After a [divergence](../diverged-logs.md), `acknowledge-divergence` omitted two kinds of confirmed uploads, and their bytes were then collected.

1. A disputed file, or an entry of a disputed tree, was sent again as a job's input, and that job was released.
2. The lost log had uploaded a tree again in a later epoch than its tombstone. The tree stayed readable without its entries, and clients skipped it.

**Cause.** In the first case the release wrote a tombstone after the divergence's entries, which counted as the tenant's decision. In the second, only revoked
objects were disputed, and an upload that finds a tree stored renews none of its entries.

**Fix.** While a divergence is open, a release or a sweep keeps what its entries have removed. A tree that those entries removed is disputed also if it is
readable, unless the surviving log has stored it again. No client skips it, and `--keep removals` deletes it.

**Test.** `a_release_during_a_divergence_keeps_the_disputed_uploads_that_were_its_inputs` and
`a_tree_that_outlasts_its_deletion_is_restored_or_removed_together_with_its_entries`.
