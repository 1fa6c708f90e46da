# Two kinds of valid GRIB2 fields fail their step

The independent test of the clients found that the kernels' decoder refuses a field whose original values are integers (code table 5.1), and one that reuses the previous
field's bitmap (indicator 254). cfgrib reads both. The step fails with `NotSupported`, and no value is wrong.

The fix belongs in the kernels, which can clear the first flag and substitute the earlier bitmap before they decode. It has not been tried.

The expected failure is `test_grib_field_of_integers_is_decoded` in `python/tests/test_archives.py`.
