# The unreleased work of `02806574`

Commit `02806574` changes 871 files since `84dff27`, and was not released. This entry lists what it promises and what it leaves open. It was
compiled from the differences of the manual, the changelog and the journal, by reading, and describes that commit. Nothing was run for it.

## Added promises

| area | promise |
| --- | --- |
| [Backup](../docs/backups.md) | A backup is complete at any moment as of its last round. With `is_current`, the bucket has everything that was confirmed before the command. Its files are encrypted, and it needs no right to delete. |
| Synchronous backup | The loss of the site takes no returned result, and P2 holds across the restore. Uploads, deletions, refs and changes of tokens do not wait for the bucket. |
| Restore from a bucket | It founds a cluster of any size, verifies every file that it needs, and can be repeated after an interruption. Unfinished jobs continue, and no paid step is charged again. A take-over fences the old cluster, and any other restore only reads. |
| [Refs](../docs/refs.md) | `ref set` is atomic, visible on every node, and adds one version despite retries. No number is used again. A version retains its object. |
| [Shares](../docs/shares.md) | A recipient reads, verifies and builds on one job, and sees no other. Borrowed objects stay until its job is released. After `unshare` or the expiry, every node answers "not found". |
| [Monthly limits](../docs/billing.md#budgets-and-monthly-limits) | The jobs that a tenant submits in a month cost at most its limit. Lookups, and `eval` and `verify` of paid steps, work at the limit. |
| [Estimates](../docs/billing.md#estimates) | They store nothing, and the price is usually within a factor of 2. |
| [Weights and priorities](../docs/isolation.md#weights-and-priorities) | Competing tenants get a node's time in proportion to their weights. A priority takes no slot from another tenant. |
| [Overload](../docs/isolation.md#overload) | A large submission waits for up to 10 s and then gets status 429. No job exists until it has started. |
| [Auditing](../docs/auditing.md#comparing-outputs) | `diff --values` classifies every output. A bundle of a failed step repeats its failure. |
| Operations | `ok-to-stop --failure-domain` answers for a rack. Earlier data directories convert in place, and clients of `c489607` keep working. |
| Jobs | `wait=accepted` returns only for an accepted job. Running steps continue when their coordinator fails. Sampled checks cover cancelled jobs. A job does not show that another tenant computed a dependant of a faulted step. |
| Python | GRIB2, GeoTIFF, Parquet and kerchunk references are read in place. Lazy arrays gain FFT, QR, SVD and other operations, and functions may use packages. The kernels have a new hash, and results keep their bytes. |

## Open bugs

[Known issues](../docs/known-issues.md) has the current list. These were first recorded in this commit:

| bug | evidence |
| --- | --- |
| [An accepted job stays `running`](bugs/job-hangs-after-a-loss.md) after the loss of a minority, which violates P4. A fifth seed waives too much. | 4 of 42,500 seeds; cause not isolated |
| [A damaged file as the third failure](bugs/damage-is-not-a-third-failure.md) charges a step twice, or leaves `wait` `unavailable`. | 2 of those seeds |
| Nodes that are starved of CPU time [exceed `--memory`](final-check.md#open) under overload. | 1,180 MiB of 1 GiB; cause not isolated |
| A restart's CPU time [grows with the history](retained-history.md#the-restart). | 5.2 s after 30 nights, 30.9 s after 240 |
| After the loss of many nodes, a job with awaits or tail calls can repeat many steps. | no test |
| `use_packages` refuses a package with an unseeded random generator. | expected failure |

The other known issues are inherited from `84dff27`. Three failing scripts were classified as [outside the promises](final-check.md#outside-the-promises)
instead of fixed: a restore of copies forks a result, a removed machine joins again, and temporary nodes take the majority.

## Limits that were documented after a failing run

| limit | the run |
| --- | --- |
| After a restore from a bucket, an unfinished job is `pending` again. The history check now permits that. | [Finding 11](history-check.md#fifth-round-limits-shares-backups-and-churn) |
| `backup status` notices only a missing first or last manifest. | An emptied bucket counted as current, and [the fix](continuous-backup.md#bugs-that-an-independent-test-found) covers that case alone. |
| README.md excepts a hung job and a double charge from the promises. | The seeds above, which ran after the last change of the protocols |
| Admission does not bound memory on starved nodes. | `concurrent-graphs-exceed-memory` |
| A resumed job waits for up to 64 s after three failed coordinators. | Upgrades with eight kills [waited 35 s](changed-checks.md#upgrades-on-real-processes), which was declared intended. |

The backup missed two targets: a 2% change of a graph without data uploads 16% instead of under 3%, and its overhead was not shown to be under 5%.
[Performance](../docs/performance.md) lists seven further missed targets.

## Incomplete features

- **Backups** are never pruned or compacted, have no metric, and restore only their last manifest. Each new driver reads every manifest. The simulation does not
  cover them, and they ran on one machine only.
- **Monthly limits** run jobs without a budget one at a time, and can refuse a large one repeatedly. No history crosses the end of a month.
- **Overload:** graph memory is estimated, request bodies have 1 GiB on any node, and a refused client stays with its node.
- **Weights** divide neither the network, the disk nor memory. No history checks their proportions.
- **Shares** need no consent, and reveal tenants' names. An unreachable shared graph makes all of the recipient's submissions `unavailable`. No history has borrowed objects.
- **Slow nodes** keep their roles as leader, coordinator or owner. The history check's slow nodes were never named as outliers, so that path was not exercised.
- **Upgrades** [ran on real processes](changed-checks.md#upgrades-on-real-processes) from four earlier releases, but not from `84dff27`. No fixture has the present kernels' computation hashes.
- **Lazy arrays** lack `argsort`, `searchsorted`, `rolling_exp` and indexing by a lazy array ([the list](whole-analyses.md#what-still-fails)).

## What a later run showed

Of the 117 scripts that were written against `84dff27`, this commit passed four in one run of the whole set: `handovers-load-the-busy-home`,
`hedged-reads-wait-for-each-other`, `stale-broadcast-trees-stall-every-job` and `successor-waits-for-its-own-partition`. It could [not open the data of `84dff27`](bugs/data-of-84dff27-does-not-open.md).
