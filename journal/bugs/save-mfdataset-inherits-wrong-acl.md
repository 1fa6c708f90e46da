# A file in a private directory got the ACL of a shared one

## Found by

The independent test of the clients.

## Symptom

`save_mfdataset` to two directories gave the second file the first directory's default ACL, so everyone could read it.

## Cause

Directories with one device, group and mode shared a staging directory. By reading, a journal's hard links also bypassed the mode of each target's own
directory.

## Fix

The directories must also have the same extended attributes. A journal loses the mode bits of the users who may be unable to enter a target's
directory.

## Cost

During a commit to directories with different rights, or after a killed one, only users who may enter all of them can read the changed files.

## Test

`test_each_new_file_inherits_the_acl_of_its_own_directory` in `python/tests/test_local_commits.py`, and
`a_journal_admits_no_user_whom_the_directory_of_a_target_excludes` in `crates/client/src/commit/tests.rs`.
