# `+=` did not change other references to a lazy array

**Found by** the independent test of the clients.

**Symptom.** `y = x = array.data; y += 1` left `x` and `array` unchanged, and `array += 1` left a shallow copy unchanged. NumPy changes them.

**Cause.** An augmented assignment returned a new array.

**Fix.** It replaces the array's expression, as an assignment to a selection does. While the array's `.values` are in use, it still returns a new array.

**Cost.** None. The expression, and so its hashes, is the same.

**Test.** `test_augmented_assignment_changes_each_reference`.

The same report had `float64` results of `any`, `sum` and `count` over lazy bins. xarray does that for any chunked labels, which `test_lazy_bins_have_the_dtype_of_dask_bins` shows.
