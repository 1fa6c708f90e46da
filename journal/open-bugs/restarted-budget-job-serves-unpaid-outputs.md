# After a coordinator's crash, a stopped job's unpaid outputs can be downloaded

The independent check of the promises found it, and `84dff27` has it too. A job of 200 steps stops at a budget of 100, and its coordinator is killed just before that. In 3 of 12 rounds, 60 to 80 of
the failed outputs were then readable by their hashes. Nothing is lost or overcharged.

By reading, `take_unpersisted_outputs` grants an output once the current run's ledger covers it, and that ledger is not durable. The successor spends the budget on other steps, and the first grants stay.
It is [an earlier mistake](../bugs/output-beyond-budget-is-readable.md) across a restart. The routine that removes a cancelled job's unpaid outputs could run for a stopped job too. It was found too late to try that.
