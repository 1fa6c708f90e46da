# A fault with very many parents stalled other jobs

## Found by

The script of [the oversized fault](oversized-fault-is-never-committed.md), when it was repeated on a loaded machine.

## Symptom

After a fault with 532,900 parents, `verify` of other steps and an unrelated job of 60 steps stalled for over 30 s. That job could
also fail, because the faulty node was not suspect yet and still executed a third of it.

## Cause

A conflict was acknowledged only after all its dependants were found and committed. A node has one task for conflicts, and a worker
records two batches at a time, so later conflicts, other jobs' steps and the arbitration all waited. Each node that saw the conflict
repeated the search and the 178 commands, and each command copied and sorted the whole list of keys. `StepRecord::contains`, which was
suspected, does not appear in the profile.

## Fix

The search before the acknowledgement reads at most 3,000 records. If that is not enough, the fault is committed with the doubt that
already covers unreachable edges, and only the leader lists the other dependants, in the background. The parts of a fault are
sorted so that they merge quickly, and a part that the log has is skipped. A run announces one fault for each key, instead of one for
each step.

The script then passed, but a stream of small jobs still stalled once for 14 s during the background work. Every new faulted key makes
the publications in flight stale. The parts now go in bursts of 16 with pauses of 300 ms, and the search reads 8,192 records at a time.
That did not end this later stall, which [had another cause](../review-cost.md#large-faults).

## Test

`crates/node/tests/cluster/fault_commits.rs`: `conflict_is_acknowledged_before_its_many_dependants_are_listed`.
For the later stall, `review_cost.rs`: `a_review_executes_nothing_for_the_unlisted_dependants_of_a_faulted_resolved_key`.

## Cost

After a fault with over about 3,000 dependants, reviews and running jobs execute again the steps that used run-time thunks, as they
do after a new suspect. Listing 500,000 dependants takes at least 3 s, and a job whose publication outlasts a pause waits for that.
