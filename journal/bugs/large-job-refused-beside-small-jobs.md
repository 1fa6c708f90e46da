# A large job was refused while another tenant had a small job on each node

## Found by

The developers' review of the tenants' isolation (KB26).

## Symptom

A job of 280,000 steps got status 429 from every node for as long as each coordinated another tenant's job of one step.

## Cause

A job that needed the other tenants' reserved shares was admitted only on an empty node.

## Fix

A tenant's only job on a node is admitted if it fits beside the others' jobs, or if none of them exceeds its share. The bound on
memory is the same, since those shares could already be taken after a large job had started. Two jobs above their shares that do
not fit together still take turns.

## Test

`small_requests_of_other_tenants_do_not_block_a_large_one` in `crates/model/src/shares.rs`. The original script passes too.

## Cost

None.
