# A commit lost a change that another program made after its last check

**Found by** reading, after [the merge of metadata](concurrent-writes-revert-zarr-metadata.md).

**Symptom.** A program that takes no lock replaced a chunk, a Zarr document or a NetCDF file just before the rename. Both writes succeeded, and its change was gone.

**Cause.** No rename is conditional. The same gap was in three more places: the removal of a link switch's links, which even had a sync in it, the undo of a failed
commit, and the withdrawal of a template, which had no precondition at all.

**Fix.** An exchange returns the entry that it replaces. `foreign_changes.rs` exchanges first, compares afterwards, and puts back what it did not expect. The
preconditions are checked again after the commit point, on the replaced entries. An undo also moves what was written to the briefly published version. A withdrawal
and a deferred write's last task list the files that they replace, so an added file fails them too.

**Cost.** A write with preconditions reads the status of each file up to four more times. Readers can briefly see a version whose commit then fails.

**What remains.** NFS and exFAT [have no exchange](../open-bugs/commit-without-exchange-loses-change.md). A kill between the exchange and its undo leaves the new
version. A descriptor that stays open writes to the earlier inode, as documented.

**Test.** `commit/tests/other_programs.rs` replaces, overwrites or removes a file just before every operation, once and twice.
`test_deferred_write_keeps_a_write_just_before_its_commit` covers deferred writes. With two racing processes on tmpfs, 36 of 8,036
replacements were lost before the fix, and none of 6,927 after it.
