# The review after a fault with very many parents delays other jobs

[The fault's commit](../bugs/large-fault-delays-other-jobs.md) no longer blocks other jobs, and none fails. But in a stream of small jobs
that follows, the slowest took 14.1, 12.9, 2.8 and 11.5 s in four runs of debug builds on a loaded machine.

During that time the nodes log over 100,000 conflicts of the faulted key, apparently because the large job's review executes the steps
that share it. Each batch of them commits further parents, which occupies the worker's two batches and makes publications stale.

Pauses between the parts of the fault did not help, and neither did stopping the review's steps when its run ends. The next attempt
should keep a worker from starting a step whose resolved key is faulted, except for an arbitration. `RunDriver::apply_faults` also runs
only when the count of faults changes, so it misses the keys that a run resolves later.

In a fifth run, the slowest small job took 25.0 s.

## An attempt that was left out

A worker reported a described step as faulted, without a lookup or a record, if its resolved key was faulted. In a cluster test, 100 steps
then added no parent to that key, instead of 95. But the job reported faults for computation hashes that the control log did not list.
Such a report apparently overtakes those of the step's inputs, so `announce_faults` cannot compute the resolved key, and no edge leads to
the step. The report must carry the faulted key, or wait for the inputs' records. The effect on the delay was not measured.
