# An unused random generator made `use_packages` refuse a package

**Found by** an independent test of users' functions.

**Symptom.** A package with `default_rng()` in a variable was refused.

**Cause.** The variable differed from its value after a new import, and generators cannot be captured.

**Fix.** If two new imports differ too, the step gets a stand-in that fails when it is used.

**Cost.** Two more imports in new processes, only for such a package.

**Test.** `test_own_package_may_have_an_unused_generator_without_a_seed`.
