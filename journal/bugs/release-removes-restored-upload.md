# A release removed an upload whose record had been rebuilt

## Found by

The independent test of [final removals](../final-removals.md).

## Symptom

1. A job copied 150 uploads into its result tree, and three of seven disks were replaced. All 150 were readable after `wait`, and only
   147 after the job's release. c489607 kept all of them.
2. A packed input lost its record, was uploaded, and lost its record again. Its pack restored it, and its job's release removed it.

## Cause

1. The confirmation of a tree rebuilt its entries' grants as those of results, without evidence.
2. An upload was logged only if its record showed a job's grant, which a record that replaces a lost one does not.

## Fix

1. Such a grant may be an upload's. A release removes it only if a manifest lists it as no upload, which left
   [a leak without packs](rebuilt-entry-outlives-its-job.md).
2. An upload in a lost segment is also logged if a manifest lists it. At first only a sent blob got that check, so a release still
   removed a rebuilt entry that the deletion of its tree had made an upload. The check is now in `log_uploads`, which every path calls.

## Test

`crates/node/tests/cluster/maintenance/lost_grants.rs`: `a_release_keeps_an_upload_whose_record_was_rebuilt_from_a_result_tree`,
`a_release_keeps_a_rebuilt_entry_that_the_deletion_of_a_tree_made_an_upload` and
`a_release_keeps_a_packed_input_that_was_uploaded_between_two_losses`.

## Cost

An upload with a blob in a segment that was ever lost reads the manifests of its tenant's live packs. That was not measured.
