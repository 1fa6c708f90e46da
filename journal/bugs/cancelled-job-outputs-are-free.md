# A cancelled job paid nothing for outputs that its tenant could download

**Found by** the independent test of histories.

**Symptom.** A job of 200 outputs was cancelled at a price of 0, and all 200 were readable.

**Cause.** A worker grants small outputs before it reports their steps, and the cancellation charged only the reports that had arrived.

**Fix.** A worker grants nothing once its log has the cancellation. The coordinator makes every node apply that entry, and then makes each report the steps that it has finished.
One round would not do: a step is charged only together with its inputs, which another node may finish after its reply. Those steps are sampled too.

**Cost.** Two calls to every node for each cancellation, and one read lock for each step. A job that cannot reach its records still leaves its steps to the next job. So did [a worker that took over 5 s](silent-worker-leaves-cancelled-steps-unpaid.md).

**Test.** `cancelled_job_pays_for_each_readable_output` and its partitioned variant.
