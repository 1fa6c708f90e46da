# An error in a step that awaited a thunk doubted no node unless it repeated

## Found by

The independent check of the fixes to faults and replays.

## Symptom

After `verify` faulted one result, 18 other wrong results of the same node stayed `ok`.

## Cause

The arbitration blamed no execution that had used thunks, since a wrong awaited value could explain it.

## Fix

A wrong awaited value would have faulted its thunk and stopped the third execution, so the executor of a sole mismatch
is doubted. It becomes suspect if it errs again in a run that began after the doubt, which keeps its errors in reviews
from causing further reviews. A compiler whose code was reproduced is no longer doubted with it.

## Test

`crates/node/tests/cluster/unproven_culprits.rs`: `unproven_error_doubts_its_executor_and_a_later_one_makes_it_suspect`.

## Cost

A healthy node is doubted if it awaited a wrong value that was never recorded. No node is doubted if another became
suspect after the run began, since that one may have supplied the value.
