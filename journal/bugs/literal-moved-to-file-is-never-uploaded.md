# A `text` line that became a `file` line was never uploaded

## Found by

The independent test of the clients.

## Symptom

The second night's `run` succeeded without storing the file. Once the first job was released, `verify` and `export` of the second
failed.

## Cause

The client defers the files whose hashes are in its base's object table, which includes literals. The coordinator located no
object of an inherited step.

## Fix

The coordinator skips only the blobs that the base has located as stored objects. It refuses the difference, and the client then
uploads the file and sends the whole graph.

## Test

`a_text_line_that_becomes_a_file_line_is_uploaded` in `crates/hashfold/tests/jobs/next_night.rs`, and
`a_literal_of_the_base_is_no_stored_object` in `crates/node/tests/cluster/job_inputs.rs`.

## Cost

A submission with a base builds a set of the base's inputs. The first one after a takeover of the base locates every input.
