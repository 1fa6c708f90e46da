# A Numba function of a package had unbounded integers

**Found by** reading, during the fix of [powers and masks](numba-powers-and-masks-differ.md).

**Symptom.** In a Numba function that a mounted package exports, or that a step decorates itself, a product of Python integers beyond 64 bits was exact, where Numba's wraps. A negative power was a float.
In captured functions too, `value + 1`, `-value`, `abs`, `sum`, `pow` and `items[0] *= value` had no check.

**Cause.** The client rewrote only the functions that it captured by source, and skipped the operations that seldom overflow.

**Fix.** The substitute of Numba compiles each function again at its first call, from the top-level statement that contains it. The client's rewriting is gone.
Selecting functions by their decorators' names was rejected, since [such a match](function-code-is-rewritten-by-name.md) has changed other code before, and misses `njit(function)`.
Wrapping instead of failing was rejected too: the interpreter does not know whether Numba would have inferred a signed type.

**Cost.** One more call for each sum outside an index, and for each call. A function without source fails the step.

**Test.** `test_numba_function_of_a_package_has_no_unbounded_integers`, and the test after it.
