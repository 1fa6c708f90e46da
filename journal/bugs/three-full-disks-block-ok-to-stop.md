# With three full disks, `ok-to-stop` alternated between yes and no

**Found by** the independent test of the operator's tools.

**Symptom.** Every object had three replicas, but `misplaced_object_count` often was positive. With 400 uploads, `ok-to-stop` refused for 200 s.

**Cause.** A substitute counted an earlier substitute's copy only if that node confirmed it. A node rejects a confirmation during its own handoff, and
`ok-to-stop` starts the handoffs of all nodes at once.

**Fix.** The count includes an earlier substitute that the record names, and that is live and has neither failed nor refused a call. It justifies no drop.

**Cost.** None.

**Test.** `the_copies_on_substitutes_whose_handoffs_overlap_are_not_misplaced` in `crates/replication/src/tests/intact_copies.rs`.
Without the fix, it failed: a node counted the object as misplaced.
