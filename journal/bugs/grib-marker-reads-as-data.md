# Two kinds of GRIB2 fields differed from cfgrib

**Found by** comparing files that the seeded tests do not generate with cfgrib.

**Symptom.** The greatest `float32`, stored in an IEEE or a constant field, read as 3.4e38, where cfgrib has NaN. CCSDS fields with signed samples or padded intervals had other values than in cfgrib.

**Cause.** cfgrib uses that number as its marker for missing values. ecCodes cannot decode its own messages with those CCSDS flags, so they have no reference values.

**Fix.** The reader masks the marker, and refuses the flags. The kernels are unchanged.

**Tests.** `test_greatest_float32_is_missing` and `test_signed_or_padded_ccsds_samples_are_refused` in `python/tests/test_grib.py`.
