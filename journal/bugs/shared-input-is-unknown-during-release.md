# A shared input was unknown during the release of the recipient's previous job

**Found by** the independent test of the new features.

**Symptom.** `run` failed with "unknown hash" although the share was active.

**Cause.** A job borrows only what its tenant lacks, and the release then removed what the earlier job had borrowed. The error was retryable only if the job had borrowed something.

**Fix.** The error is `unavailable` if a removal overlapped the submission and a share still has the object. The client's retry borrows it.

**Test.** `shared_input_is_never_unknown_during_a_release` in `crates/node/tests/cluster/shares.rs`.

**Cost.** A recipient's submission with unknown hashes locates them once more.
