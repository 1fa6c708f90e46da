# The metadata cache stored one file's packing under another's version

## Found by

The independent test of the clients and connectors.

## Symptom

After a link moved during an opening and back, files were decoded with another release's `scale_factor`.

## Cause

A file was read by path after its listing, and the version was not checked again.

## Fix

`open_version` checks the opened descriptor, and the version after the read. The comparison of variables reads through it too. The
cache has a new file name, so no unverified entry is used.

## Test

`python/tests/test_versions.py`: `test_link_that_moves_during_opening_leaves_no_cache_entry`.

## Cost

The first run after the upgrade hashes each file again.
