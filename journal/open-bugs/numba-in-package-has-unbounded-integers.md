# A Numba function of a package has unbounded integers

**Found by** reading, during the fix of [powers and masks](../bugs/numba-powers-and-masks-differ.md).

**Symptom.** In a Numba function that a mounted package exports, a product of Python integers beyond 64 bits is exact, where Numba's wraps and a captured function fails. A negative power of one is a float.

**Cause.** `integer_checks.py` rewrites only captured functions. A package's function is named, and compiled with its module.

**Tried.** No fix yet. The compiler could select functions only by their decorators' names, and [such a match](../bugs/function-code-is-rewritten-by-name.md) has changed other code before.
The substitute of `jit` could compile the function again from its source.

**Test.** `test_numba_function_of_a_package_has_no_unbounded_integers`, an expected failure.
