# References lost their author's marker, and consulted only their first file

**Found by** the independent test of the newest client fixes.

**Symptom.** A `fill_value` of 0 that the author had set for a NetCDF-4 variable was ignored. In merged references, an inlined variable of a later file was refused, or had its zeros masked.
Another HDF5 fill value than 0 was masked, unlike in the file. Inlined bytes of NetCDF-4 were refused.

**Cause.** The reader removed every marker 0 that the file lacked, and searched only the first file for an inlined variable. It took any `int8` array for one of NetCDF-3.

**Fix.** It removes only a marker that kerchunk would have taken from HDF5's fill value, and searches the first file of each array. A filter or a numeric attribute rules out NetCDF-3.
The inlined variables that it still refuses are ambiguous: the tests build a NetCDF-3 file with equal references and other missing values.

**Cost.** An inlined variable may read one header for each array. A nonzero fill value is checked only if the array's dimensions have no names.

**Test.** `test_references_keep_the_marker_0_of_their_author`, the two `test_merged_references_*` and `test_inlined_bytes_are_refused_only_if_they_may_be_netcdf_3`.
