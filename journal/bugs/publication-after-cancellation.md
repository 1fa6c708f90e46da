# A cancelled job published results whose bytes a release had removed

## Found by

The independent test of the leads in the core.

## Symptom

A paused coordinator resumed after its job was cancelled and an earlier job was released. Thousands of further lookups answered
`ok`, and their results were not found.

## Cause

`Control::propose` split a large `Publish` into parts, and proposed them without the preconditions of their batch.

## Fix

Each part carries the preconditions that precede the `Publish`: the removal epoch, and a guard that the job is unfinished. The
epoch alone is not enough, because a finished job is indexed by the publications that it has at that time.

## Test

`no_part_of_a_large_publish_is_applied_after_its_precondition_fails` in `crates/control/tests/cluster/commands.rs`, and
`no_part_of_a_large_publication_follows_the_end_of_its_job` in `crates/node/tests/cluster/publication.rs`.

## Cost

A removal that begins during a large publication makes the job repeat the parts that are not applied yet.
