# A GeoTIFF band's `_Unsigned` was ignored

**Found by** the independent test of the clients.

**Symptom.** An `int16` band with that tag read as -2, where rioxarray reads 65534.

**Cause.** Only the image's tags were checked, but rioxarray also reads the first band's.

**Fix.** `decode_image` applies the tag from either, so an image with the tag is no longer refused.

**Cost.** None. Files without the tag have the same expression.

**Test.** `test_geotiff_follows_its_unsigned_tag`.
