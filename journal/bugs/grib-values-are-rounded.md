# GRIB2 values were computed in `float32`

**Found by** the tests against reports from other readers, and by the generated files.

**Symptom.** The code 3 read as 3.0000002, so no cell equalled it. A field with a binary scale factor below -127 read as 0. In a JPEG 2000 field of 24 bits, up to 1% of the values had wrong last digits.

**Cause.** The crate `grib` scales in `f32`, and its JPEG 2000 decoder computes the wavelet transform in `f32`.

**Fix.** The kernel unpacks the integers itself, and scales them in `f64` as ecCodes does. [The design](../exact-readers.md) has the options.

**Tests.** `test_integer_codes_are_exact`, `test_small_values_are_not_zero`, `test_jpeg_samples_of_24_bits_are_exact` and the two generated tests in `python/tests/test_grib.py`.

**Cost.** The kernels have a new hash. Stored graphs name their own module, so they replay as before.
