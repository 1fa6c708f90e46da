# The sampled check of a thunk that another thunk awaited is dropped (KB11)

If a run-time thunk awaits another and its node stops before the sample has ended, the inner thunk is never checked. The expected failure
is `thunks_that_another_thunk_awaited_on_a_stopped_worker_are_still_sampled` in `crates/node/tests/cluster/sampled_checks.rs`.

[The fix for the first level](../bugs/thunk-sample-is-dropped.md) has the job's coordinator ask the executors of its awaiting steps. It
does not reach deeper, because no report names the nodes that awaited further down, and a repeated step takes its thunks as memo hits.

Two extensions were considered and not built. If every nested run asked its own workers, a recursion would keep one run in memory for
each await until all samples have ended. If the job asked every member, any node that is down would make every job repeat all its
awaiting thunks. A whole fix passes the set of awaiting nodes up with each report and record, which changes both formats.
