# A stored GeoTIFF lost its coordinates, `nodata` and scale

## Found by

The independent test of the clients' new formats and operations.

## Symptom

The mean was 2800 instead of 280, and the coordinates were pixel positions.

## Cause

GDAL reads `.tfw`, `.aux.xml` and similar files beside a local image. `store_dataset` omitted them, and only the image was copied from a
tree or bucket.

## Fix

`store_dataset` stores them under hidden names, and they are copied with the image from any file system.

## Cost

Opening a remote GeoTIFF lists its directory, which needs that permission, or takes up to 15 requests on another file system than a bucket.

## Test

`test_stored_geotiff_keeps_the_metadata_of_its_sidecars` in `python/tests/test_archives.py`.
