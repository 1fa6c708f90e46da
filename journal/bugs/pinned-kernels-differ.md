# The pinned first kernels did not reproduce two results

## Found by

The independent test of the clients and connectors.

## Symptom

`np.square` of booleans and `fit_trend` along a NaN label had later releases' values.

## Cause

Those two corrections did not depend on the pinned hash.

## Fix

They do.

## Test

`test_first_kernels_keep_their_squares_and_missing_labels` in `python/tests/test_pinned_kernels.py`.

## Cost

None.
