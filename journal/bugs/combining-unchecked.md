# `open_dataset` combined other grids, years, calendars and fill values

## Found by

The independent test of the clients and connectors.

## Symptom

With `join="override"`, a year disappeared or hemispheres were swapped. Undecoded calendars and fill values of later files were
lost.

## Cause

`override` reached `xarray.align`, which overwrites any index of equal length. The compared attributes lacked `calendar`,
`_Unsigned` and valid ranges, and an absent fill value matched any.

## Fix

`override` removes differences of rounding, now also between times and in every tile, and is then exact. Those attributes are
compared.

## Test

`python/tests/test_combining.py`: `test_override_relabels_no_other_grid`, `test_override_relabels_no_other_time`,
`test_override_accepts_rounding_in_every_tile` and `test_undecoded_attributes_must_agree`.

## Cost

None.
