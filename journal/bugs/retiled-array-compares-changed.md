# `diff --values` called an array with other tiles changed

**Found by** reading the code, as a lead of the independent tests.

**Symptom.** Equal values in other chunks were `changed`, with no differing value.

**Cause.** The verdict came from the results' hashes alone.

**Fix.** An array is `equal` if the comparison is complete, no element differs, and the metadata differ only in the tiles.
The lead also named variables in memory. They are no part of a job, which the manual now says.

**Test.** `test_equal_values_in_other_tiles_compare_equal` in `python/tests/test_job_queries.py`.

**Cost.** None.
