# A job with a striped input or result did not end beside two full disks

**Found by** seed 75401477 with `--stripes`, on `32dbf172`. Two of five disks were full. A job was not accepted, and did not finish within 300 s.

**Cause.** A stripe's record needs more copies than three: four in that run, and five with the real code. The full disks still confirmed their shards, so the stripe was
full, but their tables refused the record. `persist_objects` replicated a blob only if its stripe could not be made full. If `commit_stripe` failed, it returned
`Unavailable`, and each retry took the same path. An upload already fell back to replicas in both cases.

**Fix.** `commit_stripes` replicates each blob whose stripe cannot be recorded. The other callers of `commit_stripe` are uploads and the background repair, for which no job waits.

**Test.** `a_striped_result_gets_replicas_while_its_record_cannot_get_five_copies` fails without the fix. The seed passes with it, although its job takes 126 s of virtual time.

**Cost.** Such a blob has replicas beside its shards until its record has all its copies. Each attempt at a stripe still waits for a new view before it fails.
