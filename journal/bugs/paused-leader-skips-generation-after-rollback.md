# A resumed leader lost entries without a new generation

## Found by

The independent test of the operator's tools.

## Symptom

The leader and a follower were paused, and the others confirmed a deletion. One of those returned with an old copy of its disk, and the two resumed. A delayed attempt of the
deletion then removed a later upload.

## Cause

Only an election begins a [generation](delayed-deletion-takes-upload-after-rollback.md). A leader counted the rounds without a majority, and a paused one starts none, so it kept its term.

## Fix

A leader also steps down if it has started no round for three election timeouts.

## Cost

Such a pause always causes an election. A suspend of the whole machine stops the monotonic clock, and is not covered.

## Test

`a_delayed_deletion_spares_a_later_upload_if_a_paused_leader_resumes_beside_an_old_copy` in `crates/node/tests/cluster/rollbacks.rs`.
