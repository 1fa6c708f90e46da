# A package took another branch because a step lacked its optional module

**Found by** a comparison of community libraries with Dask.

**Symptom.** `xskillscore.spearman_r(skipna=True)` gave NaN instead of 0.675. It uses bottleneck, or SciPy after an `ImportError`.

**Cause.** A step has no optional or compiled dependency, and nothing compared that with the client.

**Fix.** The client [refuses the function](../optional-imports.md) until the user mounts the module or accepts its absence.

**Test.** `test_optional_import_of_a_client_module_is_refused_until_it_is_accepted`, and the tests after it.
