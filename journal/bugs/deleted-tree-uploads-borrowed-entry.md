# Deleting a tree made its borrowed entry an upload

**Found by** reading the code, as a lead of the independent tests.

**Symptom.** A recipient uploaded a tree with a borrowed entry, and deleted the tree. It could then set a ref to the entry. A ref to the tree itself was refused.

**Cause.** A deletion makes uploads of a tree's entries, and an uploaded object no longer counts as borrowed.

**Fix.** It skips borrowed entries.

**Test.** `tree_does_not_make_its_borrowed_entry_an_upload` in `crates/node/tests/cluster/shares.rs`.

**Cost.** One read of the control table for each such entry.
