# A zero from `//` had the wrong sign

**Found by** an independent test's random expressions.

**Symptom.** `-0.0 // 1` was 0.0, and `-1 // -3` was -0.0.

**Cause.** The kernels divide the dividend less the remainder, which is then always +0.

**Fix.** The expression copies the sign of the true quotient. The kernels are unchanged, so earlier graphs keep their hashes and results.

**Cost.** A new expression with `//` of floats has other hashes, and two more operators.

**Test.** `test_zero_from_floor_division_has_the_sign_of_the_quotient`.
