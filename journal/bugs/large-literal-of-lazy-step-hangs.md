# A job hung if a lazy step read a literal of over 1 MiB

## Found by

The independent test of the core.

## Symptom

The job stayed `running` without any fault, unless the node that awaited or tail-called the lazy step already had the literal.

## Cause

A thunk names an object by its hash alone, and a literal has no object record that gives its size. The download then assumed a small
object, and ignored a source that answered with the chunk hashes of a large blob. Any other large blob that existed only in caches
was reported missing in the same way, also to a reader that knew its size and joined that download.

## Fix

A download by hash derives the blob's size from its chunk hashes and its last chunk, verifies both, and continues as the download of a
large blob. No message changed.

## Test

`awaited_and_tail_called_steps_read_a_large_literal` in `crates/node/tests/cluster/dynamic_graphs.rs`, and
`concurrent_readers_identify_a_cached_blob_of_any_size` in `crates/replication/src/tests/transfers.rs`.

## Cost

The awaiting node downloads the whole blob even if another node executes the step, and receives its last chunk twice.
