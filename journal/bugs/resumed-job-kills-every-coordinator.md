# A resumed job took 3.5 times its memory

## Found by

The independent test of limits.

## Symptom

A job of 606,002 steps that resumed from its records took each coordinator of 1 GiB to 2,328 MiB.

## Cause

Every finished step was an unpaid memo hit. The coordinator read all their costs in one call, and wrote all their claims at once.

## Fix

The ledger hands out its reads in batches. `RecordMemory` bounds the records that all runs of a node read or write at once, and lookups have smaller
parts on a small node. The coordinator now peaks at 722 MiB.

The log also gave jobs to nodes that would have refused them. Such a node now moves the job to the largest one that is up, and attempts it only if it is the largest itself.

## Cost

On a node of 1 GiB, about 22,000 records are in transit at once. A batch of under 256 records never waits.

## Test

The unit test of `crates/node/src/coordinator/record_memory.rs`, and `job_that_exceeds_the_memory_of_its_successor_moves_to_a_larger_node`.
No test in CI measures the memory of a resumed job.
