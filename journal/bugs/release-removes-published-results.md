# A release removed results that an unfinished job had published

## Found by

The independent test of the leads in the core.

## Symptom

A job had published some of its outputs when its coordinator failed. The release of an earlier job with the same bytes removed
them.

## Cause

A removal read the publications of finished jobs only.

## Fix

It reads those of unfinished jobs too, and reads them again after its announcement, since a part may be applied in between.

## Test

`a_release_keeps_what_an_unfinished_job_has_published` in `crates/node/tests/cluster/publication.rs`.
`a_result_that_was_absent_when_its_job_was_indexed_stays` in `sweep.rs` had used this bug to make a result absent, and now commits
that removal itself.

## Cost

A removal hashes the description of each unfinished job of the tenant twice.
