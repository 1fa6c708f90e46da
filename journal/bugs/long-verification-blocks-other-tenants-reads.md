# One long verification made a node refuse other tenants' large reads

**Found by** the independent test of the job fixes. It was a regression of [the limit on verifications](concurrent-verifications-exceed-memory.md).

**Symptom.** While one tenant verified an ancestry of 100,000 steps with `--memory 768MiB`, another tenant's `sources` got status 429.

**Cause.** The verification reserved its run's memory as a read. It took the one overdraft of the reads, and kept it for as long as its steps ran.

**Fix.** Verifications have a budget and an overdraft of their own, like reviews.

**Test.** `concurrent_verifications_of_large_ancestries_are_limited_and_delay_no_read` in `crates/node/tests/cluster/limits/requests.rs`.

**Cost.** That budget is half as large. While one verification exceeds it, another above its tenant's share gets status 429 from that node.
