# A `latest` link counted as one more member

## Found by

The independent test of the Python package's fixes, as a lead.

## Symptom

`*/tas.nc` matched one model twice.

## Cause

Only patterns with `**` removed aliases.

## Fix

Any local pattern omits a path through a link to a directory that it also matches directly.

## Test

`python/tests/test_versions.py`: `test_link_to_a_matched_directory_is_no_further_member`.

## Cost

Each matched directory is resolved once. The matches differ from those of `glob`.
