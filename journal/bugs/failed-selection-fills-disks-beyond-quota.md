# Failed selections filled the disks outside every quota

## Found by

The independent test of the service and its tenants.

## Symptom

Six released jobs, each with a failing selection of an 8 MB path, left 975 MiB on the disks of a tenant with a quota of 20
MB.

## Cause

The diagnostic quoted the whole path, and step records are never removed.

## Fix

The diagnostic quotes at most 256 bytes of the path.

## Test

`long_path_of_a_failed_selection_is_abbreviated_in_the_report_record_and_lookup` in
`crates/node/tests/cluster/limits/sizes.rs`.

## Cost

None. Records that an earlier release wrote keep their length.
