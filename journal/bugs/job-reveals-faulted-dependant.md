# A job revealed another tenant's dependant of a faulted step

## Symptom

A tenant ran a guessed dependant of a faulted step. At a price of 0, the message, the status or a later lookup showed whether another
tenant had computed it.

## Cause

A fault's related keys come from the jobs of all tenants. Lookups hid those, but runs and reports applied all of them.

## Fix

A related key is *hidden* from a tenant whose lookup does not show it. There were three channels, and the tests found the last two only
after the first was closed.

- **The run** applies a hidden key only when it would use the step's outcome, and no input has a fault. A real dependant reaches the fault by
  itself before that, so it ends in the same way whoever has computed it.
- **The report** turned any error into a fault if its key was related. It now needs a visible key. The review of a failed job discloses the
  outputs that descend from a fault through steps that are not another tenant's alone. Reports of format 1 keep the earlier rule, since
  their reviews disclosed nothing.
- **The lookup** of a step that awaited a faulted thunk was faulted only if the step was a related key. An await now adds its key, and
  those that tail-called it. Before, that needed a record with conflicting outcomes.

Listing every output that inherits a fault was rejected: each job could add a whole graph to every node's table of faults. The lookup
of such an output reads [a record of its own](faulted-dependant-is-not-found.md) instead.

## Test

`job_does_not_reveal_another_tenants_*` and `hidden_fault_withholds_the_outcomes_of_its_step_and_its_consumers` in
`crates/node/tests/cluster/billing.rs`. None covers an await after a tail call, since no test procedure does that.

## Cost

A run reads the control table once for each of its faulted keys, and executes a hidden dependant up to its faulted await.

## Limits

The faulted step itself is visible to any tenant that runs it, as P2 requires. A fault that is committed while the dependant runs, and a
review that repeats a dependant that the tenant has computed itself, can still name it. Neither has a test.
