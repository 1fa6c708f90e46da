# Pinned kernels opened a stored dataset in another order

## Found by

The independent test of the Python package's fixes.

## Symptom

The same hash, script and pin gave other bytes than in the pinned release.

## Cause

The new order, the skipping of hidden names and the following of links ignored the pin.

## Fix

All three apply only with the current kernels.

## Test

`python/tests/test_versions.py`: `test_pinned_kernels_keep_the_matches_of_their_release`.

## Cost

None.
