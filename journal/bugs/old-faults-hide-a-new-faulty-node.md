# Four old faults kept a job from arbitrating a new one

## Found by

The independent test of jobs.

## Symptom

A second faulty node stayed trusted, and 19 of its 20 wrong results stayed `ok`.

## Cause

A run took its first four faults, and only then dropped those that a suspect explained.

## Fix

A run takes four [open arbitrations](../open-arbitrations.md), and the leader takes the others.

## Cost

[That design](../open-arbitrations.md#cost) has it.

## Test

`old_faults_of_a_job_do_not_hide_its_new_one` in `crates/node/tests/cluster/open_arbitrations.rs`.
