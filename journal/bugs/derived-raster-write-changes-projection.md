# Adding a derived raster moved a stored variable to another projection

**Found by** the independent test of the clients.

**Symptom.** After arithmetic, `mode="a"` and appends accepted another UTM zone.

**Cause.** Arithmetic drops `grid_mapping`, and the check compared only mappings that a variable names there.

**Fix.** A variable that lists the mapping as a coordinate counts too.

**Cost.** None.

**Test.** `test_projection_that_is_only_a_coordinate_is_compared`.
