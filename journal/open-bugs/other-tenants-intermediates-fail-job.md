# Another tenant's live intermediates fail a job

The independent check of the scheduler's fixes found this regression from `437c4ec`. One job keeps 200 MB live on a disk of 256 MiB.
Another tenant's job with one result of 100 MB fails after 15 s, with a message about disk space, although it succeeds alone. Nothing is
memoized, and running it again later succeeds.

A worker counts every cached byte as available, also those that other jobs have pinned, and blames the job whose write it refuses.

## Attempts

1. In `d6881d7`, a job waited while others held a quarter of the space, unless it had the most. That fixed the case above. But four jobs
   that each had the most on one of four workers waited for each other without end.
2. `bb58cb4` limited that wait to 5 minutes, and `6dda7c8` counted the whole time between attempts. Those jobs still ran after 800 s, in
   three of three runs. A full worker's refusal takes the step from it and starts the delay for lost workers, so its later report of
   `Unable` is ignored. The step returns to the same worker every 64 s, and no other worker's time ever starts.

A hang that keeps the disks full is worse than a clear error, so all three are undone. A next attempt should tell a refusal for a full disk
from a lost worker, and keep the time limit in the coordinator.

`job_waits_while_the_live_values_of_another_job_fill_the_disk` in `crates/node/tests/cluster/limits/memory.rs` is the expected failure.
