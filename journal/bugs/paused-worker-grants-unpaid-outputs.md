# A worker that missed a cancellation left unpaid outputs readable

**Found by** the independent test of the core.

**Symptom.** After a pause of 1 s during a cancellation, up to 50 unpaid outputs could be downloaded, and up to 80 stayed readable after the release.

**Cause.** The worker granted outputs by its stale log, after the job's last payment. The release lists outputs from step records, which the worker had not written yet, so no tombstone fenced those grants.

**Fix.** A worker remembers the outputs that it has granted until their job ends. If that was cancelled, it reads their steps' claims, and removes the unpaid ones unless a root needs them.
Preventing the grant would need the step's record and a read barrier before every grant, on the path of every job.

**Cost.** 64 bytes for each small output of a running job, and one read of their records after a cancellation. A late output is readable until its worker has applied the job's end and removed it.
If that worker stops first, the output stays until the sweep.

**Test.** `crates/node/tests/cluster/late_grants.rs`.
