# A review starts the endless arguments of a failed thunk

A step has awaited a thunk with a failing argument and others that exceed their fuel. A review has no limits, and a doubted failure is no
memo hit, so it starts them all. If the endless ones take every slot first, it waits for their execution timeout. The expected failure is
`review_does_not_start_the_other_arguments_of_a_failed_thunk` in `crates/node/tests/cluster/check_placement.rs`.

One attempt had `evaluate_thunks` first run only the thunks with a recorded failure, in a check after a suspicion. That test then passed.
But `endless_arguments_of_a_failed_thunk_are_stopped` needs a review to start such arguments, and a version of it without the failure's
record timed out. The cause was not traced, so the attempt was left out.
