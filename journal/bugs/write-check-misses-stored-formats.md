# The write check missed six ways to change a value or a label

| write | read back | cause and fix |
| --- | --- | --- |
| 2 over a boolean NetCDF variable | `True` | The stored dtype is `int8`, and only an attribute marks it. `NumberFormat` now reads that. |
| `"c"` over stored characters of width 2 | `"cc"` | The library broadcasts, after the check. The characters are now padded to the stored width. |
| `1e300j` as `complex64` | Infinity | Complex types counted as lossless. Both parts are now checked as floats. |
| 101 over a variable with `valid_range=[0, 100]` | Missing | `open_dataset` removes the range, but the output keeps it. The check now applies it. |
| A variable of the date `20200115.0` beside one of `20200101.0` | One date for both | The tolerance was only relative. Between `float64` labels it now has an absolute limit. |
| A variable whose `crs` has other parameters than the stored one | One projection for both | Only values were compared. Now a grid mapping's name and numbers are too. |

NetCDF's default fill value stays unchecked: the usual packing over the full range produces it, and xarray reads it as a number.

The tests are in `python/tests/test_write_check.py`.
