# Files in different projections were combined

**Found by** the independent test of the clients.

**Symptom.** Tiles of two UTM zones became one mosaic in the first zone.

**Cause.** A grid mapping's value is always 0, and its attributes were not compared.

**Fix.** `check_projections` compares them as the write check does, and refuses a difference.

**Cost.** A comparison for each file with a grid mapping.

**Test.** `test_files_in_different_projections_are_refused`.
