# A write to earlier steps hid a crashed append

**Found by** the independent test of [an earlier fix](crashed-append-is-read-as-data.md).

**Symptom.** After a correction of the steps that had existed before, `open_dataset` read the append's unwritten values as missing.

**Cause.** Any changed chunk of the array counted as filling the template.

**Fix.** The record has the appended range, and only its chunks count. In a chunk that also has earlier values, a hash of the appended part decides.

**Cost.** The call reads those chunks once more. After a crash, a write of only fill values into such a chunk leaves the store refused.

**Test.** `test_append_of_a_crashed_program_stays_unfilled_after_a_write_to_earlier_steps`.
