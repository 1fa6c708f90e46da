# Further captured values were refused, or differed

**Found by** the independent test of the client fixes.

**Symptom.** A class with 100 methods that name its instance was refused. A named tuple with surplus defaults, and `isinstance` on an encoding's `source`, failed the step.
`getattr(array, "encoding")` was empty, `register(type(None))` was dropped, and a `Counter` subclass converted its counts twice.

**Cause.** Each such method was written within the previous one. The others were cases that the earlier fixes had missed.

**Fix.** Beyond a depth of 16, only special methods and those that a captured function names precede the instance. An uncaptured entry reports its class, strings count as names,
built-in classes are also sought in `types`, and a counter is filled entry by entry.

**Cost.** None.

**Test.** `test_class_with_many_methods_that_name_its_instance` and the five after it in `python/tests/test_capture.py`.
