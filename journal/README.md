# The journal

Each entry records one decision: the problem, the options with their numbers, what failed, and why one was chosen. Entries
describe the code and the measurements of their time. Many end with the resulting design in more detail than the manual has. [The manual](../docs/README.md) describes the present.

Start with [the main design decisions](design.md). [Assumptions](assumptions.md) lists what the code expects of its libraries.

## Bugs

- [`bugs/`](bugs) has one entry for each fixed bug: who found it, its cause, its fix, its test and its cost.
- [A 64-bit default integer](default-integers.md), [one check for every write](write-check.md), and [losses that formats cannot show](format-limits.md).
- [Why CI failed now and then](intermittent-tests.md).
- [What the fixes cost](cost-of-fixes.md) compares whole jobs with the release before them, and [a later entry](cost-of-later-fixes.md) with 84dff27.
- [`open-bugs/`](open-bugs) has the causes of open bugs, the attempts that failed, and [leads that have no script](open-bugs/leads.md).

## Execution

- [The sandbox](sandbox.md): the cost of an invocation, WASI and compiled code.
- [Counting fuel](fuel.md), [canonicalizing NaNs](nan-canonicalization.md) and [the determinism soak](determinism-soak.md).
- [Guards](guards.md): timeouts, budgets and limits on compilation.
- [Large inputs and compilation](data-path.md), [reusing instances](instance-reuse.md) and [the resident heap](resident-heap.md).
- [Continuations](continuations.md): moving an awaiting step to its data.
- [Isolating tenants on a node](tenant-isolation.md), and [their shares of the cluster's limits](tenant-shares.md).
- [Weights and priorities](weights.md), and [overload](overload.md).

## Scheduling

- [The engine](engine.md): lifetimes, plans and handovers. It replaced [the first scheduler](scheduling.md).
- [What limits a large run](coordination.md): batches of records, group owners and the coordinator.
- [Surveys](surveys.md): finding lost values before planning again.
- [Placement by resources](placement-by-resources.md): advertised memory and disk, and what fills a disk.
- [The parts of a run](progress-parts.md): splitting `Progress` by concern.
- [Taking over a running job](takeover.md): replayed reports, replaced owners, and probes.
- [Partitions of a run](partitions.md): imports, messages between owners, and seals.
- [Partitions on machines](partitions-on-machines.md): three runs on 240 machines, and what their tails wait for.
- [The tail of the nightly graph](tail.md): gatherers, balanced holders, and which handovers help.
- [Where the time goes](where-the-time-goes.md): the full nightly graph on 499 machines, against its limit.
- [A thousand machines](thousand-machines.md): what the engine does at that size.
- [A worker's messages](worker-messages.md): subscriptions, homes of shards, and values across partitions.
- [Typed aborts](typed-aborts.md): reasons instead of messages.
- [Slow nodes](slow-nodes.md): copies, hedged reads and outliers.
- [Nights under churn](endurance.md): 30 minutes of failures and slow nodes together.
- [Small caches and faults](small-caches-and-faults.md): what each adds to a job, measured.
- [A step's CPU time](step-cost.md), and the packets of the slowest machine.
- [The traffic for records](record-traffic.md) beside weak machines.
- [The overhead of a step](step-overhead.md), and of [a small job](small-jobs.md).
- [Parsing graph files](graph-file-parsing.md) and [placing uploads](upload-placement.md).
- [The serial start and end of a job](serial-start.md): the root's cost for each step, and the rounds of a one-step job.
- [The serial hops of a small job](serial-hops.md): a condition on `Finish` instead of a read barrier.
- [The next night](next-night.md), and the start of a large job.

## Objects of real size

- [The night at real size](real-size-night.md): where the time goes on 96 machines, against the limits.
- [One download for each blob and node](downloads.md), [keeping a series together](series-placement.md), [writing results](writing-results.md), and [uploads and slow nodes](upload-stragglers.md).

## Durability

- [The control log](control-log.md), [lookups without a leader](lookups.md) and [founding a cluster once](founding.md).
- [Restoring and moving data directories](explicit-restore.md).
- [The store's files](storage.md), [handing off replicas](replica-handoff.md), [repair under load](repair-under-load.md) and
  [confirming repairs](confirming-repairs.md).
- [Continuous backup to a bucket](continuous-backup.md), and [its second format](backup-format-2.md): progress, checkpoints and prunes.
- [Uploads and removals of diverged logs](diverged-logs.md), and [tying the protocol version to the messages](protocol-schema.md).
- [Stripes for large uploads](stripes.md), [the nightly graph with nodes down](nodes-down.md), [imports and the cost of an upload](imports.md), and [the targets for large inputs](large-inputs.md).
- [Packs](packs.md), [packing on demand](packs-on-demand.md), [large packs and partial restoration](large-packs.md), and [finishing a job after the loss of a minority](minority-loss.md).
- [Frozen checkpoints, members' duties and scale options](frozen-formats.md).
- [Knowing when a node may stop](maintenance.md).
- [The transport](transport.md), [silent links](silent-links.md) and [spreading a hot object](transfers.md).

## Retention, bills and audits

- [Shares](shares.md): how another tenant reads one job, and borrows its inputs.
- [Comparing outputs](comparing-outputs.md): why the node compares tiles.
- [Refs](refs.md): names with versions, as a third kind of root.
- [Roots, pins and tombstones](retention.md), which replaced [the first deletion](deletion.md), and [the sweep](sweep.md).
- [Costs that grow with the retained history](retained-history.md): bases of jobs, and what a restart still scans.
- [The samples of nested thunks](nested-thunk-samples.md).
- [Final removals](final-removals.md): fencing tokens, and telling uploads from results after a loss.
- [Charging each tenant once](billing.md), [refunds](refunds.md), [the waivers that replaced them](waivers.md), and
  [memo hits for each tenant](own-memo-hits.md).
- [Receipts and bundles](auditing.md), [running a returned step again](reruns.md), [doubted results](doubted-results.md) and
  [the cost of reviews](review-cost.md).
- [The dashboard and timelines](job-views.md).
- [Estimates of prices](price-estimates.md).
- [Monthly limits, and the export of usage](monthly-limits.md).

## Arrays and buckets

- [The kernels](array-kernels.md), [their correctness](array-correctness.md) and [operations along an axis](array-lines.md).
- [Grouped reductions](grouped-reductions.md), and [whole analyses](whole-analyses.md): packages, archives and what still fails.
- [Planning 2,000,000 chunks](planning-by-shapes.md), and [readers that are exact or refuse](exact-readers.md).
- [One commit routine for local outputs](local-commits.md), [templates](templates.md), and [optional imports](optional-imports.md).
- [Users' functions](user-functions.md), [buckets](buckets.md), [writes to them](bucket-writes.md) and [series of many files](many-files.md).

## Testing

- [The simulation](simulation.md), and [its checks of scheduling](scheduling-checks.md).
- [Checks that had been loosened](loosened-checks.md): what each requires now, and why the remaining exceptions hide no promise.
- [Checks that changed since `c489607`](changed-checks.md): each with its reason, and upgrades on real processes.
- [The reproduction scripts and the broken builds](final-check.md), with every failure and its cause, and [the check after the later fixes](check-after-later-fixes.md).
- [The unreleased work of `02806574`](unreleased-work.md): its promises, open bugs, limits and incomplete features.
- [Seeds that failed on earlier commits](failing-seeds.md), and their causes.
- Independent checks of [downloads](download-check.md), [results](results-check.md), [uploads](upload-check.md), [backups](backup-check.md), [divergences and the dashboard](cluster-check.md),
  [readers and the array planner](arrays-check.md), and [functions and templates](functions-and-templates-check.md).
- [The history check](history-check.md), and [checks of retention, operations and bills](retention-checks.md).

## Measurements

- [The benchmark's design](benchmark.md).
- [The final measurements on one machine](final-measurements.md): every run of 567965ae, against earlier releases, Ray and Dask.
- [Speed on one machine](performance.md) and [inputs of real size](real-size.md).
- [Earlier figures](earlier-figures.md) for whole jobs, transfers and commands.
- [Large clusters](large-clusters.md), [the nightly graph's makespan](nightly-makespan.md) and [scaling with the first scheduler](earlier-scaling.md).
- [Single components](component-measurements.md).
