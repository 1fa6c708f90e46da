# An upload failed without any fault when another node recorded a stripe of its blob

## Found by

The simulation, in seed 91002860 with `--stripes` on 84dff27.

## Symptom

An upload was `unavailable`. Its retry succeeded.

## Cause

The upload recorded its stripe, and another node then recorded a different one. The holders of the first began to drop their shards, and
refused to confirm them. The upload tried to complete its own stripe four times, and gave up.

## Fix

If the completion fails and the record has a later stripe, the writer confirms that one. The seed then passes on 84dff27.

## Cost

A failed completion reads the record once more.

## Test

`a_writer_whose_stripe_is_overridden_and_no_longer_confirmed_accepts_the_later_one` in `crates/replication/src/tests/stripes/repair.rs`.
