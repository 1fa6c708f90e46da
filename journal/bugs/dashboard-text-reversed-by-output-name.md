# An output's name reversed the dashboard's words

## Found by

The independent test of the dashboard.

## Symptom

U+202E in the name of a failing output reversed the word "failed" after it.

## Cause

The name was joined into the page's own sentence.

## Fix

`createElement` shows the bidirectional overrides, embeddings and isolates of every string as escapes, and so does the command
line's text. An element that isolates the name would not suffice, because the name can close the isolate with U+2069.

## Test

`a_name_cannot_reverse_the_text_after_it` in `crates/hashfold/tests/dashboard.rs` and in `crates/hashfold/src/output.rs`.

## Cost

None.
