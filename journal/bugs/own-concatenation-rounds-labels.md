# A user's `xarray.concat` rounded labels in the output

**Found by** reading, after [the same bug in `open_dataset`](combined-coordinate-keeps-first-encoding.md).

**Symptom.** The depths 0.6 and 0.7 were written as 0.5, in the packing of the first part.

**Cause.** xarray gives a concatenated coordinate its first part's encoding.

**Fix.** A concatenation that includes results drops an encoding that would change a value.

**Cost.** None.

**Test.** `test_own_concatenation_keeps_labels_that_the_first_encoding_would_round`.
