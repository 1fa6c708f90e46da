# A runaway recursion took a node beyond `--memory`

## Found by

The independent test of the fixes of bills and uploads.

## Symptom

A Fibonacci procedure without a base case sometimes took a node with `--memory 2GiB` past 3,000 MiB in about 10 s. A binary recursion
whose calls all differ did so in 12 s.

## Cause

An open await took about 50 kB: its suspended step, its tasks and its nested run. Awaits below 1 MiB were not counted, and
`thunk_count` allowed a million of them. Deeper steps run first, but a recursion still widens while they wait for their lookups, so the
memory ran out before any branch reached `await_depth`.

## Fix

`services/await_memory.rs` counts every suspended step, every nested run, and every finished run that still keeps its values live.
When they exceed the memory that descriptions leave, the largest job of a tenant above its share is aborted with an error that names
the limit. A step that has an outcome is counted but never refused. The evaluation's future is now boxed, which halves the memory of a
step that waits for another's evaluation.

The first version refused only the awaits that did not fit. The other branches took the memory that each abort freed, so the job ran
for another 60 s and the node reached 2,594 MiB. A refused job now stays refused until all its awaits on that node have ended.

The sizes are estimates, so on Linux no job is aborted while the process's measured memory is below four fifths of `--memory`.

## Test

`runaway_recursions_are_aborted_within_the_memory` in `crates/hashfold/tests/execution_guards/tenants.rs`, and
`small_awaits_that_exceed_the_memory_together_are_aborted_and_release_it` in `crates/node/tests/cluster/limits/sizes.rs`.
`awaits_above_their_estimated_limit_continue_while_the_node_has_memory` covers the measurement.

## Cost

A finite job whose open awaits take a node beyond four fifths of its memory is aborted too, and how many are open at once depends on
timing. Large awaits take turns from half of the memory instead of all of it, which leaves room for their thunks' own awaits.
