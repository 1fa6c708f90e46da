# An awaited shared step with a failure beneath it counts against the budget

A recipient's nested run executes an awaited shared step again. That is free, and normally has no limits, so it spends no budget. If an execution beneath
the job's free thunks has failed, they keep their limits, and can stop the job at its budget. The bill is right, and a larger budget avoids it.

Lifting those limits too [charged the recipient](../bugs/awaited-shared-step-charges-aborted-input.md) for steps that the owner's limits had aborted.
A fix needs a nested run that has limits but no budget, or one that takes the owner's records as hits.

The expected failure is `tests/known_bugs/core/shared-failure-counts-against-budget.py`.
