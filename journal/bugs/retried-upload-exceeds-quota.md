# A retried upload was refused for its own reservation

**Symptom.** After a connection fell silent during an upload without `?hash=`, its retries got the final status 403 for 60 s, although nothing was stored.

**Cause.** The quota's bound did not tell stored bytes from reserved ones.

**Fix.** A refusal is final only if it holds without all reservations. Otherwise it has status 429. That alone outlasted the clients' retry timeout of 30 s, so an
upload whose body stalls for 10 s also ends its reservation, and must be admitted again before its next chunk. A shorter timeout for the body would have failed
slow producers that still fit. The partial copy of a stalled upload stays outside the quota for up to 50 s; it is never readable.

**Test.** `a_refusal_is_final_only_if_it_holds_without_the_reservations`, `retry_of_a_silent_upload_is_delayed_and_not_refused_for_its_first_attempt`
and `a_silent_upload_gives_up_its_reservation_and_continues_only_if_it_still_fits`.
