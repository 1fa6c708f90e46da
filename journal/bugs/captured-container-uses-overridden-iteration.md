# A container's subclass was copied through its own iteration

**Found by** the independent test of the clients.

**Symptom.** The elements of a subclass with its own `items` or `__iter__` were converted twice. A named tuple lost assigned defaults, and a class its abstract methods and docstring.
`KW_ONLY`, and `super()` in a class that a method defines, raised errors.

**Cause.** The built-in reductions call the overrides. The script omitted the other state, and the rewriting of `super()` entered nested classes.

**Fix.** The elements come from the library's base class. Abstract methods are set at the end of the script, and docstrings if a function names `__doc__`.

**Cost.** None.

**Test.** `test_container_is_copied_without_its_own_iteration` and `test_class_keeps_its_defaults_abstract_methods_and_docstring`.
