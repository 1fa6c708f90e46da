# Each run of a template's workflow left another backup

**Found by** the independent test of the clients' fixes. It was a regression of [the backups](template-backup-is-deleted.md).

**Symptom.** If other programs filled the templates, each run left a full copy of the output. One unfilled template also kept the backups of all other groups of its store.

**Cause.** A template's write removed no backup, and any unfilled template counted as the successor of all others.

**Fix.** A template's write first removes the obsolete backups. A backup is needed while its template is unfilled, or while a needed backup holds one of its arrays.

**Cost.** Such a write lists the output's directory once more.

**Test.** `test_next_template_removes_the_backup_of_a_filled_one` and the two after it in `python/tests/test_dask_output.py`.
