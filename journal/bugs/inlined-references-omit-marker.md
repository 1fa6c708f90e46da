# References that name no file had wrong missing values

**Found by** the independent test of [an earlier fix](inlined-references-lose-markers.md).

**Symptom.** Elements that equal `_FillValue`, or were never written, were data. A written 9.97e36 was missing.

**Cause.** kerchunk keeps NetCDF-3's `missing_value`, or else `_FillValue`, and does not record which. Files with different missing values so have equal references, and the reader guessed.

**Fix.** The reader refuses a variable that has a marker, a dtype of NetCDF-3 and no original file, unless all its values are missing. Any other dtype is from NetCDF-4, whose references have all markers.

**Cost.** Such references opened before, and most were right. They now need `inline_threshold=0`, `mask_and_scale=False` or `drop_variables`.

**Test.** `test_references_that_name_no_file_keep_their_markers_or_are_refused` and `test_inlined_variable_is_refused_unless_all_its_values_are_missing`.
