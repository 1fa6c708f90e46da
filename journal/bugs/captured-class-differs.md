# Captured classes and enumerations differed from the originals

**Found by** the independent test of the clients.

**Symptom.** An enumeration lost its second mixin, its `boundary` and an assigned `__str__`. A dictionary whose keys were instances missed every lookup, and a dataclass skipped an inherited
`__post_init__`. A registry of subclasses had duplicates.

**Cause.** The functional interface of `enum` takes one mixin. The script created the instances and subclasses that a method names before it had assigned the later methods. Creating a
class ran its bases' `__init_subclass__` again.

**Fix.** Such an enumeration is created by `types.new_class`. A class gets its remaining methods before its first instance or subclass. The captured bases' hooks are removed while a class is created.

**Cost.** Only the scripts of such classes change.

**Test.** `test_enumeration_keeps_its_bases_methods_and_boundary` and the three after it in `python/tests/test_capture.py`.
