# The timeout of a request's body answered 400

**Found by** reading the code, as a lead of the independent tests.

**Symptom.** A client did not retry a request whose body had paused for 60 s.

**Cause.** Every error of a body but its size counted as invalid input.

**Fix.** A timeout is `unavailable`.

**Test.** `timeout_of_a_body_is_retryable` in `crates/node/tests/cluster/quotas.rs`.

**Cost.** None.
