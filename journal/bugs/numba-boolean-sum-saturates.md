# In a Numba function, a sum of comparisons was at most 1

**Found by** the independent test of the clients.

**Symptom.** `(x > 0) + (x > 1)` was 1 instead of 2, `uint8 << 7` wrapped, and `~` of a Python boolean was -1 or -2.

**Cause.** The interpreted function relied on NumPy's overflow warnings, which these operators do not give.

**Fix.** While a Numba function runs, those scalar operators compute in `int64`. The inversion fails the step.

**Cost.** Those operators are slower in a step that has a Numba function.

**Test.** `test_numba_function_widens_booleans_and_shifted_bytes`.
