# Projections without a CF name were not compared

**Found by** the independent test of the clients.

**Symptom.** Tiles in Web Mercator and in a UTM zone became one mosaic, and `mode="a"` moved a stored variable to another projection.

**Cause.** The checks ignored a grid mapping without `grid_mapping_name`, which has only a WKT text.

**Fix.** Such a mapping gets its parameters from pyproj. If the conventions have none for it, pyproj compares the two texts.

**Cost.** Without pyproj, any two different texts of such mappings are refused.

**Test.** `test_projection_without_a_cf_name_is_compared`.
