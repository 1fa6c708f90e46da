# Once every node had missed a claim, three failures made most new steps free

**Found by** the independent test of earlier leads.

**Symptom.** After each of seven disks had been full once, three failures left 32 of 1,000 new steps charged.

**Cause.** A holder that had missed a claim left the list of bypassed holders only when it was marked down.

**Fix.** The leader asks every node for the holders whose records it still has as a substitute. A holder that none names leaves the list in two entries, as `state/bypassed_holders.rs` explains.
Opening a repair for each bypass would instead change the view whenever a write is hedged.

**Cost.** While the list is not empty, the leader makes up to 100 calls a second, and a write that passes over a holder needs a read barrier. No holder leaves while any repair is open, so constant churn keeps the list.

**Test.** `holder_that_has_received_its_missed_claims_proves_a_key_unpaid`.
