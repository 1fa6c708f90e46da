# A job hangs after the loss of a minority

On 84ae2483, four of 42,500 new simulation seeds left an accepted job `running` for 300 s of virtual time, which violates P4. No result was wrong. The cause is not isolated.
`--log info,hashfold_node=debug` prints the coordinator's open steps each minute.

| seed | what the coordinator shows | without `recover_reports` |
| --- | --- | --- |
| 72029545, 72031130 | The job has `execute_twice`, and a successor resumed it. A settled step stays assigned to a live worker that is not its executor, with `is_replanned`. | fails too |
| 72035896 | The same state, in a resumed job of the final audit. | fails too |
| 72038096 | Pending steps stay assigned to a live worker. The coordinator is on a node whose syncs fail. | passes |

In the first three, the assignment is probably the step's second execution, and nothing sends it again or receives its report. Start there.

A fifth seed, 72035549, waives five executions for 13 credits, although the keys without an intact holder cost 11 credits in four. It also passes without `recover_reports`.
Removing that call changes the timing, so a pass does not show that it is the cause.

The expected failure is `lost_minority_may_hang_a_job_or_waive_a_step` in `crates/simulation/tests/seeds.rs`.
