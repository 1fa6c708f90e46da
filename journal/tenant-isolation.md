# Keeping one tenant from stopping another

## Problem

On e766293, 20 endless steps held every slot, and another tenant's one-step job had not started after 45 s. One step within
the default limits took 2 GiB of linear memory and 2 GiB of output, which gets a 4 GiB node killed, and was then retried on the next.
Reading the new queue showed two more ways. Steps that wait for a slot held the whole prefetch budget. And a tenant that had run
alone for an hour waited an hour behind a newcomer's short steps, because credit was limited only against waiting tenants.

## Slots

| option | why, or why not |
| --- | --- |
| Cancel and requeue after a quantum | Not built. Two tenants with long steps would lose up to 4/3 of each step's time. |
| Pause at a fuel check | Not built. The check contains no call, on purpose (`fuel.md`). |
| Pause the thread in a signal handler | Not built. It is safe only inside compiled code, which needs each platform's program counter. |
| **Give each tenant its own threads while any step is long** | Loses no work, and a single tenant runs as before. |

The first rule on paper was that long steps do not count against other tenants. It starves the tenant with long steps: once one of
them ends, the other tenant's short steps fill the slots again. Hence the symmetric rule.

One-step jobs of another tenant, ten in each case, on local nodes of one slot, dev profile, on a shared 32-core machine with a load
average of 40 to 70. The nodes were not limited to one core each, so these figures do not show the division of cores.

| beside | median, s | maximum, s |
| --- | --- | --- |
| 1 tenant's endless loops | 0.015 | 0.023 |
| 4 tenants' | 0.016 | 0.024 |
| 2 tenants' steps that await in sequence | 0.015 | 0.028 |
| 2 tenants' endless tail calls | 0.014 | 0.023 |
| 2 tenants' steps that read 12 GB each, without prefetching | 0.016 | 0.020 |
| An endless step that holds the memory that the job needs | 0.51 | 0.60 |
| 20 tenants on 16 threads | 0.27 | 0.84 |

With more tenants than threads, the youngest execution at first always yielded. A step of 0.25 s then took 9.5 s, and in simulation seed 239 one of 2 s
had not finished after 300 s: it needed to win a protected thread twice, and those came ever more rarely. Now the steps that have been
preempted most yield first.

## Memory

Reserving each step's limits would allow one step at a time on small machines, since the defaults are 2 GiB. So steps reserve as they grow,
and the first 8 MiB are free of any lock. The cost for small steps is one comparison in each host call; it was not timed.

**A wrong first design.** A preempted step was protected for four times as long as it had run, against everyone. The tests passed, but in a row of ten
small jobs one waited for over 60 s, because each had quadrupled the endless step's protection. Prompt service and the end of every finite step
conflict when two steps do not fit together. An equal share is now guaranteed, and more than that is not.

**A test that asserted nothing.** The first test of the budget also passed without a budget, because `allocate` frees its memory before the next
operation. The present one reaches 1.65 GB without the budget, and stays under 1 GiB with it.

**Standard output in a file.** A result beyond the memory cache would be written to the disk anyway, so it is collected there. That lets a step with
both default limits run on a 4 GiB node. A writable mapping of every large file was rejected, because the disk could change its pages unnoticed, and a full
disk would be a signal. Standard output is only appended to, so a running hash verifies it.

**Buffers that grow.** mimalloc copies them, and keeps the old block for 10 s. Blocks over 128 MiB therefore come from the system's allocator, which
remaps them, and smaller buffers count twice. This follows from the allocators' design; its gain was not measured by itself.

## Dependants of a fault

A fault has one list of related keys and one of tenants, and every such tenant's lookup showed every such key. A lookup now shows a related key
only to a tenant that published it, or whose run reached it and logged `DiscloseFaults`. Publications alone would not do: a job's faulted output
is never published, and its lookup would be `not_found`. That is now the answer for such an output of an earlier release, until it is run again.
Whether a job that runs the guessed dependant reveals anything was not examined.
