# New nodes never joined full disks while an accepted job was unfinished

## Found by

The independent test of storage.

## Symptom

Three new nodes stayed learners, the job waited for space for its results, and every upload failed.

## Cause

The promotion needed a coverage for the new voters, whose fragments did not fit on the old ones. The job could not end without the new voters.

## Fix

| option | verdict |
| --- | --- |
| Promote without a coverage | The job would not survive every minority. |
| Add fragments only on the new nodes | A handoff may move all three replicas to those same nodes. |
| Promote as many learners as the coverages allow | Chosen. Packs have slack for at least two, and the handoff then frees space on the old voters. |
| Let the fragments that block a promotion use half of the reserve | Chosen too, since replicas on six voters have no slack. |

## Cost

A join may take several transitions. With exactly six full voters, the join still waits if the fragments, a third of the inputs on each node, exceed half of the reserve.

## Test

`new_nodes_join_full_disks_while_an_accepted_job_is_unfinished` in `crates/node/tests/cluster/limits/disk_reserve.rs`, and
`as_many_learners_are_promoted_as_the_packs_of_accepted_jobs_allow` in `crates/control/tests/cluster/membership.rs`.
