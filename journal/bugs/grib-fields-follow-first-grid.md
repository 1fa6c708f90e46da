# Every GRIB2 field had the grid and the row order of the first

**Found by** the design review of `ca8a570d`, and by reading cfgrib.

**Symptom.** Every other row of a later message was reversed. A later message that scanned northwards, or had another area, got the first one's coordinates. So did a transposed field.

**Cause.** The reader took `alternativeRowScanning` from the first message. cfgrib takes the coordinates from it, and ignores `jPointsAreConsecutive`.

**Fix.** The reversal is a codec, which each chunk applies or skips. Messages whose grid sections differ must have equal points. A latitude-longitude grid with consecutive columns is refused.

**Tests.** `test_each_message_has_its_own_row_scanning` and `test_message_with_another_grid_is_refused` in `python/tests/test_grib.py`.

**Cost.** The last two kinds of file are refused, although cfgrib opens them.
