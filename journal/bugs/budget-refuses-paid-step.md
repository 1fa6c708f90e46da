# A budget or a monthly limit refused a paid step

**Found by** the independent tests of jobs and of the new features.

**Symptom.** If a paid step had to execute again, its job stopped at its budget, and `verify` was refused at the monthly limit.

**Cause.** A paid step's limits were lifted, but the budget still capped its fuel.

**Fix.** A step without limits is known to have an outcome, so it spends no budget.

**Cost.** None.

**Test.** `budget_does_not_stop_a_paid_step_whose_executor_is_down` and `paid_step_that_awaits_thunks_is_verified_at_the_monthly_limit`.
