# A tenant's quotas on jobs refused its audits

**Found by** reading the code, as a lead of the independent tests.

**Symptom.** `verify` failed as `too_large` after `queued_step_count` was lowered, and as `overloaded` while the tenant's jobs filled a quota.

**Cause.** An evaluation was admitted like any job.

**Fix.** A job's options in the log mark an evaluation as exempt. The cluster's shared limits still apply.

**Test.** `job_quotas_do_not_refuse_a_verification` in `crates/node/tests/cluster/quotas.rs`.

**Cost.** One more field in version 5 of the options. Evaluations can take a tenant beyond its quotas.
