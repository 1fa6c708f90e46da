# Integer arithmetic in a step silently had another width than on the client

**Found by** the [independent test of functions and templates](../functions-and-templates-check.md).

| symptom | cause | fix |
| --- | --- | --- |
| In an installed package, `np.inner(order, order)` of an `argsort` wrapped at 32 bits, `np.int32` did not wrap, and `np.uintp` had 32 bits. | Only a package given by path was compiled with the client's integer types. | Every package is, except the tested ones and their dependencies. |
| `ndimage.label(mask)[0] * 2**30 * 2` did not wrap. The same held for about 25 other functions of SciPy, and for pandas' codes, `unique` and `Int32`. | Their compiled code returns the index type for `int32`, and that was widened. | `int32_results.py` views those results as `intc`. |
| For an index array that a library holds, `np.inner`, `einsum`, `convolve`, a sparse product or a filter of `ndimage` wrapped or saturated. | They accumulate in the type of their arguments. | Their operands, or the filter's output, are widened. |
| `labels // 2 * 10**9` and `np.int32(10**9) * labels[0]` wrapped for such an array. | NumPy selected its `intc` loop, whose result is never widened. | The other operand gets the index type first. |

Replacing `np.int32` in all of SciPy's modules, as in scikit-learn's, was not tried, since SciPy's C extensions compare type numbers.

**What remains.** The `int32` results and the accumulating functions are lists of names, so a function outside them, or an accumulating one that is called by another name, can still differ after an overflow of 32 bits.

**Test.** `test_installed_package_has_the_integer_types_of_the_client`, and `INT32_RESULTS` and `HELD_INDEX_FUNCTIONS` in `numeric_cases.py`.
