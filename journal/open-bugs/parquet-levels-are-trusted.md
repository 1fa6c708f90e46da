# A damaged Parquet page without a checksum can give other values

If a flipped bit makes a page header of version 2 declare repetition levels for a flat column, the kernel skips those bytes, and decodes the rest as levels and values.
pyarrow fails on the same file. [The check of the readers](../arrays-check.md) found three such files, one with the flipped bit in the levels themselves.

Refusing repetition levels in a flat column would catch two of them, but the format does not forbid those. A flipped bit in the values of such a page is undetectable for any reader.

**Test.** `test_page_with_a_damaged_length_of_its_levels_is_refused` in `python/tests/test_parquet.py`.
