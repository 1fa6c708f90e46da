# In a function, `__array_function__` did not receive `np.dot`

**Found by** reading, as a lead about `np.concatenate`, which is no longer wrapped.

**Symptom.** An array class that compares its argument with `np.dot` raised `TypeError`.

**Cause.** `np.dot` was a wrapper, and the original did the dispatch.

**Fix.** The wrapper is itself a dispatcher.

**Cost.** None.

**Test.** `test_array_class_recognizes_numpy_function`.
