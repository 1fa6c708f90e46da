# A fault with very many parents delays other jobs

The script is that of [the oversized fault](../bugs/oversized-fault-is-never-committed.md). On c19ca60 the fault is committed in every run,
but the unrelated job that follows succeeded in only one of four, on a loaded machine. It was still at 40 of 60 steps after 30 s in two
runs, and failed in one. The script passed in its one run on 954c010, so this may be a regression.

The cause is not traced. A third of the steps is the share of the faulty node, which was not always suspect by then. A fault's commit now
waits for a search of all replicas, and `StepRecord::contains` is quadratic in a record's parents.
