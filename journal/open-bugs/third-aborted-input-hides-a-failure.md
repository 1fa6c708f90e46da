# A cluster aborts an await whose thunk has a failed input and three aborted ones

A thunk with a failed input has failed, whatever its other inputs do, and the evaluator says so. A cluster ends a nested run at its
third abort, so the awaiting step is aborted instead. Nothing is memoized, and no answer is wrong. The expected failure is
`failed_input_of_an_awaited_thunk_overrides_three_aborted_ones` in `crates/node/tests/cluster/prices.rs`.

Any input may fail with its last unit of fuel, so only running every input to its limit shows that none fails. No fix can therefore
both find the outcome and bound the uncharged work.

- An earlier version had no `MAX_OVERRIDABLE_ABORT_COUNT`, and had [a worse bug](../bugs/aborted-input-does-not-end-await.md)
  instead: 1,000 endless inputs all ran to their fuel limit before the job failed.
  That takes only an endless loop in a mapped procedure.
- Ignoring the aborts that a known failure overrides was rejected without being built. The job's success and its price would depend on whether the failure
  or the third abort arrived first.
- Counting only the aborts that precede the first failure in the graph's order would pass the expected failure, whose failed input is the
  first. The same thunk with that input last would still be aborted. It was not built.
- A job with a budget could run every input, since aborts count toward the budget. An endless mapped procedure would then use the whole
  budget, and the error would name the budget instead of the step. It was not built.
