# `Graph.add_file` uploaded another file for `link/..`

## Found by

The independent test of the clients.

## Symptom

A step read a file beside the link instead of beside its target.

## Cause

`os.path.abspath` removes `..` without following links.

## Fix

`Path.absolute` keeps it.

## Test

`python/tests/test_versions.py`: `test_parent_of_a_link_is_that_of_its_target`.

## Cost

None.
