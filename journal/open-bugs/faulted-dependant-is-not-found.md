# `lookup` answers `not_found` for an output that its job reported as `determinism_fault`

**Found by** the independent test of the core.

**Promise.** docs/guarantees.md: commands report `determinism_fault` for every step that depends on a faulted one.

**Trigger.** The output's job starts after the review of the fault has ended. No wrong bytes are returned, but `lookup` exits with 0.

**Cause.** `announce_faults` discloses only the steps with a fault of their own, and `fault_published_outputs` only published outputs. No later review adds the others.

No fix has been tried. Adding every such output to the fault [was rejected](../bugs/job-reveals-faulted-dependant.md), since each node keeps the faults in memory.
A record for each tenant and output in the control table, like those of `DiscloseFaults` but without a related key, would avoid that.

The expected failure is `lookup_shows_the_fault_of_a_dependant_whose_job_follows_the_review` in `crates/node/tests/cluster/fault_propagation.rs`.
