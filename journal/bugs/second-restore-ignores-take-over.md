# A restore into the directories of an earlier one ignored its URL and `--take-over`

## Found by

The independent test of the operator's tools.

## Symptom

The command reported success without reading the bucket. The cluster lacked everything since the test restore, and had no backup.

## Cause

A node accepted any cluster that had been founded from a backup, since an interrupted restore is repeated.

## Fix

The log has the URL and the mode of the founding, and a node with other options exits. `cluster up --restore-from` also refuses a stopped cluster whose restore it has seen end.

## Cost

Checkpoint 6 has two further fields.

## Test

`a_restore_refuses_the_directories_of_an_earlier_one` in `crates/hashfold/tests/membership/backups.rs`.
