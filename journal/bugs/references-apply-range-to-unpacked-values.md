# References applied an integer valid range to unpacked values

**Found by** the independent test of the clients.

**Symptom.** Through references to NetCDF-3, `valid_min=10` with `scale_factor=0.01` made all valid values missing.

**Cause.** kerchunk writes attributes as text, which the reader parsed as floats. A floating-point range is in the unpacked unit.

**Fix.** The range is that of the original file. Without one, text of integers gives integers.

**Cost.** One header is read for each file that starts such an array.

**Test.** `test_references_to_netcdf_3_keep_the_type_of_a_valid_range`.
