# A file that changed during its upload was accepted

## Found by

The independent test of the clients.

## Symptom

`put` exited with 0 after an append, or a change to bytes that it had already sent.

## Cause

The size and modification time were compared only around hashing, and the node's hash check sees neither change.

## Fix

A file source keeps its size and modification time. They are compared after each read, and after the reply of the node.

## Test

`an_append_or_a_change_to_sent_bytes_fails_the_upload` in `crates/hashfold/tests/objects.rs`.

## Cost

One `stat` for each read and one for each sent file. A file that is only touched during its upload is refused too.
