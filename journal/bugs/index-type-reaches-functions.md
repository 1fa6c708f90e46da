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

A review of those fixes found four more faults.

| trigger | effect | fix in `functions/` |
| --- | --- | --- |
| A float that is cast or assigned to an index array's type | 3e9 became 2147483647. | `numpy_patches.py` checks the range in NumPy's 24 casts of floats to `long`. `full_like` widens its prototype. |
| A type name such as `"uintp"` in a variable | The cast saturated. | Names are resolved when the call runs. |
| `index + 10**9 + 10**9 + 10**9`, or a large `int32` addend | It wrapped, since only Python integers were compared with 2^30. | Both addends are compared, so a narrow sum cannot overflow. |
| A positional `int32` for random integers | They had 8 bytes. | They stay narrow. |

The first guess was that the float casts need a wasm64 runtime, because libraries deliberately cast NaN. That rules out only NumPy's
`same_value` branch, which also refuses fractions. The check instead refuses just the values that fit in `int64` and not in 32 bits,
since every other cast is either equal to the client's or undefined there too. The cases are in `python/tests/numeric_cases.py`.

Together, these four fixes leave `x.max()` at 33 credits. 200 calls of `linregress` went from 807 to 808, and 200 of `np.quantile`,
which adds indexes, from 149 to 160. The libraries' own tests did not run again.
