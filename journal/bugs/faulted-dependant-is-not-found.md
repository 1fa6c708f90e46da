# `lookup` answered `not_found` for an output that its job reported as `determinism_fault`

**Found by** the independent test of the core.

**Symptom.** If a job started after the review of a fault had ended, the lookup of an output that depends on the faulted step gave `not_found` and exit status 0.

**Cause.** A run disclosed only the steps with a fault of their own, and its published outputs. Only a review adds the other outputs to the fault, and none followed.

**Fix.** Before a job ends, it logs `RecordReportedFaults` for each faulted output that its tenant's lookup would miss. That adds a record to the control table,
which only lookups read. The records follow from the tenant's own report, so they reveal nothing else.

`DiscloseFaults` could not serve. It also makes a related key visible to runs, so a second run would have
[shown whether another tenant had computed the output](job-reveals-faulted-dependant.md).

**Tests.** `lookup_shows_the_fault_of_a_dependant_whose_job_follows_the_review` in `crates/node/tests/cluster/fault_propagation.rs`. The tests
`job_does_not_reveal_another_tenants_*` in `billing.rs` now also compare a second run.

**Cost.** Log entries of format 7 gain the command. A job with such outputs commits them before its end, with one record on disk for each. In a cluster with a fault,
a lookup reads one more record for each miss. An output of a job from an earlier release stays `not_found` until it is run again or reviewed.
