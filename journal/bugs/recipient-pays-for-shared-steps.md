# A recipient paid for some steps of a shared job

**Found by** reading the code for [the awaited steps](awaited-step-is-not-shared.md).

**Symptom.** A step was charged if the owner had itself had it through a share, or if the recipient's own step awaited it.

**Cause.** A free hit needed the owner's payment in the step's record. A nested run knows no share, and charges by resolved key.

**Fix.** Every step of a shared job is free, whatever its record says. The coordinator finds the resolved keys beneath its graph's lazy shared steps, and exempts them in its ledger.

**Test.** `step_that_the_owner_had_through_a_share_is_free` and `shared_step_that_the_recipient_awaits_is_free_until_the_share_ends` in `crates/node/tests/cluster/shares.rs`.

**Cost.** A job with a lazy shared step reads those records first, and is not partitioned. It executes the awaited step once, free of charge. A key beneath an unreachable record is not exempt.
