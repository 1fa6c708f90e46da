# A step is waived after the loss of a minority, although its claims are intact

On 84ae2483, simulation seed 72035549 waives five executions for 13 credits, although the keys without an intact holder cost 11 credits in four. The cause is not isolated.
The seed passes without `recover_reports`. Removing that call changes the timing, so a pass does not show that it is the cause.

The expected failure is `lost_minority_may_waive_a_step` in `crates/simulation/tests/seeds.rs`.
