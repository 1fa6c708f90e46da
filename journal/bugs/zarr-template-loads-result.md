# `to_zarr(compute=False)` loaded the whole result

## Found by

The independent test of the clients and connectors.

## Symptom

The client's memory grew by twice the size of the result.

## Cause

`compute=False` turned streaming off.

## Fix

It is streamed like any other write.

## Test

`python/tests/test_output.py`: `test_template_is_not_loaded`.

## Cost

None.
