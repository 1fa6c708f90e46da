# A step was waived after three failures, although a holder had all its claims

**Found by** simulation seed 72035549, on `7317258c`.

**Symptom.** While three emptied nodes of seven rejoined, a job waived five executions. Only four keys had lost all their holders.

**Cause.** The view changed during each of a search's four attempts, so the search was inconclusive for every key of its batch. Billing repeats such a search,
unless the keys are unreachable. It judged that by the rule for any record, under which three failures hide every key of a small cluster. But one trusted holder
suffices for claims. A single lost reply had the same effect.

**Fix.** `are_claims_unreachable` applies the search's own rule, so the search for a key with a trusted holder is repeated.

The simulation's check became stricter too. It excused a holder that was bypassed or impaired at any time since a job's start, and now only during the job.

**Cost.** After three failures, a job waits for up to 30 s for a trusted holder that is up but gives no complete answer.

**Test.** `failed_read_of_the_last_intact_holder_waives_no_key`.
