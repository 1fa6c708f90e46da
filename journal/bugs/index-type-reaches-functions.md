# The 32-bit index type reached users' functions, and `int32` did not reach the libraries

In the runtime, one C type is both `np.int32` and `np.intp`. Comparing 185 new expressions with native libraries found these faults.

| trigger | effect | fix in `functions/` |
| --- | --- | --- |
| `from numpy import intp as index` in the body, `getattr(np, name)`, a positional `"long"`, `sys.maxsize` | 3e9 became 2147483647, or `int32` had 8 bytes. | `indexes.py` resolves a member by its name, however it is read. |
| `frame.apply(np.count_nonzero) ** 3` | It wrapped, since pandas inferred `intc`. | That inference widens indexes. |
| An index from a dictionary or from `map`, plus a large integer | It wrapped. | An addend of 2^30 or more widens it. Widening every sum was not tried: Cython buffers need `intp`. |
| A library's `uint32`, or random integers of `dtype="int32"` | They had 8 bytes, so `view` was wrong and seeding failed. | They stay narrow. |
| `RandomState.geometric` or `negative_binomial` | Samples saturated. | They raise an error. |
| `prominence_data`, `construct_dist_matrix`, an `int32` output of a distance transform | SciPy refused the type. | `narrowing.py` |
| `case np.int32():` | The rewritten pattern did not compile. | Patterns get another name instead of a call. |

A float that is cast to the index type still saturates. Checking that cast would also fail the libraries' deliberate casts of NaN,
so this needs a wasm64 runtime. The cases are in `python/tests/numeric_cases.py`.

The fixes raise the price of `x.max()` from 30 to 32 credits, and that of 200 calls of `linregress` from 825 to 838.
