# `uses` of a directory omitted the outputs that read it through a selection

**Found by** the independent test of the core. `84dff27` has it too.

**Symptom.** `uses` printed nothing for a stored tree, or for a subdirectory on the selected path, although `delete` said that the job depends on it.

**Cause.** A resolved selection was dependent only if its entry was or contained the object.

**Fix.** It is also dependent if the object is a tree on its path, or on that of the selection that it selects from. `sources` still lists only the entry.

**Test.** `uses_lists_the_selections_through_a_directory` in `crates/hashfold/tests/auditing.rs`.
With the trees on the path ignored, it failed: the root had no uses.

**Cost.** `uses` follows each selection's path twice.
