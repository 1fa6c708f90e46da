# Inlined values of kerchunk references lost markers

**Found by** the independent test of [the earlier fix](references-read-default-fill-as-data.md).

**Symptom.** In a short NetCDF-3 variable with `missing_value`, elements that held `_FillValue` or the default fill value were data.

**Cause.** The reader took the original attributes only from a file that the array's own chunks name, and inlined chunks name none.

**Fix.** It uses the first file that any array names. Without one, the default fill value of floats is missing even if the marker is NaN.
[Other markers cannot be restored then](inlined-references-omit-marker.md).

**Cost.** At most one more header is read.

**Test.** `test_inlined_values_have_the_markers_of_the_referenced_file` and `test_references_that_name_no_file_keep_their_markers_or_are_refused`.
