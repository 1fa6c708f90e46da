# `eval` did not find the unexecuted steps of a cancelled job

**Found by** the independent test of histories.

**Symptom.** `eval`, `verify`, `receipt` and `sources` answered "not found".

**Cause.** Only a job that runs to its end records the origins of the steps that it did not execute.

**Fix.** `locate_step` searches the cancelled and the unfinished jobs for a step without an origin. Writing the origins at the cancellation would miss jobs of earlier releases, and those that end without their records.

**Cost.** An unknown hash lists the tenant's jobs, and reads the description of each unreleased one that is cancelled or unfinished, [once on each node](unknown-hash-decodes-cancelled-jobs.md).

**Test.** `unexecuted_step_is_found_before_and_after_the_cancellation`.
