# Equivalent projections were refused

**Found by** the independent test of [the check of projections](combined-files-lose-projection.md).

**Symptom.** Files and writes were refused if a grid mapping had a longitude of -162 in one and of 198 in the other.

**Cause.** `has_same_projection` compared angles as plain numbers.

**Fix.** It compares longitudes and azimuths modulo 360.

**Cost.** None.

**Test.** `test_projection_longitudes_are_compared_modulo_360` and `test_projection_that_is_only_a_coordinate_is_compared`.
