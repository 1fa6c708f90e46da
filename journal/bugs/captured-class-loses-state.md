# A captured class lost its subclasses, and a dataclass its fields' metadata and types

## Found by

The independent test of the clients' new formats and operations.

## Symptom

A loop over `__subclasses__()` did nothing, `field.metadata` was empty, and `field.type` was `object`.

## Cause

The script held none of them, nor the attributes that an enumeration's `__new__` sets.

## Fix

Metadata and annotations are captured. An annotation that cannot be is replaced by an object whose use fails. `__subclasses__` and an
enumeration's `__new__` are refused.

## Cost

Code in a mounted package that calls `__subclasses__` still sees only the script's subclasses that the function names.

## Test

`test_class_that_would_lose_state_is_refused` and `test_dataclass_fields_keep_their_metadata_and_types` in `python/tests/test_capture.py`.
