# The limits of lazy steps and of shared results: a failed attempt

This covers `lazy_step_limits` and `other-tenants-result-ignores-limits`. The commit "Apply each step's own limits to lazy steps and
shared results" made both scripts pass, and was reverted.

## The attempt

The coordinator cached a table of the lazy steps' limits beside their thunks, and each await and tail call looked its thunk up there.
A step that used an answer beyond its own limits got a flag, and its record then required unbounded limits.

## Why it failed

The independent test of the engine's fixes found three regressions.

1. `fibonacci 40` took 0.3 s before, and did not finish in 30 s once the tenant had run `fibonacci 12` under higher limits. The flag
   spread to every caller. A record with unbounded limits is a hit only once it is paid, so the job missed its own results.
2. 40,000 lazy steps took 29 s instead of 2 s if one step had other limits. Each await read and hashed the whole table.
3. A thunk that a procedure created took the lower limits of an equal lazy step that was never demanded.

## What a second attempt needs

A record must stay a hit for the tenant that wrote it. A worker must load the table once for each job, and apply it only to thunks that
the step did not create.
