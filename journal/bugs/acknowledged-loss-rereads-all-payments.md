# After a loss, each restart read every earlier key list again

**Found by** the independent test of leads.

**Symptom.** The first job after each restart made a request for each earlier job's key list.

**Cause.** The index of the payments before a loss was only in memory.

**Fix.** The first complete index is stored and logged as a [summary](earlier-payment-waives-new-steps.md) of the lost ranges. It is ignored once further ranges are lost.

**Test.** `restart_after_a_loss_does_not_read_each_key_list_again` in `crates/node/tests/cluster/billing.rs`.

**Cost.** A replaced summary's objects are never removed. A restart still lists the tenant's jobs from its local table, and an index with an unreadable list is not saved.
