# The normal exit of a forked worker withdrew its template

**Found by** the independent test of the clients.

**Symptom.** After a `forkserver` worker had ended with status 0, the store was the earlier output again.

**Cause.** Such a worker runs no `atexit` handler, so the watchdog took its end for a kill.

**Fix.** The handler is also a finalizer of `multiprocessing`.

**Cost.** None.

**Test.** `test_forked_worker_keeps_its_template_unless_it_fails`.
