# A user's module was taken for the standard one of its name

## Found by

The independent test of the Python package's fixes, as a lead.

## Symptom

A function that imported it in its body got the runtime's module.

## Cause

Only an imported module's path was checked.

## Fix

The import system is asked for the path of a module that is not imported yet.

## Test

`python/tests/test_capture.py`: `test_own_module_with_a_standard_name_is_refused_before_its_import`.

## Cost

None.
