# A job returned a directory whose file was not stored

## Found by

The independent test of storage and retention.

## Symptom

A job stored a directory and stopped at its budget. A release removed the directory's file. The next job returned the directory,
and `get` failed.

## Cause

The next job inherited from its base that the output was durable. Before publishing, it checked the tombstone of the tree alone,
and only the removals after its own start.

## Fix

Each attempt to publish checks the tombstones of everything that its results reach, whoever stored them, and stores the outputs
again if one is removed.

## Test

`a_directory_that_the_base_stored_but_did_not_return_has_its_entry` in `crates/node/tests/cluster/publication.rs`.

## Cost

Once a tenant has removed anything, the coordinator reads the trees of a job's results before it publishes them.
