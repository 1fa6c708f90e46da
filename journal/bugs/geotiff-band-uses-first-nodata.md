# Every band of a GeoTIFF was masked by the first band's `nodata`

**Found by** the independent test of the clients.

**Symptom.** With a sidecar that gives each band its own, markers read as data, and valid values as NaN. `mask_and_scale={"band_data": False}` was
ignored.

**Cause.** The reader used `nodata` instead of `nodatavals`.

**Fix.** Each band is masked by its own.

**Cost.** An image that omits tiles is refused if its bands differ in `nodata`.

**Test.** `test_each_band_of_a_geotiff_has_its_own_nodata`.
