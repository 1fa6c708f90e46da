# A published dataset lost the attributes that interpret its values

## Found by

The independent test of the clients' new formats and operations.

## Symptom

Packed values came back without `scale_factor` and `_FillValue`. Undecoded times, types of dates, missing strings and coordinates with a
space in their name changed too.

## Cause

Reading the skeleton applied CF decoding to the user's own attributes, also on the placeholders of lazy variables.

## Fix

The skeleton stores those attributes under a prefix, and marks coordinates and types of dates itself. `publish_dataset` reads it back, and
refuses a variable whose values changed.

## Cost

The unreleased layout of the skeleton changed. A missing string is refused.

## Test

`test_a_published_dataset_keeps_*` in `python/tests/test_refs.py`.
