# Records were missed after a change of failure domains

## Found by

The independent test of the operator's tools.

## Symptom

After all nodes restarted with other failure domains and two stayed down, stored objects were not found and paid steps were
charged again.

## Cause

A holder that was chosen for its domain can be far along the ring, and only the remembered views covered it after the change.

## Fix

A member whose domain changes is not stable. The search now covers every disk that may have the record, as in
[removal-during-growth](removal-during-growth.md).

## Test

`a_record_is_not_absent_after_the_failure_domains_have_changed` in `crates/replication/src/tests/records/absence.rs`, and
`candidates_cover_every_write_since_the_confirmation` in `crates/model/src/view/candidates.rs`.

## Cost

See [removal-during-growth](removal-during-growth.md#cost).
