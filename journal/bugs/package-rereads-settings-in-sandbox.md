# A package's settings from a file or the date reverted in a step

## Found by

The independent test of the clients' new formats and operations.

## Symptom

A step used the fallback of a `ConfigParser`, and the year 2000 for `date.today()`.

## Cause

Variables were compared with those of an import in a new process, which had the client's files and clock. So they looked unchanged.

## Fix

During that import, `import_environment.py` hides other files from the package's code, and sets the date to the sandbox's. The variables
then differ, and are copied or refused. NumPy's dates are always copied, since NumPy reads the clock in C.

## Cost

A file that compiled code opens without any test of its existence in Python is not hidden.

## Test

`test_own_package_keeps_values_from_other_files_and_the_date` in `python/tests/test_functions.py`.
