# Concurrent region writes dropped each other's manifest entries

## Found by

The independent test of the clients.

## Symptom

A lost chunk later read as the fill value.

## Cause

Each writer read, extended and rewrote `hashfold.json`.

## Fix

Each region that `hashfold.json` does not cover gets a manifest of its own.

## Test

`python/tests/test_output.py`: `test_concurrent_regions_keep_their_chunks_and_manifests`.

## Cost

One more object for each region. Opening reads them only if a chunk is absent.
