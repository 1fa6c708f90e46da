# Lazy labels changed the order of a grouped result's dimensions

**Found by** the independent test of the clients, as a lead.

**Symptom.** With lazy labels along `x`, the groups of `(y, x, time)` became `(y, time, label)`, and not `(y, label, time)`. The labelled values were right.

**Cause.** xarray moves the dimensions of chunked labels last before it reduces.

**Fix.** `restore_dimension_order` applies xarray's rule for labels in memory.

**Test.** `test_lazy_labels_keep_the_dimension_order_of_xarray`.

**Cost.** Such a result now differs in its order from that of Dask's labels.

## Ruled out

- With labels in memory, 482 combinations of grouping, reduction and dtype had the dimensions and dtypes of xarray without flox and bottleneck.
- A result's dtype is fixed before lazy labels show whether a group is empty, so integers become floats, as with Dask. The manual now says so.
- With several axes and a two-dimensional `q`, NumPy's `nanpercentile` and `nanquantile` misplace the axes of `q`. Hashfold's shape is that of NumPy's `percentile`.
- NumPy does not specify the signs of `qr`. Hashfold's factors are NumPy's with a positive diagonal of R (`test_qr_is_that_of_numpy_with_a_positive_diagonal`), which the manual now says.
