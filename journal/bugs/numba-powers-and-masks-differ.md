# Powers in Numba functions differed, and masked products failed

**Found by** the independent test of the client fixes.

**Symptom.** `np.power(x, 2)` and `array ** 2` wrapped at 16 bits, and `2 ** -n` was a float. A function that was captured before its wrapper had no checks. The new checks failed `(a * b) & mask` and `(1 << 63) - 1`.

**Cause.** NumPy gives a Python integer the type of the other operand. The plain and the wrapped function shared one variable. Each operation was checked, although the low 64 bits of these results are exact.

**Fix.** A Python integer is an `int64` in the ufuncs of integer operators, a negative power of an integer fails, and a wrapped function has its own copy. A masked expression is checked once, as a whole.
Wrapping each result instead would be wrong for a variable that Numba types as a float.

**Cost.** One more call for each ufunc in a step that has a Numba function. A product that is masked only in a later statement still fails the step.

**Test.** `test_numba_function_masks_an_overflow` and the three after it in `python/tests/test_functions.py`.
