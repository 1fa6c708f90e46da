# Combining files with different time resolutions wrapped dates

**Found by** the independent test of the clients.

**Symptom.** 9999-12-31 in microseconds became a date in 1816 beside a file in nanoseconds.

**Cause.** NumPy casts to the finest resolution without a check.

**Fix.** `check_time_resolutions` refuses a value that the cast would change.

**Cost.** None.

**Test.** `test_time_beyond_the_range_of_another_files_resolution_is_refused`.
