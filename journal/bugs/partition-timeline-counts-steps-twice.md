# A partitioned job's timeline was wrong after a takeover

**Found by** the independent test of the dashboard.

**Symptom.** After the loss of its root, a job of 110 executions showed 203. After the loss of an owner, that partition's earlier work showed as idle time.

**Cause.** The root used each owner's latest totals. An adopted owner's include the time under the earlier root, and a successor's start at 0.

**Fix.** `PartitionTotals` adds up the changes of those totals.

**Cost.** None. The work between the last report to a lost node and the takeover is still missing.

**Test.** `partitioned_job_counts_each_execution_once_after_the_loss_of_its_root_or_an_owner`.
