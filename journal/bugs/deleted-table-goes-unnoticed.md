# A table whose only file is deleted opens as a new one

**Found by** the independent test of the core, on `52d16f94`.

**Symptom.** One node restarted without the log of its record tables while two others were down. About 30 of 1,000 uploads read as `not_found`, and 17 paid
steps were charged again. After five sweeps, with all nodes up, 7 uploads were lost.

**Cause.** A missing log was detected only beside a run, and a table has no run before its first flush. The node kept its incarnation, so its empty answers
counted as proofs of absence.

**Fix.** Opening a table creates the empty file `created.NAME.table`. A table that has that marker but no log has lost data, and is repaired like a
truncated one. `remove_files` removes the marker first. The tables of earlier releases get it at their first start.

**Cost.** One file for each table, and one sync when it is created. A deletion of both the log and the marker, before the first flush, is still not detected.

**Test.** `a_table_whose_files_are_all_deleted_reports_data_loss`.
