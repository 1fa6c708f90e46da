# The crashed template of a new output was read as data

**Found by** the independent test of the clients.

**Symptom.** After a power loss, `open_dataset` read the unwritten values of a new file, store or variable as missing values or zeros.

**Cause.** Only a template that replaced or extended values had a record.

**Fix.** Every template but a region's has one. If it has replaced no values, a normal exit removes the record.

**Cost.** Each call syncs the record, and reads the Dask variables of a NetCDF-3 template once. On a loaded machine, 600 pending files in one directory took 65 s instead of 56 s.

**Test.** `test_new_output_of_a_crashed_program_is_refused_until_it_is_filled` and `test_new_output_has_no_record_after_a_normal_exit`.
