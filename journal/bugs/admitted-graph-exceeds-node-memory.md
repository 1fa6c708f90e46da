# A node admits graphs that exceed its memory

## Found by

The independent test of the service's limits (KB27), and reading the code for takeovers, awaits, estimates and handovers.

## Symptom

A node of 1 GiB was killed by a chain of 700,000 selections, also with five nodes, and by a tree of 500,000 applications alone.

## Cause

The estimate covered only the coordinator's state. The coordinator is also a worker, and a plan puts a whole chain on it. Each
graph was compared with the limit alone, whatever other graphs and running steps held. `estimate` kept every step's record, and a
handover had up to 8,192 steps of any size.

## Fix

A coordinator that lacks the memory to execute its graph leaves the steps to the other workers if there are two. Otherwise
`check_queue_memory` refuses the job by the steps that its plan gives the coordinator, so memo hits cost nothing.

Requests, takeovers and awaits reserve their estimates in `services/graph_memory.rs`, and running steps get what those leave. An
await waits only for its tenant's awaits of the same or a greater depth, since any other may be its ancestor. `estimate` reads
4,096 records at a time, and a handover ends at 16 MiB.

Raising the estimate for every step would have refused 620,000 steps on five nodes of 1 GiB, which peak at 761 MiB. Bounding a
worker's queue needs flow control, and an order of assignments that cannot deadlock, so a worker's queues for several other
coordinators are still not counted.

## Test

`limits::memory` and `limits::sizes::large_awaits_that_exceed_the_memory_together_are_evaluated_in_turn` in the node's cluster
tests, and `a_handover_ends_at_its_size_limit` in the scheduler. A tree of 2 million steps finishes on one node of 4 GiB.

## Cost

A lone node refuses some graphs that came within about a fifth of its memory. A large request can get status 429, and a large job
that moves can wait for another.
