# One `put` over a slow link failed on an idle cluster

## Found by

The independent test of the cluster's fixes. No release had the bug.

## Symptom

A `put` of 16 files of 20 MB at 2.5 MB/s exited with 4 on nodes with 1 GiB.

## Cause

Since transfers reserve memory, a node admitted only some of the client's 16 streams. The others got status 429 until their retry timeout, although the admitted ones progressed.

## Fix

A refused transfer's timeout starts again if another transfer of the client has succeeded since, or has run for longer than a refusal takes.

## Cost

None. A client whose streams are all refused because of another client's still fails after its timeout.

## Test

`refused_transfer_waits_only_while_another_one_runs` in `crates/client/src/connection/retries.rs`.
