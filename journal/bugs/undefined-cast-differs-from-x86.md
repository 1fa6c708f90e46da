# A function's undefined cast had another value than on x86

**Found by** an independent test of users' functions.

**Symptom.** NaN became 0 as an `int64`, and -1.0 became 0 as a `uint8`. x86-64 gives the least integer, and 255.

**Cause.** WebAssembly's conversions saturate.

**Fix.** The runtime's casts call functions that convert as x86-64's scalar instructions do. Casts of `longdouble` are unchanged. Stored computations
name the earlier runtime, so they keep their outcomes.

**Cost.** The runtime has a new hash, so users run `install-runtime` again. Each converted element takes a call.

**Test.** `test_undefined_cast_has_the_value_of_x86`.
