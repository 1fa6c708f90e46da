# A chunk of empty strings counted as lost

**Found by** the independent test of earlier leads.

**Symptom.** After zarr-python set a whole chunk of strings to `""`, `open_dataset` refused the store.

**Cause.** Zarr deletes a chunk that holds only the fill value, and the array's manifest still listed it. The files equal those after a loss of the chunk.

**Fix.** A new array of strings that gets a manifest has the fill value U+FFFF, which no text contains. So other programs store the chunk.
That is not possible for numbers, or in format 2, where readers take the fill value for missing data. Those stay a known issue.

**Cost.** Elements that a later `resize` leaves unwritten read as U+FFFF.

**Test.** `test_chunk_that_another_program_fills_with_empty_strings_is_not_lost`.
