# References read a file that had changed since the opening

**Found by** the independent test of the clients.

**Symptom.** After a file's header had grown, its bytes were read as data.

**Cause.** The version of each file but the first was recorded only when a job was planned.

**Fix.** Opening records all versions. A file that is absent then fails only the reads that need it.

**Cost.** Opening looks up every referenced file, in 64 threads or by listing a bucket's directory.

**Test.** `test_referenced_file_that_changes_after_opening_is_an_error`.
