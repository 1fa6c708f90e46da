# A series of 256 GeoTIFF files ignored a changed sidecar file

## Found by

The independent test of analyses.

## Symptom

A new `.aux.xml` with `nodata` had no effect, so the minimum stayed -9999.

## Cause

A single GeoTIFF file is not cached, but a segment of them was, by the versions of the images alone.

## Fix

A GeoTIFF file makes `open_series` give up, so neither segments nor recipes are cached for it.

## Cost

A long series of GeoTIFF files is opened in full each time. Each new file of another series costs one more read of four bytes.

## Test

`test_series_of_geotiff_files_follows_a_new_sidecar`.
