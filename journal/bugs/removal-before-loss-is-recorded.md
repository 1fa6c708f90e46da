# A removal took a retained job's objects while a loss was being repaired

## Found by

Simulation seed 44001532 on bb58cb4.

## Symptom

Three of nine disks were emptied, and a fourth was rolled back. `wait` returned a finished job's outputs, and a second later the sweep
removed six objects that retained jobs needed. In the same situation, a deletion removed the input of a returned result.

## Cause

A record that is written again after its loss, or that survives only on an old disk, lacks the pins of earlier roots. A removal
therefore reads every root for such a record. But it asked only the disk ledger, which lists a loss when its repair ends.

## Fix

A removal also distrusts a record whose holders are all lost but not repaired yet, and every record while it cannot determine the losses.

## Test

`a_job_keeps_an_input_whose_lost_record_the_ledger_does_not_list_yet` in `crates/node/tests/cluster/maintenance.rs`.

## Cost

Such a removal reads every root of its tenant, and keeps a restored object as an upload, as it does after the repair.
