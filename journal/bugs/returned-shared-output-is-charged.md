# After `unshare`, a recipient paid for a shared step that its own job had returned

**Found by** the independent test of the fixes after `52d16f94`.

**Symptom.** A later job that had the step as an input, and not as an output, paid 1,453 credits instead of 2.

**Cause.** A returned shared step has a publication but no claim, and a job read the publications only of its outputs.

**Fix.** A job of a tenant that has ever received a share reads the publications of all its unsettled and lazy steps, and treats those
steps like shared ones (`FreeSteps`). An awaited one is free together with the steps that only it demands.

**Test.** `returned_output_stays_free_after_the_share_has_ended` in `crates/node/tests/cluster/shares.rs`.
With the publications ignored, it failed: the job paid for three executions instead of one.

**Cost.** Two reads of the coordinator's local table for each such step. A recipient's job that has a returned step as a thunk is not
partitioned. Other tenants' jobs are unchanged.
