# The serial hops of a small job

## The problem

A one-step job took 65 to 80 ms on 240 machines, against a target of 40. [A trace](serial-start.md#missed-targets) had shown 34 one-way hops in sequence.
A simulated cluster of 81 nodes, in which a hop takes 3 ms and a disk no time, counts them exactly. It showed a case that the benchmark hides, since that names one module
again and again: **a job whose node had not located its inputs in the last second took 43 to 50 hops.** It read their records twice, wrote them, and passed a barrier, all before `Start`.

## Each change

These counts omit the client's two hops. They vary with the nodes' positions in the grid. `serial_hops.rs` in `crates/node/tests/cluster` limits them.

| change, cumulative | recent inputs | the node's first job | a new upload on another node |
| --- | --- | --- | --- |
| None | 24 to 28 | 42 to 43 | 43 to 50 |
| The first three below | 18 to 21 | 22 | 24 to 30 |
| The last one | at most 20 | not counted again | not counted again |

The first three were built together. Their own gains are read from the traces.

1. **`Finish` replaces the barrier after an output's record:** 6 to 7 hops, and the wait for the leader's next round.
2. **Few inputs are confirmed beside `Start`,** as many already were: 16 hops. The confirmation starts with the location instead of after it, so it ends when the outputs are durable.
3. **The leader sends a commit directly to its proposers,** while the log is not busy: one hop for each of the two entries, unless the proposer is a relay.
4. **`Start` does not wait for the lookups** of at most 64 steps. The output's copies still do, so this gains up to 2 hops, and only with recent inputs.

Commits 2d6afc0f and the one with all four alternated four times on an idle 32-core machine, without link-time optimization. A hop costs little there.

| p50 of `hashfold-bench latency`, ms | before | after |
| --- | --- | --- |
| 8 nodes | 6.4, 6.5, 5.7, 6.4 | 5.5, 5.3, 5.5, 6.2 |
| 72 nodes | 17.1, 17.1, 17.8, 18.6 | 15.6, 15.8, 16.1, 16.6 |

**These changes were not timed on machines here.** At 1.9 ms a hop, 20 to 22 hops with the client's would be 38 to 42 ms.

## Why the condition is as strong as the barrier

After its barrier, the writer of an object's record checks two things in its copy of the log. The record's nodes must count in the current view, and the object's copies are
confirmed again if a tenant with a grant has a tombstone for it. Nothing else is read.

A `WriteCondition` has the view's version and the number of ended removals, which are all that write tombstones. The coordinator reads it at the submission. A worker that has the
same numbers before its write makes both checks without a barrier, and reports the output as *conditional*. The entry with `Publish` and `Finish` follows that report, and begins with
`ExpectWriteCondition`. Both numbers only grow. So if the entry still finds them, a barrier would have shown the worker the state that it used.

- After a rejection the coordinator persists every output again, with barriers. So a cluster that is never quiet costs one entry and one write, and cannot starve a job.
  That cost is why a job with more than 64 outputs has no condition.
- A successor has no condition, and takes a conditional output as not durable. A partitioned job has none, since its owners would keep it after their root's failure.
- Only blobs are written this way. A tree's record must follow the acknowledgement of its entries.

A coordinator that reaches only the leader can now finish a small job, where its barrier used to fail until the job moved.

## The inputs' confirmation

A small job used to be refused if its inputs' records could not be written. It now starts, as a large one does. Its reply and its `Finish` still wait for the confirmation, and its acceptance needs one
that succeeded. If the first failed, or the coordinator changed, the job tries again before its end.

The test of the acceptance's confirmation had [passed without it](tail.md#next). The reason was its five nodes: a coverage by replicas writes the records itself. The new test has seven, and fails without it.

## Rejected, without being built

| option | why not |
| --- | --- |
| A condition on the job's own tenant, with a barrier if the record has another's grant | The job's latency would show whether another tenant has the same result. |
| Replicas confirm their own view after the sync | It would spare uploads the barrier too, but leaves the tombstones unchecked, and changes the proof of confirmed repairs. |
| Only the worker looks a step up, while it executes | A recorded step that is shorter than its lookup would execute again. |
| Direct messages for small jobs, instead of the grid's two hops | It saves 4 to 6 hops, but needs connections between all pairs, and an idle link has taken up to 2 s to wake. |
| A relay forwards acknowledgements before its whole group has answered | It doubles the leader's packets, and only machines could show its gain. |

## The audit on one machine

**Both of its targets are still missed.** The runs above also timed `audit --data-size 2GB`. The only change for it is that three passes at a job's end skip the inherited steps, which had taken 13 ms in a profile on a loaded machine.

| | before | after | target |
| --- | --- | --- | --- |
| First run, rooflines | 4.2, 4.9, 3.8, 4.0 | 3.9, 3.9, 3.9, 4.3 | 2.5 |
| Unchanged graph, s | 0.09, 0.09, 0.08, 0.08 | 0.08, 0.08, 0.06, 0.07 | |
| Next night, s | 0.21, 0.22, 0.22, 0.21 | 0.20, 0.20, 0.22, 0.22: within the noise | 0.12 |

One trace and one profile on a loaded machine show what remains.

- **The first run.** Its 16 slots used 11.6 s of CPU time, which is 0.72 s each, or two rooflines. Compiled WebAssembly took 5.5 s and BLAKE3 1.4 s, and no function of the node had 2%.
  Ten slow steps took 0.33 to 0.5 s each, and the last started late, so the last 0.35 s had almost no other execution.
- **The next night.** The root took 58 ms until `Start`, the executions 70 ms, the final sum 55 ms, of which 32 ms were its own execution, and the end 28 ms. The client took about 35 ms.

Starting steps with a rare operation first would remove most of that tail. We rejected it: it finds these ten only because the benchmark passes their work as an argument, and a step that is slow because of its data looks like any other.
