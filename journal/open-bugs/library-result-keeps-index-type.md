# An index array that a model returns and still holds has 32 bits in a step

The independent test of the last Python fixes found it. `DBSCAN.fit_predict` returns its model's `labels_`. Storing a larger value in that array fails the step, and `np.iinfo(labels.dtype)` silently describes 32 bits.

`widen_result` used to copy such arrays, which silently lost writes to them, as in `np.asarray(matrix.indices)`. One array cannot both be the library's and have 64 bits, unless the runtime's index type changes. Since
8898fdfe it stays the library's, because nearly every consequence of that is an error. A list of the methods whose results may be copied was not built.
