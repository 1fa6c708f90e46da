# An idle writer of a backup did not notice its fence

**Symptom.** After a take-over, a surviving cluster without changes reported `is_current: true` and no error, although it could never write again. Its
`backup prune` failed with the retryable `another node has written manifest 3`, and no retry could succeed. No data was lost.

**Cause.** A session ended only when a round failed to append a manifest, and a round without changes appends none. A prune's failed append became the
prune's result, and left the session running. In the same way, a paused driver whose successor had pruned the backup kept `manifests/N is missing` as its prune's result.

**Fix.** `backup status` and a failed prune read the manifest after the session's head, and end the session if another writer has created it. No prune deletes a fence, so
one request suffices. The next session reports the take-over, or continues the backup and repeats the prune.

**Tests.** `the_status_of_an_idle_cluster_reports_a_take_over` and `the_prune_of_an_idle_cluster_reports_a_take_over`.
