# A GeoTIFF's missing values differed from GDAL's

**Found by** the independent tests of `32dbf172`, and by reading GDAL's mask flags.

**Symptom.** The omitted tiles of an integer image with the `nodata` 6.7 read as missing, where GDAL reads 7. A `.msk` file with a mask for each band was ignored.

**Cause.** GDAL rounds `nodata` for an omitted tile, and truncates it for the mask. A mask for each band has no flag, which the reader took for no mask.

**Fix.** The reader asks GDAL for one value of an omitted tile. It decodes each kind of mask that GDAL reports, and refuses any other.

**Tests.** `test_sparse_integers_with_a_fractional_nodata` and `test_each_band_has_its_own_mask` in `python/tests/test_geotiff.py`.

**Cost.** None.
