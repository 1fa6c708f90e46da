# Counts overflowed in the runtime, and `np.errstate` never raised

## Found by

The independent test of the clients.

## Symptom

SciPy's `kurtosistest` of 3,000 values gave 5.83 instead of 13.30. A handler of `FloatingPointError` never ran.

## Cause

The default integer has 32 bits, and WebAssembly has no floating-point status flags.

## Fix

`functions/integers.py` wraps the call of every ufunc, the reductions, the products and the operators of `int32`. It clears the
immutability flag of NumPy's types for that, which is safe because the runtime is pinned by its hash. An `int32` result is
computed again in 64 bits, and the wider one is returned if they differ. An overflow in place fails the step, even if the
function catches the error. Rewriting the user's source was rejected, since it would miss SciPy's code.

The runtime has one type for the default integer and for a deliberate `int32`, which wraps on every platform. If the function
names `int32` or gets one, it runs again with wrapping, and the outputs must agree.

`functions/float_errors.py` infers each floating-point error from the operands and the result, once a step asks for errors.

Compiled code cannot be checked. WebAssembly's arithmetic wraps without a trap or a flag, and an intermediate value in a C or
Cython loop never reaches Python. Only a 64-bit build of the libraries would end that. `compiled-code-truncates-integers` is its expected failure.

## Test

`python/tests/test_functions.py`: `test_function_has_the_value_of_64_bit_numpy` and
`test_overflow_without_a_64_bit_value_fails`, with the cases in `numeric_cases.py`.

## Cost

The price of a small step rose from 24 to 30 credits, and that of 200 vectorized calls of `linregress` from 687 to 955.
Compiling the checks in every step cost 117 credits a step, so one step of each graph compiles them. A deliberate `int32`
overflow that reaches the result now fails. Every function's steps are executed once more, unless earlier kernels are pinned.
