# References that name no file omit a marker

kerchunk keeps one marker of a NetCDF-3 variable: `missing_value`, or else `_FillValue`. It does not record which. The reader
[restores the rest](../bugs/inlined-references-lose-markers.md) from the first file that the references name. If they name none, or that file lacks the inlined variable,
files with different missing values have the same references, so no reader can be right for all of them.

| attributes in the file | effect |
| --- | --- |
| `missing_value` and another `_FillValue` | Elements that equal `_FillValue` are data. |
| Only `missing_value`, on integers | Unwritten elements are data. Masking the default fill value instead would lose valid packed values such as -32767. |
| `_FillValue`, on floats | A written value of 9.97e36 is missing. This also applies to NetCDF-4 if the references name no file. |

The first case leaves no trace, so a refusal would have to cover every such variable that has a marker.

The expected failures are in `test_references_that_name_no_file_keep_their_markers` in `python/tests/test_archives.py`.
