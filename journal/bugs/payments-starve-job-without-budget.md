# Other jobs' payments kept refusing a large job without a budget

**Found by** reading the code, as a lead of the independent tests.

**Symptom.** Under a monthly limit, the submission was refused whenever another job took credits while it was prepared.

**Cause.** Its budget was fixed at the start of the submission, and `Start` reserves all of it.

**Fix.** After that rejection, the node proposes `Start` again with the credits that are free then.

**Test.** `payment_during_a_submission_without_a_budget_only_lowers_its_budget` in `crates/node/tests/cluster/quotas.rs`.

**Cost.** Such a job is planned twice.
