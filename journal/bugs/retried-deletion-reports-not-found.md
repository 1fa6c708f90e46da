# A repeated `delete` reported its own deletion as not found

## Found by

The independent test of the open leads of the Python client and the command line.

## Symptom

After one lost reply, `delete` exited with 2, as for a mistyped hash.

## Cause

The client returned the reply of the second attempt unchanged.

## Fix

`not_found` after a failed attempt is an error with exit status 4, which says that the object is absent and may have been
deleted by that attempt.

## Test

`a_deletion_whose_reply_is_lost_is_not_bad_input` in `crates/hashfold/tests/objects.rs`.

## Cost

An unknown hash also gives 4 if a node fails during its deletion.
