# A step lacked the plugins of a mounted package

**Found by** the independent test of the clients.

**Symptom.** `__subclasses__()` omitted the classes of a module that only the client had imported.

**Cause.** The step imported a module only if it had a variable to restore.

**Fix.** The step imports each module of the package that the client has, in that order. One that raises `ImportError` there is skipped.

**Cost.** The hashes depend on the imported modules.

**Test.** `test_own_package_has_the_subclasses_of_the_imported_modules`.
