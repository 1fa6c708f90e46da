# An index array that a library holds showed 32 bits in a step

**Found by** the independent test of the last Python fixes.

**Symptom.** `np.iinfo(labels.dtype)`, `itemsize` and `tobytes` described 32 bits for the result of `DBSCAN.fit_predict`, and for any attribute such as `labels_`. `KMeans.predict` gave `int64` instead of `int32`.
A write to a new view of such an array, or to one in a returned tuple, was lost.

**Cause.** A call's result is widened by a copy, which an array with another owner must not get. The runtime's `np.int32` is also its index type, so the dtype does not tell which width the client has.

**Fix.** The array stays the library's, also as a view or in a tuple. The attributes and functions that show its width get a read-only copy with 64 bits. scikit-learn's modules get
`intc` for `int32`, and a sparse matrix's indexes are read as `intc` views, so those keep the client's 32 bits.

| rejected option | fault |
| --- | --- |
| Return a read-only copy | `labels[labels < 0] = 0` would fail. |
| Replace the array in its owner | libsvm and other compiled code would refuse it afterwards. |

**What remains.** Storing a value beyond 32 bits in such an array fails the step. SciPy's `int32` results and installed packages had [the same fault](installed-package-has-32-bit-indexes.md).

**Test.** `test_index_array_of_a_library_has_the_width_of_the_client` and `test_write_reaches_the_index_array_that_a_library_holds`.
