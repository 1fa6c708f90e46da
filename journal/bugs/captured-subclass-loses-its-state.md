# A captured subclass of a library's class lost its state

**Found by** the independent test of the clients.

**Symptom.** A subclass of `ndarray` arrived empty, one of `partial` without its keywords, and one of `defaultdict` or `Counter` without its
attributes.

**Cause.** A `__setstate__` in C counted as generated, so its state was dropped. Some `__reduce__` methods omit the attributes.

**Fix.** An array is captured as a view of a plain one, another native state goes to `__setstate__`, and omitted attributes are read separately.

**Cost.** None.

**Test.** `test_subclass_of_a_library_class_keeps_its_state`.
