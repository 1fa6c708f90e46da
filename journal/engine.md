# The engine: lifetimes, plans and handovers

2027-01-08. This replaces the stealing, straggler copies, drains, rounds and fuel-capped speculation of [scheduling.md](scheduling.md).

## Problem

The first scheduler had a rule for each case of one graph, and a second set of rules above 64 nodes. Intermediates were cache entries, so a small cache made steps recompute their ancestors repeatedly. Every steal took a round trip through the coordinator.

## Choices

| question | chosen | rejected, and why |
| --- | --- | --- |
| What keeps a value? | A hold, dropped by its last reader, and a loan across nodes. | Timed pins: no duration suits both a chain and a wide reduce. |
| Who balances? | Workers, by advertisement and request. | The coordinator: its reports lag by many steps. Random probes: idle workers would never be quiet. |
| In which order? | The earlier of the depth-first turn and twice the remaining path. | Either alone: one starts long paths last, and the other keeps a whole level live. |
| When to look up? | Beside the execution, ever more rarely while lookups miss. | A fuel cap: a step just above it ran twice, and then always waited. |

The rejected options were reasoned about, not built.

## Stragglers

The first scheduler copied a step that took much longer than others of its procedure, which also copies every step that is simply long. Now the slow
node decides, from the lateness of its own timer, and offers the copy as a handover. The execution's CPU time would also reveal a node whose cores are
contended, but the simulation has no such clock. A first version let the slow node ask for steps like any other, and 6 of 250 seeds then copied a step
wrongly or not at all. None did once other workers refused it.

## Components

Every module of `Node` could call every other. Typed views of one shared state would have kept every call site, and every cycle. Separate
types that hold their dependencies needed about 20 methods to move down, and the compiler now rejects a cycle. `Progress` has parts that own their state, but
settlement, charges and records still call one another through it.

## Wrong guesses

- Steps that still waited for arguments took the prefetch budget, and starved their own producers. Only steps that can use their inputs take it now.
- Cancelling any sampled check for a waiting step livelocked: a check that had awaited thunks was cancelled for those thunks. Such a check keeps its slot.
- The first handover took any step whose wait exceeded its transfer. `two-pass` moved 285 MB, against 116 MB at e766293. Asking first for steps without transfers, and counting a transfer twice, fixed that.
- Half of a 0.25 ms step's latency was the wake-up of its thread. Polling for 0.5 ms raised the efficiency of a stencil of 1,000 levels from 0.32 to 0.45 (0.26 at e766293; one 8-core machine). On two-core machines the polling is visible in profiles, and gains little.
- Asking only for steps without transfers left slots idle in 104 of 168 simulated seeds, against 71. Transfers under a quarter of the step's time are now accepted at once, which gave 75.
- About 1 in 400 seeds of the scheduling simulation never finished: a deep graph with a small cache, after a lost worker or an early cutoff. Marking more ancestors lost did not end it. The cause was on the workers, which kept the locations of dead values, so a recomputation fetched an evicted copy instead of waiting for the new one, and its miss started another wave. Workers now forget those locations, and [a survey](surveys.md) finds the absent ancestry.

## Figures of the first version

One idle 8-core machine, 4 nodes of 2 slots, `shapes --scale 0.1`, single runs in seconds:

| shape | e766293 | e8fe742 |
| --- | --- | --- |
| wide | 0.99 | 0.87 |
| stencil | 1.19 | 0.78 |
| two-pass | 0.97 | 0.98 |
| shuffle | 2.51 | 1.30 |
| long steps | 1.86 | 1.75 |

## What remains

- On 12 machines, a stencil takes about 7 ms a level with slots 17% busy, and `two-pass` is slower than at e766293 with slots 36% busy. Neither cause is known.
- The engine has not run on more than 13 machines.
- Staged lookups and delegated writes remain special cases.

## The resulting design in detail

### From submission to publication

1. **Prune.** The coordinator locates the graph's objects, checks that the tenant may read them, and looks up the computation
   hashes. It drops the steps whose results are known or not demanded.
2. **Plan.** It gives each step a worker and a position in that worker's order.
3. **Assign.** It sends each worker its steps in a few *assignments* of growing size, so that work starts early. Assignments
   take precedence over reports, and continue while the description is stored and the job's `Start` is committed. Workers
   execute meanwhile, but write no record and hand over no step until then. The records of the inputs are written
   back to their replicas in the background. Only the submission's reply, the acceptance and the publication wait for that.
4. **Execute.** Workers send each value to the workers that need it. They record outcomes under resolved keys, and report them.
5. **Settle.** The coordinator checks that each step used exactly the recorded values of its arguments. The step is then
   *settled*, and is recorded under its computation hash. Outputs are copied to three nodes.
6. **Publish.** One entry in the control log publishes the outputs and finishes the job.

### The plan

The planner guesses each step's time and result size from the sizes of the stored inputs. No result depends on these guesses.

It first joins steps into *chains*: steps that run one after another, and need only what the earlier ones produced. Splitting a
chain would move bytes and gain no parallelism, so each chain is placed as a whole.

It then places the chains one level of the graph at a time. The chains of a level can run together, so each worker gets a quota
of every level. A chain goes to the worker where it moves the fewest bytes if that worker's quota allows it, and otherwise to one
where it finishes early. That worker is its *home*. The client runs the same planner before an upload, and sends each file to the
home of its first consumer. A small upload uses only about eight neighboring workers, so a graph that is uploaded in shards keeps
its reductions local.

Steps with a stored input of 1 MiB or more are first balanced among the holders of their inputs. A full holder passes steps on to
their other holders, which makes room for the steps whose input has only one, such as a striped blob.

A worker starts its steps in depth-first order, which keeps few values in memory. Steps on a long path are moved forward, so that
the path does not end last.

#### Wide steps

A step that reads values from a large part of the cluster can take longer to receive them than the rest of the job takes to run. From
48 workers on, a large plan reserves a *gatherer* for such a step: a worker that gets no other step and takes no handover. It is the
fastest of a dozen workers, which the coordinator asks while it prepares the job.

Producers send those values to the node of their [grid](transport.md#the-grid) row that is in the gatherer's column. These *forwarders*
combine the values, and together have 4 MiB in flight. So the gatherer opens no connection, and still answers other calls promptly.

#### Memory and disk

Each worker advertises its memory for steps and the size of its file system in the control log. A step declares only upper limits,
so its first execution may go anywhere. If that lacks memory or disk, the worker reports how much the step asked for. The step then
goes only to workers that have that much, the largest first, and so do its checks and recomputations in the same run.

One function, `place_step`, decides whether such a step is assigned, waits or is aborted. The timeouts are listed under
[memory](../docs/isolation.md#memory) and [full disks](../docs/storage.md#full-disks). A worker whose disk is full gets only probes until it accepts one.

### On a worker

A step waits for its arguments, then for the transfer of its inputs, and then for a slot. Inputs are fetched ahead of time, up to
`--prefetch-budget`. Larger ones are streamed, and a step that waits for bytes lends its slot to another. A step with many
inputs gathers them from all their holders at once, while its other inputs are still being computed.

Once a step's arguments are known, the worker can look up its resolved key. A hit saves the execution, which is called *early
cutoff*. A lookup costs a round trip, so steps wait for one only while the run's lookups tend to hit, or if they would fetch large
inputs. A skipped lookup costs an execution, but changes neither the answer nor the price.

#### Lifetimes of values

A value is *live* while a step on any node may still read it. A live value is written to the disk if memory runs short, but is
never evicted. A small cache therefore costs disk writes instead of recomputation.

A value of up to 1 MiB is pushed to its consumers. A larger one is *lent*: the consumer fetches it, and the producer keeps it live
until then. A worker that will send many values to one node connects to it in advance, and uses no [relay](transport.md#the-grid).
A value that is no longer live stays cached for later jobs, unless recomputing it is cheaper.

#### Batches of records

A batch of records costs a message and a sync on most nodes, whatever its size. So a worker lets its batch grow for up to 0.8 s
while steps keep finishing, and writes the last batch of a run at once. No step waits for a record.

In a large cluster, such a batch would still give each node only a few records. A worker or coordinator then sends it to the *writer* of its
*group*, which is its row of the [grid](transport.md#the-grid), or the whole of a cluster without a grid. The writer writes the group's
batches together. Members take turns as the writer and keep no state for it: after a failure, the sender writes its batch itself.
A group's write of at most one record for each node goes on to the *cluster's writer*, which combines those of all groups. If it has not answered after 2 s,
the group's writer writes the records itself. An [outlier](../docs/scheduling.md#slow-nodes) is passed over for either role.
A batch that has waited for earlier writes for 0.2 s, or 0.5 ms for each node if that is longer, overlaps them.

### Handovers

The plan rests on guesses, so workers correct it. A *handover* moves steps that have not started from a busy worker to an idle one,
without the coordinator.

1. A worker whose steps would wait long for a slot advertises that to some peers. Once its queue has emptied, it tells a peer again
   when that peer is idle and a step is worth moving to it, or after 2 s.
2. A worker with an idle slot asks an advertiser for steps, preferring those that are cheap to move.
3. The busy worker gives up a step if moving it is clearly faster than waiting. It removes the step before sending it, so no step
   runs twice.

Sending an input costs its holder about as much time as receiving it. If that is longer than a step takes, the step moves only if
it would wait many times as long. The receiver reads a stored input from another replica, or from its shards.

From 48 workers on, the coordinator of a large run is busy enough, and takes no steps itself unless one fits on no other node.

An idle worker also gets a copy of an execution that mostly waits, and the first result is used. A node that stays much slower than
its peers gets no steps. [Slow nodes](../docs/scheduling.md#slow-nodes) has the rules.
