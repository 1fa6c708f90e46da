# A short TIFF strip was padded with zeros

**Found by** the design review of `ca8a570d`, and by the generated files.

**Symptom.** A last strip that lacked a row read as zeros. A truncated tag, `.msk` file or `.aux.xml` file was ignored, so missing values read as data.

**Cause.** The codec `truncation` padded whatever was missing. GDAL only warns about the others.

**Fix.** The codec has the size that the strip must have. Opening checks every directory, tag and byte range of the image and its mask, and parses the XML.

**Tests.** `test_strip_that_lacks_a_row_is_refused`, `test_truncated_tag_is_refused`, `test_truncated_sidecar_is_refused` and the generated test in `python/tests/test_geotiff.py`.

**Cost.** None.
