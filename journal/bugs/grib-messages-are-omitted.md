# A truncated GRIB2 file opened without its last messages

**Found by** the design review of `ca8a570d`.

**Symptom.** A file that ended within its fourth message opened with three time steps, and the cache kept that dataset. A variable whose height differed from an earlier one's was omitted too.

**Cause.** cfgrib defaults to `errors="warn"`, and only logs both. ecCodes also skips a message whose first bytes are damaged, and a file that ends within `GRIB`.

**Fix.** `index_fields` checks every message, every section and the bytes between the messages, whatever `errors` is. `errors` defaults to `"raise"`.

**Tests.** `test_truncated_message_is_refused`, `test_damaged_message_between_others_is_refused` and `test_variable_with_other_coordinates_is_not_omitted` in `python/tests/test_grib.py`.

**Cost.** A file with conflicting variables needs `filter_by_keys` or `errors="ignore"`. A file that ends exactly between two messages is still valid.
