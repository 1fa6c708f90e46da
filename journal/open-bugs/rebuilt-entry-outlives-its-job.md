# An entry whose record was rebuilt from its tree outlives its job

After three disks are lost, the confirmation of a tree rebuilds the lost records of its entries. If no pack lists such an entry, nothing
shows whether it was an upload, so the release of its job keeps it. `delete` removes it. Assuming that it was no upload
[removed confirmed uploads](../bugs/release-removes-restored-upload.md).

No rule at release time can fix this. With or without an earlier upload of the entry, the log, the manifests and the surviving records
are the same. The fact must be written before the loss. These options were considered, and none was built:

| option | objection |
| --- | --- |
| Log every upload. | Every upload takes a commit, and every node keeps a row for every blob. |
| Log the uploads among the entries before a result is published. | Every job waits for all replicas of the record of every entry. |
| Log them in the pass that writes pins. | A loss before that pass still leaks. |

The last is the best. `pin_objects` already reads these records. It would read them completely, commit `AddUploads` for the uploads,
give the others a root's grant so that their later upload is logged, read them again to catch a concurrent upload, and mark the root
as classified in `IndexRoots`. A release could then treat an unlogged entry of a classified root like one that a manifest lists as no
upload. It costs a row for each upload that a result contains. Since a mistake removes confirmed uploads, `finality_model.rs` should
check it first.

The expected failure is in `crates/node/tests/cluster/maintenance/lost_grants.rs`.
