# A killed append to a bucket leaves a changed static variable partly new

## Symptom

A variable without the appended dimension has earlier and new chunks, until the append is repeated.

## Cause

`write_zarr_variables` leaves it out of `overwritten_paths`, so it gets no placeholders.

## Status

No fix has been tried. An unchanged variable must stay readable, so only a changed one may get placeholders. That needs a comparison of
decoded values, because the nodes and the client need not compress equal chunks to equal bytes.

## Test

`tests/known_bugs/clients/killed-append-mixes-static-variable.py`.
