# A new attribute or an append deleted the backup of an unfilled template

**Found by** the independent test of the clients' fixes.

**Symptom.** After a crash, either change made `open_dataset` return the template's fill values, and the earlier output was deleted.

**Cause.** Any changed file under a Dask variable counted as filling it.

**Fix.** The record has the inodes of the arrays' directories, and changed metadata in the same directories fills nothing. An append with this package to a crashed program's
unfilled template is refused. An append by another program still counts as filling it, and so does [a new variable of a NetCDF file](deferred-writes-over-existing-data.md).

**Cost.** A store whose Dask variables another program replaces by fill values alone stays refused if the file system reuses their inodes, until the backup is deleted.

**Test.** `test_template_of_a_crashed_program_stays_unfilled_after_another_change` in `python/tests/test_dask_output.py`.
