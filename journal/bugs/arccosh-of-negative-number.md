# `arccosh` of a large negative number was not NaN

**Found by** seed 900803 of `test_chain_of_operations_agrees_with_xarray`.

**Symptom.** `np.arccosh` of -32768 was -inf, and that of -12714196.3 was 11.8.

**Cause.** The `acosh` of `libm` chooses its formula by the magnitude, and rounding can make the operand of its logarithm positive.

**Fix.** The expression first raises a negative operand to 0. The kernels are unchanged, so earlier graphs keep their hashes and results.

**Cost.** A new expression with `arccosh` has other hashes.

**Test.** `test_arccosh_of_a_negative_number_is_nan`.
