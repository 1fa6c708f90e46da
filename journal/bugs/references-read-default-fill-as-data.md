# Through references, NetCDF-3's fill value was data

**Found by** the independent test of the clients.

**Symptom.** A variable with `missing_value` and an unwritten element had a mean of 3.3e36.

**Cause.** kerchunk makes `missing_value` the array's only fill value.

**Fix.** The reader takes `_FillValue`, or its absence, from the original file. Included values name no file, so for those only the default of floats
is added.

**Cost.** One header is read for each original file that starts an array.

**Test.** `test_references_to_netcdf_3_keep_all_missing_values`.
