# A transfer retried three silent holders forever

## Found by

The independent test of the clients.

## Symptom

`put` and `get` still ran after 150 s, although other nodes were up.

## Cause

A holder's failure did not count toward the first round, which has no timeout, and the first holder was available again when
the third had failed.

## Fix

A request tries each node once in a round, so it reaches the other endpoints and then its timeout.

## Test

`silent_holders_are_tried_once_before_the_other_nodes` in `crates/client/src/connection/retries.rs`.

## Cost

None. As before, the first round can exceed `--retry-timeout`, by up to 10 s for each silent endpoint of at most 16.
