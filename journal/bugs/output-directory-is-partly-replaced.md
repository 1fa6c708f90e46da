# A failed `run -o` left a mix of old and new outputs

## Found by

The independent test of the clients.

## Symptom

With a subdirectory on another file system, some outputs were replaced before the command failed.

## Cause

The staged files were renamed one at a time, with no copy across file systems and no rollback.

## Fix

Files for another file system are first copied to a staging directory there. Each replaced file keeps a hard link until the
last rename, and an error restores them all. SIGINT, SIGTERM and SIGHUP are deferred during the renames. SIGKILL or a power
loss can still interrupt them.

## Test

`outputs_are_written_across_file_systems` in `crates/hashfold/tests/objects/destinations.rs`, and the unit tests in
`crates/client/src/commit`.

## Cost

A link and two `stat` calls for each replaced file. A bind mount within one file system gives an error and changes nothing.
