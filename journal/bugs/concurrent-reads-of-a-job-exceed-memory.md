# Concurrent reads of a job took a node to twice `--memory`

## Found by

The independent test of limits.

## Symptom

24 requests for the report, summary, sources or receipt of a job with 200,000 outputs took a node of 1 GiB to 1,315 to 2,255 MiB.

## Cause

Each request loaded its own copy of the graph or report, without a reservation.

## Fix

The two functions that load them reserve an estimate for the task's request. They never fail for lack of memory, since several callers take any error for a lost
object. The gateway drops a request that has waited for 10 s, and answers 429. A submission waits without a timeout, since its job exists. The peaks are now 341 to 521 MiB.

One read may exceed the limit, so that a report of any size is readable. With transfers, reads, long logs and large literals through one node at once, that took it to
1,024 MiB. While graphs run, such a read therefore also needs room in the process's measured memory, and the peak is 945 MiB.

## Cost

A node of 1 GiB serves one or two such requests at a time. Requests for one job do not share a copy.

## Test

`crates/node/tests/cluster/limits/requests.rs`.
