# The next write deleted the output that a crashed program's template had replaced

**Found by** the independent test of earlier leads, as the rest of [an earlier bug](killed-deferred-write-leaves-template.md).

**Symptom.** After a power loss, or a crash of a program that had dropped the returned object, `open_dataset` read fill values. The earlier output was gone, at the latest
after the next write in that directory.

**Cause.** The copy was an ordinary staging directory. It was not synced, and it was removed with the object, or as abandoned.

**Fix.** A template that replaces values first makes the copy durable in `.hashfold-earlier-*`, with a record of its Dask variables' files. Nothing removes a directory with
that record, until a write of that output finds one of those variables written. A program that ends before then prints where the copy is. `open_dataset` refuses the
unfilled template unless its program is running or has ended normally. Other readers [still get the template](deferred-writes-over-existing-data.md).

**Cost.** Such a call syncs the earlier files once. If only programs without this package fill the template, the copy takes disk space until the next write of that
output with the package. A worker that its pool kills counts as crashed. `open_dataset` lists each input's directory once more.

**Test.** `test_template_of_a_crashed_program_is_refused_and_has_a_backup` and the two after it in `python/tests/test_dask_output.py`.
