# A Parquet row group with a damaged row count lost rows

**Found by** flipping single bits in Parquet files, and comparing with pyarrow.

**Symptom.** A row group whose footer entry had a smaller or a negative row count was shortened or omitted without an error. A chunk whose type differed from the schema's aborted the client, and a negative offset raised `OverflowError`.

**Cause.** The reader did not compare the footer's redundant fields.

**Fix.** `check_column_chunk` compares each chunk's value count and type with its row group and the schema.

**Tests.** `test_row_group_with_a_wrong_row_count_is_refused`, `test_column_chunk_of_another_type_is_refused` and `test_column_chunk_at_a_negative_offset_is_refused` in `python/tests/test_parquet.py`.
