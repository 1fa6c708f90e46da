# The checks on 1aa24fc4

The nodes' code has not changed since that commit. The builds had no link-time optimization, and other work kept the load average of the 32 cores between 40 and 90.
No check found lost data, a second result or an overcharge that [the known issues](../docs/known-issues.md) did not list. The independent tests still found new bugs until they stopped.

| check | result |
| --- | --- |
| An independent record of 243,579 requests and 7,450 jobs on 5 to 17 nodes, with 125 faults and 38 rounds with a corrupting node | Three bugs, which `84dff27` has too: [unpaid outputs](bugs/output-beyond-budget-is-readable.md#after-a-coordinators-crash), [a leader's links](open-bugs/leader-links-waive-executions.md) and [equal uploads](open-bugs/uploads-of-equal-blobs-block-ok-to-stop.md). Five waivers followed three recent failures. |
| The 117 scripts that were written against `84dff27` | 115 pass. `killed-deferred-write-leaves-template` and `release-keeps-inputs-packed-during-outage` are open. `handovers-load-the-busy-home` passed twice, but has failed before and stays listed. |
| 10,000 seeds from 76,000,000, and 10,000 with stripes from 76,100,000 | One [stalled upload](open-bugs/batch-upload-stalls-after-a-loss.md). |
| Upgrades of real clusters that `e766293`, `437c4ec`, `a405c0b`, `c489607` and `84dff27` had filled | All 9,516 comparisons of uploads, results, bills and receipts match. |

The record did not cover the sandbox, memory, Python, buckets, backups, power losses, full disks or changes of the members. Other independent tests covered most of those on earlier commits.

On a slightly earlier commit, 139 of the 140 scripts of older bugs passed. `pinned-kernels-differ` relies on [withdrawn behaviour](final-check.md#withdrawn-behaviour). On 32dbf172, nine of the eleven stress scripts passed.
`maintenance-grows-with-history` is [open](open-bugs/restart-compares-all-records.md). `coordinator-loss-restarts-running-steps` compares times, and had a ratio of 1.74 at a load average above 100.

One script hung on an earlier commit, because a node [lost its SIGTERM](bugs/sigterm-is-lost-during-compilation.md). It passes with the fix. [The cost of the fixes](cost-of-later-fixes.md) has the timings.
