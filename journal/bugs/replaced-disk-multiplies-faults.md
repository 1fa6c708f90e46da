# A node that rarely erred escaped suspicion after a disk replacement

## Found by

The independent check of the fixes to faults and replays.

## Symptom

The node was only doubted and executed the reviews, whose errors faulted correct results and caused further reviews.

## Cause

Every member with a later incarnation had to repeat its error, since it might be another machine than the one in the
witness.

## Fix

The control state tells a new disk from a reused index. For a reused index, or a disk that an earlier release replaced,
it keeps the number of suspects from which on a witness is certainly of the current machine. So an error after the first
doubt makes that machine suspect too.

## Test

`crates/node/tests/cluster/unproven_culprits.rs`: `machine_with_a_new_disk_is_suspect_without_repeating_its_error`,
`unproven_error_doubts_its_executor_and_a_later_one_makes_it_suspect` and
`healthy_machine_that_reuses_the_index_of_a_faulty_one_is_not_suspect`.

## Cost

One more field in checkpoints of format 4. A machine that takes over an index without a removal inherits the blame for
its predecessor's errors. A faulty machine with a reused index still executes one review.
