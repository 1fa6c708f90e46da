# Leads without a script

The independent tests saw these once, or found them by reading. Each needs a script before it counts as a bug.

## Possible wrong answers

- In one load run of lazy graphs with 2 MiB caches and erased disks, six succeeded jobs had unexpected prices, such as 919 and 924 for
  two tenants' runs of one graph. Nine further runs, with 8,957 jobs and 35 erasures, showed none, and neither did a later test.
- Another program's reader may find a chunk absent if it is on another machine, or if its `open` blocks for over 100 ms inside a directory that a commit replaces.
  Nothing reports such a lookup. A commit [waits for those that follow its links](../local-commits.md#overlapping-readers) on this machine.
  Eight readers that were starved of CPU time found no absent chunk in 1.7 million opens during 625 replacements, although 1,160 opens took over 100 ms.
  A slow disk with cold caches, and real NFS, were not tried.
- A package's `__subclasses__` omits the script's classes, and its code sees no encoding or annotation of a captured value unless a captured function names those too.
- xclim's `standardized_streamflow_index` once gave 8.21 instead of the local 7.42, possibly from an ill-conditioned fit. Of 1,560 random
  expressions, 16 differed from xarray's, apparently by rounding, infinities or time units. They were not traced. Another 1,500 chains
  had one difference, [in `arccosh`](../bugs/arccosh-of-negative-number.md).
- A restart drops the test of a doubted node that is down. Its earlier results are still reviewed.

## Hangs, refusals and costs

- A random graph of 4,000 steps, of which a fifth await an earlier one, takes over three minutes and 4 to 7 executions for each step, since each await links all its
  inputs ([details](../bugs/awaits-repeat-shared-inputs.md)). One run executed nothing for 50 s, perhaps until a waiter read its records again. That was not traced.
- Local nodes that were paused for 90% of the time, or that shared a CPU with three busy processes, were not named as outliers on an overloaded machine.
- With `execute_twice`, a job takes about 38 s instead of 15 s to fail on full disks. The cause is not isolated.
  `is_waiting_for_disk_space` counts a check's executor.
- In a user's function, the integer checks double an operation's memory, and an exact subnormal product raises an underflow error
  if the function asks for such errors. Any edit of these checks changes the hashes of users' functions.
- A node limited to 100 kB/s delays jobs by minutes.
- Three unrepaired candidates of any one key block every confirmation of the placement, and a search among over 128 candidates proves
  nothing. Confirming each segment on its own would end both.
- A release whose evaluation no other job has loads every retained description, one at a time (`reassign_evaluations`).
- No budget covers a worker's queues for other coordinators' graphs, or large awaits of several tenants or levels of a recursion
  ([details](../bugs/admitted-graph-exceeds-node-memory.md)).
- The client of `e766293` reports `wait` against newer nodes as `unavailable`, instead of asking for an upgrade.
- Each upload of stored bytes picks a new position, and the earlier holders seem to keep their copies.
- With 1,500 lost epochs, 7 of 16 parallel deletions got 503 "removals overtook the request 256 times", and their retries succeeded.
  Deletions that share an `?epoch=` from before the first skip of lost epochs report `kept` until they use a new one.
- In one of two runs, a node had not rejoined two moved nodes 40 s after a partition ended, while their retired old machines ran.

## Not tested

The expiry of packs; the rate limit; real systemd; S3 over HTTPS; users' functions while nodes
fail; and churn and single cut links in clusters of over 128 nodes.

## Under churn and overload

- Nodes that were starved of CPU time once [reached 1,180 MiB](../final-check.md#open) with `--memory 1GiB`. On `52d16f94`, the same 30 jobs reached 730 MiB with
  all six nodes on eight busy cores, which took 181 s. They reached 776 MiB with two nodes on one busy core and caches of 128 MiB. The load average was 140 to 200.
- Four independent histories under churn had 41 uncharged executions. Those that were inspected had been waived, but it was not
  verified for each that three nodes were unrepaired. The history check knows neither holders nor the end of a repair, so it accepts
  a waiver of a job's own steps after the first outage. The simulation also compares each key's holders, unless the members have changed.
- `promises_hold_while_every_disk_is_replaced_by_the_runbook` failed once at a load average near 400 on 32 cores. Its audit passed its
  deadline before every step was answered, so no exact bill was compared. It had no wrong answer. The delay was not traced.
- On 3f4bf0b9, 15 of 24 scenarios of `fault_history` timed out beside other work, at a load average of 200 to 400 on 32 cores. None had a
  wrong answer, and uploads took 1.5 to 3 s before any fault. All passed on 4df3fd46 on an otherwise idle machine.
- Over 90 released jobs, six nodes grew to about 950 MB in all, with and without partitions, and had not levelled off.

## Large losses and transfers

- If three holders of a job's outputs become silent just before it ends, the first `wait` checks the outputs only once its node has noticed that.
- A hedge does not cancel the reply that is queued on the reader's link. If the queued copies take over 15 s, the read times out, and a download answers `unavailable`.

## From the independent tests of `02806574` and of its fixes

Each was seen at most once, or found by reading.

- A load with lazy graphs that was stopped early reported five unfinished jobs and two undercharges. Neither was examined.

## From the independent tests of `52d16f94` and of its fixes

- Three awaits that share a trivial input took 4.5 to 5.9 s instead of 2.4 to 3.2 s, on a loaded machine. A waiter waits for the other await's whole evaluation, or 5 s, and not only for that input.
- After an acknowledged loss, the first two restarts still read key lists, with 132 and 168 requests.
- A worker that missed a cancellation removes its unpaid outputs only when it catches up. If it stops first, they stay readable until the sweep.
- A stopped, drained node causes reports of under-replication for at least 25 s. With two nodes down and a third damaged, three to five repairs stayed pending.
- After an upgrade with an unacknowledged loss, some deleted objects answer `lost`. If three drained nodes of `c489607` stay down after the upgrade, backups stall and misses are `unavailable`.
- A driver with a full disk still keeps the hashes of the backup's objects in its reserve, which [over 20 million objects could exhaust](../bugs/backup-catalog-fills-reserve.md).

## From the independent tests of `32dbf172` and of its fixes

- A bucket restore clears the marks of suspects, which matters if their machines are reused.
- If all nodes restart during a rolling backup's first copy, that copy can lack its part of an object that moves later. `classify_restart` asks only 16 peers, so a rack of 17 contiguous indexes may count as uncopied.
- Restoring killed directories of `e766293` once reported 513 lost segments, although every object was readable. A node once reported a lost disk after its file system was shut down under it.
- Under continuous jobs, disks of 300 MiB used up their reserve, probably for step records.
- The expiry of packs was not observed with advanced clocks, apparently because each jump deposes the leader.
- Eleven cases of `map_blocks` and `map_overlap` differ from Dask in their chunks.
