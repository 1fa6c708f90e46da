# In a step, `np.ndarray.take` could not be pickled

**Found by** an independent test.

**Symptom.** `pickle.dumps` failed for each method of NumPy that the runtime wraps.

**Cause.** A compiled method has no `__module__` to copy, so `pickle` looked for the wrapper in the module of the checks.

**Fix.** The wrapper has the module of its class.

**Cost.** Functions' steps get new hashes, as they already did in this release.

**Test.** `test_wrapped_methods_of_numpy_can_be_pickled`.
