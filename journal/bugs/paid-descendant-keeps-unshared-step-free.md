# A paid descendant kept a formerly shared step free

**Found by** the independent test of the new features.

**Symptom.** After `unshare`, a new consumer of the shared step did not pay for it if the graph also had a descendant that the recipient had paid for.

**Cause.** A payment for a step implied one for its demands. A share breaks that rule.

**Fix.** A run tells implied payments from recorded ones. For a tenant that has ever received a share, an implied payment ends at an output or an unpaid consumer.
A step that only paid steps need stays free, so their recomputation is. No later job inherits a step whose payment is only implied.

**Test.** `paid_descendant_does_not_keep_an_unshared_step_free`, with and without partitions, in `crates/node/tests/cluster/shares.rs`.

**Cost.** One pass over the graph in each job of a recipient.
