# An entry whose record was rebuilt from its tree outlives its job

After three disks are lost, the confirmation of a tree rebuilds the lost records of its entries. If no pack lists such an entry, nothing
shows whether it was an upload, so the release of its job keeps it. `delete` removes it. Assuming that it was no upload
[removed confirmed uploads](../bugs/release-removes-restored-upload.md).

A fix must record which entries of a job's trees are no uploads, outside their records. The pass that writes pins already reads those
records, but a loss can precede it.

The expected failure is in `crates/node/tests/cluster/maintenance/lost_grants.rs`.
