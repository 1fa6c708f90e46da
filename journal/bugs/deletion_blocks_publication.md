# A job could neither finish nor be cancelled after a deletion while three nodes were down

## Found by

Simulation seed 10078007, and the independent test of request histories.

## Symptom

A deletion took an upload with the bytes of a running job's output. The job then waited without end for the record of that object,
and `cancel` did not return.

## Cause

With three silent nodes, the check of a revoked output answered `Unavailable`, and the job stored outputs again only after
`UnknownObjects`. The loop that retried the publication ignored cancellation.

## Fix

The job stores its outputs again after any failed check. Five seconds after a cancellation it stops publishing, and pays for its
steps like any cancelled job. If it cannot store its report, it ends with an empty one.

## Test

`a_removed_output_is_stored_again_while_three_nodes_are_down` in `crates/node/tests/cluster/publication.rs`, and
`a_job_that_cannot_publish_is_cancelled_and_pays_for_its_steps` in `publication/cancellation.rs`.

## Cost

A check that fails for a transient reason confirms every output again.
