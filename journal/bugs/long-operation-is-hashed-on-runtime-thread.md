# A few steps with one long operation were hashed on a runtime thread

## Found by

A reading of the code.

## Symptom

Up to 16 GiB were hashed while the thread's other tasks waited.

## Cause

`hash_description` judged the work by the number of steps alone.

## Fix

It also counts the bytes of the steps' operations and arguments.

## Cost

A graph of under 10,000 steps has its operations encoded once more.

## Test

The unit test in `crates/node/src/storage/attachments.rs`. It checks the decision, and measures no delay.
