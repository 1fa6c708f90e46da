# One slow node kept a faulty node from becoming suspect

## Found by

The independent test of jobs.

## Symptom

While the node that had compiled the module had a slow disk, 17 of 18 wrong results stayed `ok`.

## Cause

The test of the compiler had no timeout, and the planner never gave it to a slow node. Any verdict had to wait for it.

## Fix

The test of one node ends after 20 s plus four times the duration of the third execution. The executor is then tested, or both are
doubted. The leader doubts the executors of any arbitration that is open for five minutes.

## Cost

A healthy node is doubted, and its results are reviewed, if the third execution takes over five minutes.

## Test

`compiler_that_never_finishes_its_test_does_not_block_the_verdict` and `third_execution_that_never_ends_doubts_the_executors` in
`crates/node/tests/cluster/open_arbitrations.rs`.
