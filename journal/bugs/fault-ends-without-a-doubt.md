# An arbitration could end without doubting the faulty node

**Found by** seed 75800773 of the simulation.

**Symptom.** A node with a full disk corrupted nine outputs, and was named in a fault's evidence. It became neither suspect nor doubted, so its other results were not reviewed.

**Cause.** The node could not write its record under the resolved key, and was marked down. The run saw two reports of the step, and recorded
their conflict under the computation hash, without witnesses. A third node contradicted the faulty one, which could not be tested.
`may_be_culprit` excused every outcome without a witness under a computation hash, since a wrong argument may explain it. It also excused
an executor that had a witness and passed its test, even if nothing could have supplied a wrong argument.

**Fix.** A contradicted executor is doubted unless it passes its test and another cause is possible: a node that was doubted since, or an open arbitration of a smaller key.

**Test.** `conflict_under_only_a_computation_hash_has_its_executor_reviewed` in `crates/node/tests/cluster/unproven_culprits.rs` forces all three cases.
`crates/simulation/tests/seeds.rs` runs the seed.

**Cost.** Evidence without a witness may name a node that only held the value, whose results are then reviewed needlessly. So are those of a healthy node
whose wrong argument left no record. `node_that_was_given_a_wrong_argument_is_only_doubted` expected no doubt before, but a node that errs only at times leaves the same record.
