# References masked zeros, and missed a `float` marker of doubles

**Found by** the independent test of the clients.

**Symptom.** Through references to a file from h5py, every 0 was missing. With `missing_value = 1e20f` on doubles, 1e20 was data.

**Cause.** kerchunk makes HDF5's default fill value a marker, and JSON loses an attribute's dtype.

**Fix.** The marker 0 stays only if the original dataset has `_FillValue`. Without an original file, a variable with zeros is refused. A `missing_value` that a `float` holds exactly is one.

**Cost.** The original file's attributes are read for each array whose fill value is 0.

**Test.** `test_references_to_hdf5_mask_zeros_only_as_the_file_does` and `test_references_keep_a_float_marker_of_doubles`.
