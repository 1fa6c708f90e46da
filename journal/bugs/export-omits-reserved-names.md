# `get -o s3://` omitted files with reserved names

**Found by** the independent test of the clients, as a lead.

**Symptom.** An export succeeded without the tree's files in a directory `.hashfold-export`. It wrote a file `.hashfold-pending-*`, which `put` of the prefix then omitted.

**Cause.** Every file in such a directory was taken for the claim of a copied export, and nothing checked the other name.

**Fix.** Only `claim` and a marker with a digest's name are omitted. Any other reserved name is refused before the first write.

**Test.** `a_reserved_name_is_refused_unless_it_is_a_copied_claim`.

**Cost.** Such a tree must be renamed before it is exported.
