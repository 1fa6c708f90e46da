# A retried upload was refused for its own reservation

**Symptom.** After a connection fell silent during an upload without `?hash=`, its retries got the final status 403 for 60 s, although nothing was stored.

**Cause.** The quota's bound did not tell stored bytes from reserved ones.

**Fix.** A refusal is final only if it holds without all reservations. Otherwise it has status 429.

**Test.** `a_refusal_is_final_only_if_it_holds_without_the_reservations` and `retry_of_a_silent_upload_is_delayed_and_not_refused_for_its_first_attempt`.
