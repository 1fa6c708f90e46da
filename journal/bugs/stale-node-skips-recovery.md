# `wait` on a stale or isolated node did not recompute a lost result

## Found by

Three simulation seeds of 100,000: 44071406 and 44050961 on 2ca6597, and 44042224 on bb58cb4.

## Symptom

Three or more nodes failed at once. `wait` then returned a job's report, but one of its results stayed `unavailable`.

## Cause

`wait` trusted its node's copy of the control log.

- In 44071406, the job had ended, but the serving node had not applied that yet. It took the end for a new one, whose outputs have just
  been confirmed, and checked nothing.
- In 44050961, the serving node had been isolated 2 ms earlier. It knew of no failure, and its check found nothing to recover.

44042224 also has an isolated node, and was not traced.

## Fix

`wait` starts with a read barrier. The request that submits a job needs none, so it is as fast as before. Each seed passes on its commit
with a barrier that is enabled only from the loss on, which leaves the earlier events unchanged.

## Test

`crates/node/tests/cluster/stale_waits.rs`.
