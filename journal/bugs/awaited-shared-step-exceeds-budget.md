# An awaited shared step was free, but counted against the budget

**Found by** the independent test of the fixes after `52d16f94`.

**Symptom.** A graph that costs 1 credit failed with a budget of 3,625. With the shared step under `inputs`, it succeeded.

**Cause.** Only the job's ledger exempted the step. The nested run knows no share, so it executed the step under the budget and the graph's limits.

**Fix.** The table of the lazy steps' limits gives a free step none, since it is known to finish. A step without limits spends no budget.
Loading the shares in each nested run would cost a read barrier for each await, and would miss tail calls.

**Test.** `awaited_shared_step_spends_no_budget` and `awaiting_job_survives_its_coordinator_after_the_share_has_ended` in `crates/node/tests/cluster/shares.rs`.
With the limits left in place, the first failed: the job stopped at its budget.

**Cost.** That table depends on the shares, so a new coordinator may be unable to rebuild it. It therefore resumes such a job from its
records, and the steps that were running execute again. A job that is adopted after a share has begun keeps its earlier limits.
