# A result from a GeoTIFF with `valid_range` read back as NaN

**Found by** the independent test of the clients.

**Symptom.** The written result kept the range of the packed values, which masked all of its own.

**Cause.** Only the readers of NetCDF and Zarr removed those attributes.

**Fix.** The GeoTIFF reader removes them too. Like rioxarray, it does not apply them, since a tag's text does not say whether it is packed.

**Cost.** None.

**Test.** `test_valid_range_of_a_geotiff_masks_no_derived_result`.
