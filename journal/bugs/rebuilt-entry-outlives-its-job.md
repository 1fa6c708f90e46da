# An entry whose record was rebuilt from its tree outlived its job

## Found by

The fix of [a release that removed uploads](release-removes-restored-upload.md).

## Symptom

After three disks were lost, the confirmation of a tree rebuilt the lost records of its entries. If no pack listed such an entry, the
release of its job kept it.

## Cause

With or without an earlier upload of the entry, the log, the manifests and the surviving records were the same. No rule at release time
can tell the two apart, so the fact must be written before the loss.

## Fix

| option | verdict |
| --- | --- |
| Log every upload | Every upload takes a commit, and every node keeps a row for every blob. |
| Log the uploads among the entries before a result is published | Every job waits for all replicas of the record of every entry. |
| Log them in the pass that writes pins, and mark the root with a pin | A pin's set of roots may be too wide, which would remove uploads. |
| Log them in that pass, and mark each tree with an epoch | Chosen. The next night skips the trees that have their row. |

The argument is that of a manifest in `finality_model.rs`: a complete read, then a commit, and an uploader that logs a blob if it sees a
job's grant. The model was not extended. A rebuilt record has no such grant, so every upload in a range that was ever lost is now logged.
That replaces the uploader's read of all manifests.

A loss between a job's end and its indexing still leaves the entry until it is deleted.

## Test

`crates/node/tests/cluster/maintenance/lost_grants.rs`: `a_release_removes_an_unpacked_entry_whose_record_was_rebuilt_from_its_tree`,
`a_release_keeps_an_upload_whose_record_was_rebuilt_from_a_result_tree` and
`a_release_spares_a_classified_entry_that_was_uploaded_between_two_losses`.

## Cost

Indexing reads all replicas of the records below each new tree that is no upload, in the background. That was not measured.
