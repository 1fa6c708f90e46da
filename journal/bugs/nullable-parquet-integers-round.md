# Large integers in a Parquet column with nulls were rounded

**Found by** the independent test of the clients, as a lead.

**Symptom.** 2^53 + 1 beside a null read as 2^53. Without the null, and in NetCDF with a fill value, the step failed as documented.

**Cause.** The decoder converts to `f64`, and only the conversion back to an integer type checked the range. pyarrow rounds likewise in a column that the client loads.

**Fix.** The decoder checks every 64-bit integer column, and `load_column` checks those that it converts to floats.

**Test.** `test_large_parquet_integer_beside_a_null_is_not_rounded`.

**Cost.** One more pass over such a column, and the [new hash of the kernels](valid-grib-message-fails-step.md).
