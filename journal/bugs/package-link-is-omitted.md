# `use_packages` omitted a linked directory

**Found by** the independent test of the clients.

**Symptom.** A function that sums the files of a linked data directory found none.

**Cause.** `Path.rglob` follows no link to a directory.

**Fix.** The listing follows links, and refuses a cycle.

**Cost.** None.

**Test.** `test_own_package_has_the_files_of_a_linked_directory`.
