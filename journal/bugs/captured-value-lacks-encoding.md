# Captured values lacked encodings, annotations and virtual subclasses

**Found by** reading, in an independent test.

**Symptom.** In a step, `DataArray.encoding` and a function's `__annotations__` were empty, and `isinstance` ignored `ABC.register`.

**Cause.** The script held none of them.

**Fix.** It repeats each registration that concerns a captured class. It has encodings and annotations if a captured function names them, so that no other hash depends on how a file was stored.

**Cost.** A script with a class lists all classes of the process once. Code in a mounted package is not searched for those names.

**Test.** `test_virtual_subclasses_are_registered` and the two after it in `python/tests/test_capture.py`.
