# Pinned kernels did not reproduce how files were combined

## Found by

The review of the documents' promises.

## Symptom

The changelog said that `pin_kernels` reproduces corrected results, and the manual that files are always combined by the current
rules.

## Cause

The combining of files ignored the pinned hash.

## Fix

`earlier_combining.py` has the rules of both releases, which apply while their kernels are pinned.

## Test

`python/tests/test_combining.py`: `test_pinned_kernels_combine_by_the_rules_of_their_release`.

## Cost

A pinned script does not get the later checks of its files.
