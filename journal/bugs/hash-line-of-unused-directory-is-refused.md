# `run` refused a `hash` line whose bytes came from a `file` line that no step named

## Found by

The independent test of the fixes to retention.

## Symptom

A graph pinned a local file with a `hash` line beside its `file` line, as a saved array graph does. `run` exited with 2 and
"unknown hash".

## Cause

The fix of [release-misjudges-inputs](release-misjudges-inputs.md) uploaded no object of a `file` line without a consumer.

## Fix

The client also uploads the objects of such a line that a step names by hash, with the entries of those that are trees.

## Test

`a_file_line_provides_what_steps_name_only_by_hash` in `crates/hashfold/tests/jobs/next_night.rs`.

## Cost

None.
