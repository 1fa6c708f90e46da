# A published Icechunk commit was reported as a conflict

## Found by

The independent test of the clients.

## Symptom

After one lost reply, `to_zarr` raised `ConcurrentWriteError`, and a script that repeated the write applied its correction twice.

## Cause

Icechunk repeats the conditional PUT, gets 412 from its own first attempt, and raises `ConflictError`.

## Fix

Each commit has a random `hashfold_write_id` in its metadata. After any error, the write succeeds if a later snapshot of the branch has that ID. A
user's own `session.commit` is Icechunk's code, and still raises.

## Cost

One read of the branch's history after a failed commit.

## Test

`test_commit_whose_reply_is_lost_succeeds_once` in `python/tests/test_icechunk.py`.
