# The reproduction scripts and the broken builds on f4f31118

The scripts that reproduced earlier releases' bugs ran on real processes, against one release build with `fault-injection` and without link-time
optimization. Other work kept the load average of the 32 cores between 60 and 210, so times mean little. None found lost data or a wrong answer within the promises.

| scripts | passed | the others |
| --- | --- | --- |
| Lost data and wrong answers of c489607 | 23 of 25 | Two update a plain Zarr store in a bucket, which is [withdrawn](#withdrawn-behaviour). |
| Operators' mistakes | 2 of 5 | Three are [outside the promises](#outside-the-promises). |
| Churn, staggered failures and a lost domain | 4 of 4 | |
| Slow nodes, a paused coordinator and a review | 5 of 5 | |
| Overload and long histories | 0 of 2 | Both are [open](#open). |
| Fixed bugs of 437c4ec | 136 of 139 | Three rely on withdrawn behaviour. A further script fills the host's disk, and was not run. |
| Faults of e766293, counting each variant | 51 of 52 | `check_memory_bomb` kills nodes above 3.75 GiB without giving them `--memory`, and also fails on c489607. With `--memory 4GiB`, it kills none. |
| Broken builds of the simulation | 3 of 4 caught | `no-pack` was [missed](#broken-builds), and is now caught. |
| Broken builds of the history check | 7 of 7 caught | |
| Broken builds of the scheduling checks | 13 of 13 caught | |

## Open

- `concurrent-graphs-exceed-memory`: 30 jobs of 100,000 steps on six nodes with `--memory 1GiB` were all correct. At a load average of 170, they took 129 s, and the
  nodes reached 1,039 to 1,180 MiB. At 70, they took 21 s and reached 866 to 920 MiB. So [admission](overload.md) does not bound memory on starved
  nodes. The cause was not isolated.
- `maintenance-grows-with-history`: a release no longer grows, but a restart takes 5.2 s of CPU time after 30 nights and 30.9 s after 240,
  because it [scans every record](retained-history.md#the-restart).

## Withdrawn behaviour

| script | replacement |
| --- | --- |
| `killed-rewrite-removes-metadata`, `killed-update-needs-manual-restore` | `test_killed_writer_leaves_the_earlier_version_and_its_repetition_commits_once`, which was added for them, and `test_existing_store_is_never_changed`. |
| `restored-cluster-never-starts` | `a_cluster_that_is_restored_from_backups_serves_their_data`. The script passes once it runs `cluster restore`. |
| `abandoned-write-replaces-newer-objects` | `an_abandoned_export_does_not_change_a_newer_one`. The script passes once it empties the prefix between its commands. |
| `pinned-kernels-differ` | `test_pinning_earlier_kernels_names_their_package`: the call is refused, so it gives no result. |

The other scripts that update a plain store in a bucket pass because the update is refused. `test_icechunk.py` tests the same conflicts on a repository.

## Outside the promises

- `restore-forks-returned-result`: a restore forgets later results, so a faulty node's second result has nothing to disagree with. One key signs both receipts.
- `removed-machine-reads-new-uploads`: a removed machine still has `ca-key.pem`, and so can join again.
- `temporary-nodes-take-majority`: every node votes, so temporary nodes can take the majority with them.

## Broken builds

One debug build held all the changes, and selected one at run time. The patches themselves were only applied and compiled, all together.
Without a change, the same seeds and tests had no violation.

- **Promises, in 200 seeds:** `no-sync` 16, `no-comparison` 13, `no-verification` 23 and `no-pack` 0. Half of the seeds have too few nodes for packs, and
  `no-pack` had been caught by only one seed before. With `--nodes 9 --scenario jobs`, which its script now passes, 6 of 200 catch it.
- **Scheduling, as violations in seeds:** `preempt-any-step` 5 in 12, `leak-loans` 8 in 8, `no-spill` 2 in 24, `no-release` 4 in 24, `no-handover` 3 in 16,
  `forget-pushed-bytes` 6 in 12, `random-placement` 5 in 16, `no-delivery` 10 of `Makespan` and 2 of `NoCoordinator` in 32, `charge-fetches` 1 in 32,
  `resend-inputs` 4 in 48, `no-sharing` 3 in 48, `no-copy` 7 in 320 and `no-survey` 2 in 320.

## New simulation seeds

On 84ae2483, 42,500 seeds from 72,000,000 ran, not the intended 100,000. Seven failed, and none had a wrong result. All are open:
two from [a damaged file as the third failure](bugs/damage-is-not-a-third-failure.md), and [four hangs](bugs/job-hangs-after-a-loss.md) and [one excess waiver](bugs/step-is-waived-after-a-loss.md).
The campaign began only after the last change of the protocols, which left no time for fixes. The next one should run continuously.
