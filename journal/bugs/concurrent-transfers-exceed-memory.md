# Concurrent transfers took nodes to three times `--memory`

## Found by

The independent test of limits.

## Symptom

200 uploads of 12 MiB took a node of 1 GiB to 3,005 MiB, and 200 downloads took a holder to 1,937 MiB.

## Cause

Only buffered bodies had a budget, and it was 1 GiB on any node. A stream kept up to 16 chunks, and nothing limited the streams.

## Fix

The budget is half of the memory for connections. An upload reserves 3 MiB, or 16 MiB for a stripe, and all uploads share 64 further chunks. A download reserves
5 MiB until its last frame is written, and an ingest its ranges. They wait for it, and get status 429 after 10 s. One buffered body at a time may exceed the budget, so
the limits on single bodies still hold. The peaks are now 304 and 121 MiB.

## Cost

A node of 1 GiB serves about 40 uploads or 25 downloads at once, and one of 4 GiB about 110 or 68.

## Test

`crates/node/tests/cluster/limits/requests.rs`.
