# An awaited shared step is free, but still counts against the budget

**Found by** the independent test of the fixes after `52d16f94`.

**Promise.** docs/shares.md: "While the job is shared, its steps are free memo hits in the recipient's graphs."

**Symptom.** A graph that costs 1 credit fails with a budget of 3,625: "the job stopped at its budget". With the shared step under `inputs`, it succeeds.

**Cause.** From reading: `exempt_shared_thunks` exempts the keys only in the job's ledger. The nested run knows no share, so it executes the step again, and the budget limits that execution.

**Regression.** No: 52d16f94 fails too, and charged the step. The fix in 0df39ade is incomplete.

No fix has been tried. The expected failure is `tests/known_bugs/features/awaited-shared-step-exceeds-budget.py`.
