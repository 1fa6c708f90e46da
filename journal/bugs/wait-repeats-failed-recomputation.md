# `wait` did not recompute a lost result after its input was uploaded again

## Found by

The independent test of the operator's tools. Commit 437c4ec has the bug too.

## Symptom

Three of seven disks were lost with a finished job's input and some results. The tenant ran `wait`, uploaded the input, and ran `wait`
again. The results stayed unreadable, although `eval` recomputed them at once.

## Cause

Every `wait` in one view joins the same evaluation job, which had already failed for lack of the input.

## Fix

If that job has a failed output and all inputs are readable, `wait` joins a second one.

## Test

`a_second_wait_recomputes_results_whose_lost_input_was_uploaded_again` in `crates/node/tests/cluster/maintenance.rs`.

## Cost

A recomputation that fails for another reason runs twice in each view. If only some inputs return, their results still need `eval`.
