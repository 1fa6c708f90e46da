# Partitions of a run

## The problem

One node plans, assigns, settles and bills every step of a job. With 200,000 steps on 240 machines it is saturated for 2.5 s.
Now that node is the *root*: it plans once and splits the plan, and about √N *owners* each run a `Progress` for one *partition*.

## The design as built

| file | job |
| --- | --- |
| `partition/map.rs` | Cuts the homes into consecutive ranges with similar step counts. Steps that are settled or have no home form partition 0. |
| `partition/split.rs` | Builds each `Partition`: a graph with local indexes, homes, ranks, imports and exports. |
| `partition/exchange.rs` | Delivers entries between two owners in order and once, with epochs and sequence numbers. |
| `partition/seals.rs` | Accepts or rejects a set of seals, and charges each key once. |
| `progress/boundary.rs` | Applies and queues `Settled`, `Failed`, `Demand` and `Disagreement`. |
| `progress/partitions.rs`, `root.rs` | Have the methods that the owners and the root call. |
| `progress/merging.rs`, `status.rs` | Copy outcomes and totals from the owners to the root. |
| `progress/shared_budget.rs` | Compares the sum of all partitions with a budget. |
| The node's `coordinator/partitions` | Starts, polls, seals and ends the owners, and carries their entries. |

**The root** keeps its `Progress` of the whole graph as partition 0. The planned steps become imports in place, and its topology is cut down
to its own steps. Its memo hits, inheritance and ledger therefore stay as they are, and a job has one lifecycle with or without partitions.

**Polls and seals.** The root long-polls each owner with a numbered directive, and only replies to the latest one count. A seal stops an owner:
it defers its workers' reports but still exchanges entries, so the entries come to an end even in a cancelled job. A later poll continues it.

**Imports.** A step of another partition has `Role::Import`, its computation hash, and an empty collection as a placeholder operation.
The target of a lazy edge is an import that nothing demands. A partition also lists its paid steps, since a payment covers ancestors in
any partition. Entries use global step indexes, and an error keeps its global cause.

**Demands.** Both owners assume a demand for an import with a planned consumer, so a job without losses sends one entry for each import.
An importer surveys a doubtful value itself. If no node lends it, it sends `Demand`, and the exporter recomputes it and repeats `Settled`.

A demand carries its depth in a chain of demands. Beyond eight, the job is resumed: the settled steps are then all the root's, and one survey finds them.

**Records.** An entry waits for no record. A report implies that the execution is recorded, and every seal follows the owner's last write.
Only the exporter records a disagreement about a step.

**Epochs.** A message counts only if the epochs of both owners are current. A new owner starts from the `Partition` with a new ledger.
Its peers replay their entries, and demand again every import that its predecessor had closed.

**Seals.** `combine_seals` needs one seal for each partition, current epochs, equal fault and payment counts, every queued entry applied,
every used import repeated by its current exporter, and no unreachable cost. It also accepts an unfinished job, for cancellation.

## Options

| question | chosen | rejected |
| --- | --- | --- |
| Duplicate charges | The root counts a key once when it combines seals. A seal lists 8-byte prefixes; if two are equal, a second round lists those keys in full. | Owners call `remove_charge`. The key then loses its payer when the other owner is replaced. |
| Who surveys a lost import | The importer, which has the handle and keeps the loan. | The exporter. It would have to know when remote consumers end. |
| A message after a gap | Dropped, and sent again from the last acknowledgement. | A reorder buffer, which one call in flight for each peer makes unnecessary. |
| Exports | A set beside the step table, which is empty in other runs. | A `Role`: an output can be an export too. |
| An import's operation | A placeholder. | A variant of `Operation`, which is a stored and hashed type. |
| The root's partition | The whole graph, converted in place. | A graph with local indexes. Records, publications and inheritance would be applied twice, and reports, thunks and arbitrations need the whole graph anyway. |
| Samples and manifests | The root collects all outcomes after `Finish`, and continues as without partitions. That took 0.15 s for 200,000 steps on one core, outside the makespan. | Owners sample. A check cannot recompute an evicted import, and the end of a sample would need a protocol. |
| Lost inputs | Owners ask the root, which has the literals and lazy thunks. | Each owner restores. Overlapping restorations had already moved 340 GB for 16 GB. |
| Budgets | The run settles only if all of it fits, and outputs become durable after that check. Otherwise one node resumes the job from its records. | Leases of credits. They need recalls, duplicate removal before a stop, and exports that wait for coverage, all to speed up jobs that fail. |
| Who writes a group's records | The rotating writer of the grid row, now for coordinators too. It replaced their delegates. | The run's owner, which is also a worker. Small and nested runs would still need the rotation. |
| Owners that keep failing | From the job's third epoch, one node coordinates. | Splitting forever, which never ends if two owners cannot reach each other. |

These were decided by reasoning. Only the chosen options were built.

## Tests

`progress/tests/partitions` runs all owners against mock workers and records, on random graphs of up to 60 steps with failures, lazy edges
and shared resolved keys. Half of the maps scatter steps at random. Messages are lost, repeated and reordered, values are evicted, owners
are replaced, and seals are taken at random times. Outputs are compared with a serial evaluation of the mock procedures, and bills with the
oracle's `Bill` and the unpartitioned run. Every accepted set of seals must charge exactly the keys that it claims, with their ancestors.
The tests use 1,000 seeds; 20,000 showed no wrong output or bill. The `evaluator` crate, real workers, `apply_record` and costs with children
are not part of them.

Ten mutations were made by hand, among them seals without sequence numbers. Nine failed a test at once. The tenth showed that the test of
`withdraw_incomplete_blocks` used a paid import, which is never withdrawn anyway. It fails the present test, of an unreported consumer.

A wrong guess was that a failing job has one bill if nothing is lost. An owner that receives a failure before its first plan omits the steps
that only blocked outputs need, as any later plan of an unpartitioned run does.

| hazard | state |
| --- | --- |
| Siblings' statements look like rivals | `combine_seals` removes them. Tested. |
| Ancestors become free when their owner is replaced | `UnconfirmedImport`. Tested. |
| A fault races with a seal | `SequenceMismatch`. Tested. |
| Adopted blocks have unreported claims | A step that no worker mentions counts as unreported. That is tested, and so is the withdrawal for an unreported step. |
| A removed duplicate loses its payer | Nothing is removed from a ledger. Tested. |
| A check executes an import | Refused, and only the root forks. Tested. |
| Recomputation takes a round trip for each level | The job is resumed at depth nine. The count is tested. |
| Crash loops of owners escape their delay | Resuming advances the job's epoch, like a failure of its coordinator. Tested. |

Half of the simulation's seeds partition every job of two steps or more. With all jobs partitioned, 1,650 seeds passed at the first attempt.
So did 362 of the node's 366 cluster tests; the other four assert the traffic or identity of a single coordinator. Repeating that later found one bug:
the root took its outputs to have no bytes when it chose between packing inputs and outputs. **Code that reads outputs from a root's `Progress`
must follow the seal.** In that run, a job that exceeded its budget also had 998 of 1,000 executions checked at a check rate of 1. The other two probably
ran in both of its runs, which counts as a check; that was not confirmed.

One later seed waived a credit more than the checker allows. The likely cause is that a key which two partitions waived counted twice, so seals
now list their waived keys. A unit test fails without that. The seed had stopped failing through other changes, so it proves nothing.

## Cost

A scratch program built, planned, shipped and settled 100,000 steps in chains of four on 100 workers, without partitions and with one report
for each step. Only the scheduler was fully optimized. Cachegrind counted 1,364.7 million instructions before and 1,367.7 million after:
31 more for each step, or 0.2%. The first version took 72 more. Testing for a boundary before the step's role, and not inlining a set lookup,
together saved the difference. The state of a step has the same size.

Splitting that graph, which has no imports, into ten partitions took 41 to 46 ms on a loaded machine, and 23 encoded bytes for each step.
`Graph::from_tables` validates each part again, and the parts are built in one thread.

## On 240 one-core machines

`audit` with 200,000 steps over 10 GB took 6.3 s, and 4.7 s twice with new salts. Commit c489607 took 6.6 and 4.5 s, and the target is 3.5 s.
**Partitions alone gained nothing, and the target is missed.** The guess that the coordinator was the only limit after the start was wrong.
The root and the owners were no longer saturated, and the time went elsewhere. These are the times of the last run, and of the first in parentheses:

| s after submission | event |
| --- | --- |
| 0.37 (0.37) | The plan is ready. Hashing took 0.11 s, the step table 0.05 s, locating 0.08 s and planning 0.09 s. |
| 0.75 (1.09) | The owners have their partitions. Splitting took about 0.07 s of CPU; the confirmation of the inputs shared the core. |
| 2.1 | 99% of the steps have executed, but only 18% have settled. |
| 2.1 to 2.7 | Most machines are idle, and almost nothing settles. |
| 3.1 (3.6) | Half of the steps have settled. |
| 4.10 (5.56) | The outputs are durable. |
| 4.45 (5.96) | The job has ended. |

So the limit is now the acknowledgement of records. Every group's write touches every node, so it lasts as long as the slowest replica or relay
takes. The busiest machines relayed both the control log and the grid, and lost up to 60% of their core to the host. A writer ran one write at a time and a
worker two, so each later batch waited for that node again.

Two changes followed. **Neither has been measured on machines.**

- A batch that has waited for earlier writes for 0.2 s overlaps them.
- The root sends the partitions before it confirms the inputs.

## Open

- The root still plans and splits the whole graph in one thread before any step starts ([its cost](serial-start.md)).
- A job with a budget makes its outputs durable only at its end, and is resumed if it loses an owner.
- A seal carries 8 bytes for each execution, which the root sorts. Owners could send them earlier.
- An owner plans its whole partition again if one of its homes fails before the first assignment.
- The dedicated coordinator and the intervals that grow with the workers remain, since deep graphs and jobs after three failures have one coordinator.

## The resulting design in detail

### Partitions

One node cannot assign, settle and bill the steps of hundreds of workers as fast as they execute them. If the first plan of a job has at
least 16,384 steps (`--min-partitioned-steps`), its coordinator therefore becomes the *root* of a partitioned run. A deep graph
also needs 1,024 steps for each time that one of its paths crosses between partitions.

From 8,192 inputs or lookups, one node of each of about √N groups reads their records for the root, which reads the rest itself if one is late.

1. The root cuts the N workers into about √N ranges with equal step counts. The steps of each range are a *partition*, and one of its
   workers is the *owner*. Memo hits stay with the root.
2. Each owner coordinates its partition like a run of its own, with its own ledger. It plans lost steps on its range and on the holders of
   their large inputs. Values and handovers pass directly between workers, whatever their partitions.
3. Owners tell one another when a step that another partition reads has settled or failed, and ask for lost values to be recomputed.
4. When every output is complete, the root stops the owners and collects a *seal* from each: its charges and answers. It accepts only a set
   with no message in transit, charges a key that several partitions used once, and publishes.
5. After the job has ended, the root collects the other outcomes, for sampled checks and for the next job's base.

Answers, bills and reports equal those of a job with one coordinator. While the job runs, its price may count a key once for each partition.

The job is resumed from its records if lost values depend on one another across more than eight partition boundaries, which counts as a
failure of its coordinator. From the third such failure on, the job is not partitioned. Neither is the rest of a job whose partitions
together [exceed its budget](../docs/billing.md).
