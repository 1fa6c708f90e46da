# Some GRIB2 fields in PNG, CCSDS or JPEG 2000 packing had wrong values

**Found by** the independent test of the clients.

**Symptom.** PNG packing with 12 bits, or any count that is no multiple of 8, gave wrong values. So did CCSDS packing without `AEC_DATA_MSB`, and lossy JPEG 2000 at the limits of its range.

**Cause.** The `grib` crate splits an image by the bit count of section 5, not by the image's depth and rows. It reads CCSDS samples as big-endian whatever layout it has asked for, and clamps no JPEG 2000 sample.

**Fix.** The kernels decode the PNG image and pass it on as simple packing, set the two flags of the CCSDS layout, and clamp the JPEG 2000 values.

**Cost.** The kernels have a new hash, as they already had in this release. Only the extended module's code changes.

**Test.** `test_grib_png_packing_has_the_depth_of_its_image` and `test_grib_compression_options_agree_with_cfgrib`.
