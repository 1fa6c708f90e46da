# A function can silently differ from the client

**Found by** the [independent test of functions](../functions-and-templates-check.md). The expected failures are the tests in `python/tests/test_functions.py` that use `list_open_bug_cases`. Each has a passing case without its trigger.

| trigger | client | step | what a fix needs |
| --- | --- | --- | --- |
| In a Numba function, `number = 2**53 + 1 if flag else 0.5`, then `number % 2` | 0 | 1 | Numba unifies the variable to `float64`. The interpreter sees only the branch that runs, so it needs type inference. |
| A guarded `from os import fork`, or `hasattr(os, "fork")` | found | absent | The checks of [optional imports](../optional-imports.md) know only whole modules. The client needs a list of the runtime's members. Failing the step instead would also reject a fallback for a member that the client lacks too, such as `collections.Mapping`. |
| `struct.calcsize` of `l`, `L`, `n` or `P`, and the item size of `array.array` for `l` or `L` | 8 | 4 | The formats must be translated in `struct`, `array` and `memoryview.cast`, but not for the libraries, which need the runtime's sizes. |
| `pd.arrays.SparseArray(values).sp_index.indices` times a large integer | wraps | does not wrap | `int32_results.py` lists results by name, and this one is an attribute of a compiled class. It was the only difference among 48 further results of NumPy, SciPy and pandas. |
| `alias = np.inner`, called on an index array that a library holds | 23,651,600,177 | -2,118,203,599 | `IndexWidener` selects calls by their name in the source. Selecting by identity would add a check to every call, and wrapping the functions would change the libraries' own calls. |
