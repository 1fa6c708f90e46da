# A write removed the staging directory of another process's write

**Found by** the independent test of the operator's tools.

**Symptom.** About 1 in 2,000 concurrent `hashfold get` commands to different names in one directory failed with "No such file or directory".

**Cause.** A writer had created its directory, but not yet its lock file. Another process created, locked and unlinked that file, took the directory for abandoned,
and removed it after the writer had locked a new file.

**Fix.** An empty directory is removed in one system call, without a lock file. Its writer notices that, and creates another.

**Cost.** One system call for each staging directory of another writer.

**Test.** `a_directory_whose_writer_has_yet_to_create_its_lock_is_never_locked_by_another` in `crates/client/src/commit/locks.rs`.
Without the removal, it failed: the second process locked the directory.
