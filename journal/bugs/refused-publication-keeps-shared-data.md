# A refused `publish_dataset` kept shared data readable

**Found by** the independent test of the clients.

**Symptom.** A recipient's publication of a shared array was refused. After `unshare` and the release of every job, it still read the tiles.

**Cause.** `publish_dataset` stores its tree before it sets the ref. The node accepted that tree, whose root kept the borrowed entries until the sweep, or for ever if it was an upload.

**Fix.** The node refuses a tree that reaches a borrowed object before it adds the root, by the same check as for a ref or a share.

**Test.** `tree_keeps_a_borrowed_entry_only_if_its_bytes_are_uploaded` in `crates/node/tests/cluster/shares.rs`.

**Cost.** One read of the local control table for each entry of an uploaded tree.

A publication that fails otherwise, as on `if_version`, leaves the tenant's own tree as an input. The sweep removes it after a week, like any unused input.
