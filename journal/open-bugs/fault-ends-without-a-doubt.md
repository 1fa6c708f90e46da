# An arbitration can end without doubting the faulty node

Seed 75800773 fails on `32dbf172`. Node 0 has a full disk, and corrupts nine outputs. One conflict is reported, with node 0 in its evidence, and its arbitration
ends. Node 0 is then neither suspect nor doubted, so its other results are not reviewed.

The conflict's key is none of the resolved keys that node 0 corrupted, so it is probably a computation hash. The branch that ends the arbitration was not traced, and no fix was tried.
There are two candidates in `crates/node/src/coordinator`: `may_be_culprit` excuses an outcome without a witness unless its key is resolved, and `Verdict::OtherFault` ends an arbitration without a doubt.

`corrupting_node_with_a_full_disk_may_violate_only_doubt` in `crates/simulation/tests/seeds.rs` runs the seed as an expected failure.
