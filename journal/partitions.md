# Partitions of a run

## The problem

One node plans, assigns, settles and bills every step of a job. With 200,000 steps on 240 machines it is saturated for 2.5 s.
In the intended design, that node is the *root*: it plans once and splits the plan, and about √N *owners* each run a `Progress` for one
*partition*. The scheduler's state machines for this exist. **No node uses them yet.**

## The design as built

| file in `crates/scheduler/src` | job |
| --- | --- |
| `partition/map.rs` | Cuts the homes into consecutive ranges with similar step counts. Steps that are settled or have no home form partition 0. |
| `partition/split.rs` | Builds each `Partition`: a graph with local indexes, homes, ranks, imports and exports. |
| `partition/exchange.rs` | Delivers entries between two owners in order and once, with epochs and sequence numbers. |
| `partition/seals.rs` | Accepts or rejects a set of seals, and charges each key once. |
| `progress/boundary.rs` | Applies and queues `Settled`, `Failed`, `Demand` and `Disagreement`. |
| `progress/partitions.rs` | Has the methods that the root and the owners call. |

**Imports.** A step of another partition has `Role::Import`, its computation hash, and an empty collection as a placeholder operation.
The target of a lazy edge is an import that nothing demands. A partition also lists its paid steps, since a payment covers ancestors in
any partition. Entries use global step indexes, and an error keeps its global cause.

**Demands.** Both owners assume a demand for an import with a planned consumer, so a job without losses sends one entry for each import.
An importer surveys a doubtful value itself. If no node lends it, it sends `Demand`, and the exporter recomputes it and repeats `Settled`.

**Records.** An entry leaves only after the records that were queued before it are acknowledged (I7). The driver takes a watermark with
each batch of records, and releases it afterwards. Only the exporter records a disagreement about a step.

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
| Adopted blocks have unreported claims | A successor adopts no statement yet, and claims every key again. |
| A removed duplicate loses its payer | Nothing is removed from a ledger. Tested. |
| A check executes an import | Refused, also in forks. Tested. |
| Recomputation takes a round trip for each level | **Open.** Nothing counts dependent `Demand` rounds. |
| Crash loops of owners escape their delay | **Open**, in the node. |

## Cost

A scratch program built, planned, shipped and settled 100,000 steps in chains of four on 100 workers, without partitions and with one report
for each step. Only the scheduler was fully optimized. Cachegrind counted 1,364.7 million instructions before and 1,367.7 million after:
31 more for each step, or 0.2%. The first version took 72 more. Testing for a boundary before the step's role, and not inlining a set lookup,
together saved the difference. The state of a step has the same size.

Splitting that graph, which has no imports, into ten partitions took 41 to 46 ms on a loaded machine, and 23 encoded bytes for each step.
`Graph::from_tables` validates each part again, and the parts are built in one thread.

## Next steps for the node

First, with all owners as tasks of the root:

1. Add a threshold of remaining steps to `ScaleOptions`: 16,384, and 4 in the simulation. Below it, and for a job with a budget, keep today's run.
2. In `prepare_job`, call `create_partition_map` and `split_run` after the first `update_plan` that assigns steps, and before any
   `poll_assignment`. Write that run's records, but never post its spending.
3. Give each partition a `RunDriver` with its own `RunId` and ledger seed, on `Progress::from_partition`. Partition 0 must be given the
   publications, records and stored selections again, through `find_local_step`. `apply_inheritance` takes global indexes and emits no
   events, so it must learn to translate them, skip imports and export its steps.
4. In `coordinator/records.rs`, use `take_records_with_watermark`, and call `release_entries` when that write and all earlier ones are
   acknowledged, also for an empty batch. Each crossing of a path waits for one such write, so write promptly while entries wait.
5. Pass `poll_owner_message` to `handle_owner_message`, and its reply to `handle_acknowledgement`. Call `resend_entries` in `tick`.
   An owner must keep running after `is_finished`, which covers only its own outputs. With `--execute-twice`, each calls `request_all_checks`.
6. When all owners are finished, each does what precedes `seal_settlement` today, and then calls `create_seal`. After `SharedPrefixes`,
   add them to the set and ask again. Resume the job if `UnconfirmedImport` persists, and treat `MissingCost` like `lacks_cost`.
   The node's reply must add the claim baseline, the provisional charges and the answers. The root uses the lowest baseline, and adds the
   earlier payments once. `count_memo_hits` subtracts those in each ledger; apart from that, the job's hits are the sum plus `duplicate_count`.
7. Build the report from the owners, with `get_global_cause`. End a sample whose fork `is_waiting_for_imports`, and use `resume_sample`.
   Arbitration, `cache_lazy_thunks` and every call of `get_thunk` need the whole graph. `create_manifest` has local indexes, and nothing
   merges manifests yet.

Still missing in the scheduler:

- A later plan of an owner uses all workers, not its range. So does the first one if a single home is unavailable.
- A key that two partitions waive counts twice in the waived totals, though not in the price.
- A seal carries 8 bytes for each execution, which the root sorts. Owners could send them earlier.
- Budget leases, replay of workers' reports, and adoption of block statements.
