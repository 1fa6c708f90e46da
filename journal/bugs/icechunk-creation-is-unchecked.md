# Icechunk was used on a server that ignores `If-None-Match`

**Found by** the design review of `ca8a570d`, by reading. No loss was observed.

**Symptom.** On such a server, a concurrent creation of the repository or of a branch could replace a branch that holds a commit.

**Cause.** The probe tried only `If-Match`, under which Icechunk updates a branch.

**Fix.** It tries both conditions, and the write is refused if the server ignores either.

**Test.** `test_server_that_ignores_creation_conditions_is_refused` in `python/tests/test_icechunk.py`.

**Cost.** One more request for each bucket and process.
