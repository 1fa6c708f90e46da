# A stale list of bypassed holders could hide a claim

**Found by** a review of [the fix that unlists holders](bypassed-holders-make-steps-free.md), which introduced it.

**Symptom.** A read reported a key without claims although another job had claimed it, so both jobs would pay. Only the test below has shown it.

**Cause.** The reader compared the list before and after its read, and only the second copy followed a read barrier. A holder that the first copy
omitted could answer, receive its claims and leave the list before the second.

**Fix.** `read_claim_records` and `complete_records` also take a read barrier before the first copy. A writer that lists a holder after that barrier finds the reader's own claim.

**Cost.** One more read barrier for each such read. It was not timed on machines.

**Test.** `a_holder_that_is_unlisted_during_the_read_is_not_trusted`. `a_holder_that_is_unlisted_during_the_search_proves_no_absence` covers `search_claim_records`, into which the barrier of `complete_records` has moved.
