# Parquet columns were dropped

**Found by** the design review of `ca8a570d`.

**Symptom.** Of two columns with one name, the second was absent. So was the column `year` of the files in directories such as `year=2020`.

**Cause.** The reader selected columns by name, and read single files.

**Fix.** A repeated name is refused. Directories become columns, whose types are inferred from all files as in pyarrow. `store_dataset` keeps those directories in its tree.

**Tests.** `test_repeated_column_name_is_refused` and `test_partitions_are_columns` in `python/tests/test_parquet.py`.

**Cost.** `store_dataset` gives a new hash to Parquet files whose common directory is a partition.
