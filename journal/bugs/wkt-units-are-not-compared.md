# One projection in metres and in feet was combined

**Found by** the independent test of the newest client fixes.

**Symptom.** Files whose WKT texts differed only in their unit were combined. `spatial_ref="EPSG:4326"` was refused beside an equal WKT text.

**Cause.** The comparison used the CF parameters, which omit the axes' unit, and parsed only WKT.

**Fix.** It also compares the units, and accepts any text that pyproj does.

**Cost.** Each distinct text is parsed once. Without pyproj, the units are not compared.

**Test.** `test_projections_with_different_axis_units_are_refused` and `test_projection_may_be_an_authority_code`.
