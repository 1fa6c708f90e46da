# Running a returned step again

## The problem

`verify`, `eval`, `receipt` and `export` loaded a step from the first job that named it, with that job's limits. After a
job failed on `memory_bytes` = 16 MiB and a second succeeded with 256 MiB, `verify`, `replay` and `eval` exited with 1,
and `receipt` and `export` with 2, for ever. A recursion of depth 200,000 that succeeded under Cranelift overflowed the
16 MiB stack under Winch.

The same fault has more forms. A job with small limits succeeds through a memo hit on another job's execution. A step
awaits a thunk that was a memo hit. A recursion stays below `await_depth` only because its lower half was memoized.

## Limits

| option | verdict |
| --- | --- |
| Prefer the job in which the step settled | Not enough: a step also settles by a memo hit. Kept as a hint. |
| Record the largest limits under which the outcome was produced | The first plan. A parent must also collect the limits of every thunk that it hit, and depth and thunk count add up instead of taking a maximum. Existing records have no limits, and their jobs may be another tenant's. Not built. |
| Give `verify` and `replay` options for limits | An auditor cannot know the values. Not built. |
| Execute a step that has an outcome without limits | Chosen. Execution is deterministic, so an outcome proves that the step finishes. It stores nothing, and covers old records. |

The cost: if faulty hardware gave an outcome to a step that never finishes, its check runs [until its timeout](bugs/kb29-check-of-endless-step.md).
A graph cannot ask for `Limits::UNBOUNDED`, since that would lift `await_depth` for a new step.

A wrong guess: that everything a finished step awaits also finishes. A thunk with one failed argument has failed, even if
another of its arguments loops for ever. A cluster has the failure in its memo table and does not start the loop again.
`replay` has no memo table, so without limits it could enter the loop first. It therefore starts with the receipt's limits,
and multiplies them by 16 after each abort. That also replays bundles whose receipts have a failed job's limits.

## The stack

| option | verdict |
| --- | --- |
| Count call depth in the instrumented code | It adds work to every call, and changes instrumented sizes, which decide validity. Steps that are already returned have no recorded depth. Not built. |
| A larger stack for every step | New steps would use it, and the same fault would return at the new size. |
| A larger stack only for a step that has an outcome | Chosen: 1 GiB, 64 times the usual size. |

No factor suffices. Cranelift drops unused locals and Winch does not, so 200,000 frames with 1,000 `i64` locals need
1.6 GB under Winch, and fit in 16 MiB under Cranelift. The last resort is therefore the other back end. The same two
attempts cover a compiler that crashes or exceeds a compilation limit.

## `invalid module`

That outcome depends on a function's size after instrumentation. Turning it into an abort would break a returned step that
awaited such a module and handled its failure. So the sizes of the first rewrite are now part of semantics version 1, and
tests pin them with the parser's limits. This showed a fault without any upgrade: `--compiler reference` adds no local for
NaNs, so it ran a function with 49,999 locals that the other compilers reject.

## A failed argument of a tail call

A cluster aborted the step, and the evaluator passed the argument's failure to an awaiting procedure. Recording that failure
would not be deterministic, since a cluster sees whichever failed argument reports first. Both now give the outcome
`FailedArgument`, with the cause in the diagnostic. No earlier result changes, since the cluster had returned none.

## Which job describes a step

A record has one origin for each tenant. Its job may be released, or name an upload that was deleted while a later job has
the same bytes as a literal. Keeping every job in the record would cost each nightly job a write for each memo hit. So the
origin is a hint: if it fails, the tenant's jobs are searched, newest first, and the hint is replaced.

Records now merge by a total order. Keeping the lowest node as the producer would converge too, but would lose the hint
to the node that last recomputed a value, so a record also keeps the latest producer with the time of its write.
