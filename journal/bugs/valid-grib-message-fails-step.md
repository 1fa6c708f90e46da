# GRIB2 fields of integers, or with a reused bitmap, failed their step

**Found by** the independent test of the clients.

**Symptom.** A field whose original values were integers (code table 5.1), or with the bitmap indicator 254, opened and then failed with `NotSupported`.

**Cause.** The crate `grib` refuses both.

**Fix.** The kernel passes the sections to the decoder itself. It clears the type, which does not affect the unpacking, and substitutes the message's last bitmap.

**Tests.** `test_grib_field_of_integers_agrees_with_cfgrib` and `test_grib_field_reuses_the_last_bitmap_of_its_message`.

**Cost.** The kernels have a new hash, since it covers the extended module. Stored graphs name their own module, so they replay as before.

The committed kernels had been built without LTO and in 16 code generation units, which `procedures/build.sh` did not say. With those settings the script
reproduced the earlier `arrays.wasm` byte for byte, so it now has them.
