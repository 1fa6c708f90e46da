# Charging each tenant exactly once

## Problem

A worker charged a step if the reply to its record write showed its job as the only claimant. The bill was therefore a
count of events, and every way to execute without that event lost money:

- `eval` of a step that no output demanded cost 0 credits instead of 2,177.
- With a small cache, reducers first ran as recomputations, which wrote no claim. They were half of the job's price.
- Two concurrent jobs could both see two claimants, and neither paid. A cancelled job's unreported steps stayed claimed.
- A job that stopped at its budget left everything beyond it free.
- The memo table was shared, so of 50 guesses of another tenant's input only the true one had a price of 0.

## Options

None of the rejected options was built, so their costs are computed, not measured.

| option | why not |
| --- | --- |
| A memo table for each tenant | It gives up shared execution. |
| The paid keys in the control log | 8 bytes a step are 1.6 MB for the main job, on each of 3,000 nodes, for good. |
| The first claim in a record wins | Leaderless replicas have no first. A winner that is cancelled or fails also pays nothing. |
| Each job stores its paid keys, and later jobs subtract them | A job would load the tenant's whole history. Ordering all of a tenant's `Finish` entries would also serialize unrelated jobs. |
| Claims in records, made valid by the control log | Chosen. Records index the keys, and the log orders only the jobs that overlap. |

[docs/billing.md](../docs/billing.md) describes the result.

## Wrong guesses

- **A claim can name its job.** A coordinator that restarts does not know what it claimed before. If the job is then
  cancelled, those claims count without having been billed. So a claim names a statement, which one process owns.
- **It is enough to reject a job whose rival has settled.** Only one of two writers is sure to see the other. If that one
  settles first, the other pays too. So settling also voids the rivals.
- **One statement for each job.** A small job that overlaps the nightly job would make it repeat all its claims, again
  and again. Statements therefore have at most 8,192 keys.
- **`Publish`, `Settle` and `Finish` share a log entry.** Above 3,000 outputs they do not. A coordinator that failed in
  between left published steps, which are free, in no bill. The payment is now recorded before the publication.
- **A record that a lookup returns will last.** It may be on one replica and not synced. A hit writes the outcome again,
  and must write the cost with it.
- **A search that finds no cost means that there is none.** Just after a restart of all nodes, the holders did not answer
  yet, and the step was free. An inconclusive search is now repeated.
- **Every answer in a record of format version 1 is paid.** A job that was running at the upgrade had not been billed
  yet. The upgrade test found its price 1 credit short.
- **Only the price reveals a hit.** So did a step that succeeded beyond its own `limits`, the wording of a budget's
  error, a failure that was published without payment, and the count of finished steps in a timeline.

## What remains

- With three nodes down, a key's claims can be out of reach. I first kept the earlier waiver for such keys. It made 11 of
  201 new executions free in a test with seven nodes, and the simulation reached it with a mere partition. Now the tenant's
  recent graphs are searched, and the key is charged unless one has it. That finds computation hashes only, so a resolved
  key or a run-time thunk is charged twice until [its refund](refunds.md).
- A step with demands has two claims. Each usually shares a write with its record ([step-overhead.md](step-overhead.md)).

## The resulting design in detail

### Terms

- A key's *cost* is its execution's fuel and bytes, with the keys that it awaited or tail-called. It is in the step record, and is the
  same for every tenant.
- A *claim*, also in the step record, says that a tenant intends to pay for the key.
- A *statement* is a group of up to 8,192 claims of one job. It is *open* until the control log makes it *settled* or *void*, which is
  final. Grouping keeps the number of log entries small.
- A *conflicting claim* is one on a key of the job, under another open statement of the same tenant.
- A *marker* is a claim that pays for nothing. It says that the tenant has executed the key.

A tenant has paid for a key if the key's record has a claim of that tenant whose statement is settled.

### From an execution to a bill

1. The coordinator lists each key whose answer the job has obtained, by an execution or a memo hit, with its cost. It waits for the
   reports of the step's inputs, so a job pays only for executions that its sampled checks can cover.
2. Each of these keys is claimed, usually in the same write that records its outcome. The reply shows the key's other claims. A key
   that is already paid leaves the bill.
3. One `Settle` command settles the job's statements, voids those of the conflicting claims, and records the *payment*. The log
   rejects it if one of those was settled first. The coordinator then claims those keys again, and finds the contested ones paid.
4. The job publishes its outputs and finishes. Its price is the sum of its payments.

Two claims of one key reach the same three holders, so at least one of two concurrent jobs sees the other, and only the first to end
pays. After a change of holders, the writer also searches the substitutes and the earlier holders. If the members change while a
job runs, it repeats the claims whose holders have changed before it settles.

No step waits for any of this. If a coordinator fails, its successor adopts the workers' claims, and claims the other finished
steps again. Under a budget, the coordinator reads each key before it claims it, because a claim cannot be withdrawn.
It also makes an output durable, and so readable, only once that output fits in the budget.
A [partitioned](../docs/scheduling.md#partitions) job settles, and makes its outputs durable, only if all of it fits. Otherwise one coordinator
resumes it from its records, and charges the steps that do fit.
If a payment of an earlier run commits late and leaves too little for the current run's claims, the job starts again.

A worker may claim a key and fail before it reports. If that execution can have read a wrong value from another unreported one, the
coordinator leaves its statement open, and claims the reported keys again.
