# An append made a crashed program's NetCDF template look filled

**Found by** the independent test of earlier leads.

**Symptom.** After `mode="a"` had added a variable, `open_dataset` read the template's fill values. An append with `compute=False` also deleted the backup of the earlier output.

**Cause.** The record identified the template by the file's size and time, which any change alters.

**Fix.** The record also has a hash of each Dask variable's allocated chunks. If the file has changed, those decide, whichever program changed it. This package's own
write of such a variable counts even if its bytes stay equal.

**Cost.** The call reads the Dask variables of a NetCDF-3 template, or those that `mode="a"` replaces, once. Another program's write of equal bytes leaves the file refused.
A CDF-5 template, which the package cannot read, is still known only by its size and time.

**Test.** `test_netcdf_template_of_a_crashed_program_is_refused_after_a_new_variable` and `test_netcdf_template_of_a_crashed_program_opens_after_each_remedy`.
