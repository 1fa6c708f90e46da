# Placement by resources

## The problem

Members advertised only slots. A worker that lacked memory for a step asked the leader, which polled every worker and named one.
Two functions then edited the step's exclusions by different rules, and five timers on workers and coordinators decided whether the job
failed. A full disk arrived as `DiskFull` or as a reasonless `Unable`, depending on the worker's own timer. Three known issues followed:

- The poll named only workers with three quarters of the largest memory, so a second large worker with more disk was never tried.
- A worker counted other jobs' pinned values as free space, and so failed an innocent job after 15 s.
- With `--execute-twice`, a job that filled the disks failed after about 40 s.

## Options

| option | outcome |
| --- | --- |
| Capacities in `NodeDescriptor` | Rejected. Stored entries embed it, and each change would make a new view on every node. |
| Capacities in replies to assignments | Rejected. A run knows nothing of workers that it has not called, or that are down. |
| `Command::AdvertiseCapacity`, outside the view | Chosen. It costs one command for each new node, and one for a changed option or file system. |
| A step's declared limits as its requirement | Rejected. The default of 2 GiB exceeds a small node, and most steps use a thousandth of it. |
| Advertise free space | Rejected. It changes with every result. A worker reports a `DiskShortage` when it lacks space. |
| Wait without limit for other jobs' values | Rejected. In `d6881d7`, four jobs that each had the most on one worker waited for one another. |

So a step still fails once, which measures its requirement. A disk's size bounds a result, but does not show that it fits now, so the
documented timeouts stay. All three are in `place_step`.

Limiting the wait for other jobs to 5 minutes had failed in `bb58cb4` and `6dda7c8`. The timers were on the workers, and a refusal
counted as a lost worker, whose backoff kept the step from the others. Now the coordinator keeps the time, and a refusal causes no
backoff. Among jobs that share a full disk, the largest is blamed after 15 s, whatever other workers say.

Trusting the advertised memory of a node that is down was a mistake, which `a_large_step_waits_for_a_node_that_restarts` caught. The node
may be restarting with more. A run now takes its memory as unknown until it has answered a call.

## Results

| case | before | after |
| --- | --- | --- |
| Only a step's executor has the memory for its check | fails after 60 s | after one execution |
| The only large worker returns a step | it fails again on a small one | it goes straight back |
| Another job holds 48 of 64 MiB for a minute | fails after 15 s | succeeds |
| `--execute-twice` on full disks | 38 s on real nodes | under 20 s on 1, 3 and 5 simulated nodes |
| Four oversized jobs on four simulated workers | not measured | all have failed within 80 s |

## Limits

A coordinator that is too busy for steps counts as unavailable, so a step that only it has the memory for fails after a minute.
Of two jobs that fit alone but stall together, the one with more live values fails.

A run that starts between a node's restart and the commit of its new capacity sees the old one.
