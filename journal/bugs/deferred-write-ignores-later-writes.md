# A deferred write committed into a store that had changed since its call

**Found by** the independent test of the clients, as three bugs.

**Symptom.** After `write = data.to_zarr(path, compute=False)`, `write.compute()` succeeded in these cases:

- A later write had replaced the store, which then had the Dask variable of one run under the labels of the other.
- A later append shared the last chunk, whose appended values became NaN.
- The write was an append, and another had added a variable meanwhile, so the store no longer opened.

**Cause.** The last task checked only the encodings, and the files that a withdrawn template had replaced. It repeated none of the call's checks.

**Fix.** The call records each Dask variable's directory, its chunks' versions and its labels (`deferred_targets.py`). The last task raises `ConcurrentWriteError` if one
has changed, except for a chunk with equal contents, or if the variables' lengths would differ.

**Cost.** The call and the last task each read the labels once more.

**Test.** `test_deferred_write_is_refused_after_its_target_was_replaced`, `test_deferred_write_keeps_a_later_append` and
`test_deferred_append_is_refused_after_a_concurrent_new_variable`.
