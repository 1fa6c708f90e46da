# A damaged Parquet footer aborts the client

**Found by** flipping single bits in Parquet files. No data is lost, and no wrong value is returned.

pyarrow's `RowGroupMetaData.column` and `ColumnChunkMetaData.compression` do not catch C++ exceptions, so `open_dataset` ends with SIGABRT. The known triggers are level histograms that contradict the schema, and a negative codec number. `pyarrow.parquet.read_table` raises `OSError` for the first.

| option | verdict |
| --- | --- |
| Let pyarrow read each row group first | Opening would download the data. |
| Parse the footer in a child process | Opening would start a process for each file. |
| Parse the footer with the crate `parquet` in the native module | It would end the kind, and has not been tried. |

The expected failure is `test_schema_that_contradicts_the_level_histograms_is_refused`.
