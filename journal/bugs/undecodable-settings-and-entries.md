# Undecodable settings aborted a node, and an undecodable entry was retried indefinitely

## Found by

A reading of the code. The versions of the protocol and the log keep today's releases from writing either for one another.

## Symptom

Every node that read a job's settings of an unknown version panicked. A node with an undecodable log entry logged a warning four times a second, and served nothing.

## Cause

`JobSettings::from_spec` had no way to fail. The applier took a decoding error for an error of the disk.

## Fix

Such a job waits, says so in `waiting_for`, and can be cancelled. Retention keeps its data. An undecodable entry can be neither applied nor skipped,
so the node exits with a message that names it.

## Cost

None.

## Test

`job_with_settings_of_an_unknown_version_waits_until_it_is_cancelled` in `crates/node/tests/cluster/limits/full_disks.rs`, and the unit test in `crates/control/src/applier.rs`.
