# A fragment that is lost with its record is never rebuilt

**Found by** the independent test of the core, on `52d16f94`.

**Symptom.** Two of nine nodes in turn lost their fragments and `fragment_records.log`. `ok-to-stop` succeeded after each, although neither rebuilt anything.
The loss of four other disks then destroyed 22 of 300 protected uploads.

**Cause.** The scrub restored a fragment from its record, or a record from its fragment. The survey of all nodes ran only when a voter's disk changed.

**Fix.** While the table of records reports a loss, the scrub surveys every pack and refills those that have too few fragments. It then clears the loss,
which persists across restarts and blocks `ok-to-stop` until then.

**Cost.** The damaged node lists every fragment of the cluster once, and decodes the packs that need it. It does so even if it lost only records.

**Test.** `fragments_that_are_lost_with_their_records_are_rebuilt`.
