# Integers in Numba functions and in the user's packages had other sizes

**Found by** the independent test of the clients.

**Symptom.** In a Numba function, `value ** 2` wrapped at 16 bits, and a variable that started as a literal never wrapped. In a package, products of `np.int32` did not wrap.

**Cause.** NumPy reports no overflow of a scalar's power, and Python's integers are unbounded. Packages were compiled without the rewriting that gives a function the client's types.

**Fix.** Powers have 64 bits. A captured Numba function fails if a Python integer leaves that range. A package that is given by path is compiled like a function. An installed one is a
library, which may pass `sys.maxsize` to compiled code, so it keeps the runtime's types.

**Cost.** One call for each product, or sum of two variables, in a captured Numba function, and for each call in such a package. Numba functions that a package exports have no check of Python's integers.

**Test.** `test_numba_function_widens_powers_of_narrow_integers`, `test_overflow_of_a_literal_fails_a_numba_function` and `test_own_package_has_the_integer_types_of_the_client`.
