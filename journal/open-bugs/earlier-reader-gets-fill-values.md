# A reader that opened a store in a bucket before its rewrite gets fill values

## Found by

The independent test of the clients.

## Symptom

`xarray.open_zarr` opens a store, `to_zarr(mode="w")` replaces it, and the reader then loads only fill values.

## Cause

The new arrays have the other chunk key separator, and the earlier chunks are deleted.

## Status

No fix has been tried. With equal keys, a killed write would destroy the earlier store. Placeholders under the earlier keys would give the
reader an error, and double the number of objects.

## Test

`tests/known_bugs/clients/earlier-reader-gets-fill-values.py`.
