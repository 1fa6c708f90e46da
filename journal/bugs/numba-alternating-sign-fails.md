# `(-1) ** (index - 1)` failed in a Numba function

**Found by** the independent test of the last Python fixes. It was a regression of 8898fdfe.

**Cause.** `compute_power` refused every negative power of an integer, because Numba's differs from Python's. For 1 and -1 they are equal.

**Fix.** Those two bases get their exact power.

**Test.** `test_numba_function_raises_a_sign_to_a_negative_exponent` failed without the fix.

**Cost.** None. A variable that starts as an integer, and that Numba would infer to be a float, still fails the step with a message.
