# A download succeeded and left every earlier file

## Found by

The design review of `84dff27`.

## Symptom

`get -o DIR` exited with 0 and left the earlier 900 files, after another user had added a directory during the commit.

## Cause

`Commit::publish` read seven error numbers from any stage as "nothing has changed". The move of the added directory failed after the exchange, and the
next method published the staged path, which then held the earlier tree.

## Fix

A method returns `MethodError::Refused` only before its first change or after a complete undo. If an added entry cannot be moved, the exchange or the
link switch is undone, and the next plan sees that entry.

## Cost

None.

## Test

`an_added_entry_that_cannot_be_moved_stays_with_one_whole_version` in `crates/client/src/commit/tests/other_programs.rs`.
