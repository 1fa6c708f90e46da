# The sampled check of a thunk was dropped if its input was evicted

## Found by

The independent test of jobs.

## Symptom

At a check rate of 1, the wrong result of an awaited thunk stayed `ok` if its input left the caches while all slots were busy.

## Cause

Only the awaiting step can create that input again. The sample discarded its checks, and reported that it had finished. An aborted
check was dropped too, and so were a job's thunks after three failed resamplings.

## Fix

The node names the described step above the lost check, and the job's coordinator resamples it. All nested runs of a job share one
draw, so that finds the same thunks.

In a resampling, each awaiting step now waits for the checks beneath it. It keeps their inputs, and any loss is repaired as in a
job, so the limit of three is gone. Pinning the inputs of every sample was rejected, since it could fill the disks for ten minutes
after a job.

A check that lacks memory or disk space is repeated three times, and then for as long as a worker is down. One that is given up is
logged.

## Cost

After such an eviction, the described step and its awaiting thunks are executed once more, in idle slots. A resampling holds the
memory of its awaits until its checks end.

## Test

`thunks_are_still_sampled_after_their_inputs_are_evicted`, `thunks_are_still_sampled_after_any_number_of_restarts`,
`sampled_check_waits_for_a_large_node_for_any_time` in `crates/node/tests/cluster/sampled_checks.rs`.
