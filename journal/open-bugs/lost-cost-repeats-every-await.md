# One unreachable cost repeats every awaiting step

If a job's root is lost together with at least two other nodes, its successor reads the costs of the finished steps from their records. The cost of
an await or a tail call names those of its thunks. If one of these is unreachable, the job starts again with `requires_whole_costs`, and then accepts no unpaid
hit whose cost has children. Every finished awaiting step therefore executes again, although few of them lead to a lost record. In the test, 300 finished awaits cause 661 further executions after five of 11 nodes crash. The thunks stay memo hits, and answers and prices are right.

No fix was tried. `recover_reports` could read the closure of each cost, and reject only the hits with an incomplete one.

The expected failure is `lost_costs_repeat_only_the_steps_that_awaited_them` in `crates/node/tests/cluster/large_losses.rs`.
