# A sampled check restored a deleted input forever

**Symptom.** Simulation seed 606 failed with "checks never end". A failed job's sample began a restoration every 108 ms.

**Cause.** The tenant had deleted an input that no returned step needed. The job's pack listed it, so it counted as lost, but each restoration omitted it
because of its tombstone. A check gives up a deleted input only while no restoration runs, and one that also reads a tree was still running at every attempt.

**Fix.** Removed objects start no restoration.

**Test.** `resumed_sample_ends_although_a_pack_lists_its_deleted_input`.
