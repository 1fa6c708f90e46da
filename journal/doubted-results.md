# Results that the cluster has reason to doubt

## The problem

Fault injection on a local cluster of five nodes showed wrong results with the status `ok`. After a node
became suspect, a new job got 307 to 593 wrong results of 3,000 from the memo table. Published descendants
of a faulted step got receipts. One flipped bit in shared code passed `--execute-twice`, and got two healthy
nodes marked suspect. Run-time thunks and failed jobs were never sampled.

The options below were compared by reasoning. Only the chosen ones were built.

## Which records rely on a suspect

| option | verdict |
| --- | --- |
| Scan every record table after a suspicion, and pass a mark up the parent edges | Precise for awaits, but no hit is safe until the scan ends, and records do not name the compiling node. |
| Store every node behind an outcome | A wide reduction depends on the whole cluster. |
| Store a witness: executor, compiling node, the number of suspects known, and whether thunks were used | Chosen. The test needs only the record and a short list. Static edges are covered by requiring hits for all demands, which faults already did. A step that used thunks is executed once more after each suspicion, mostly on hits. |

A record of format version 1 has no witness, so it counts only in a cluster that never had a suspect.

A run carries the list of suspects with which it began, and restarts from the records when the list grows.
Taking back settled outcomes inside the scheduler would have been a second recovery path.

## Reaching published descendants

| option | verdict |
| --- | --- |
| Record static edges as parents | A write for each edge of every job, and nothing for existing data. |
| Walk the ancestry at each lookup | Lookups would stay slow for ever after the first fault. |
| Sweep all jobs, and refuse lookups meanwhile | One fault would stop all lookups for as long as years of jobs take. |
| Sweep all jobs, and review a requested result's job first | Chosen. A lookup costs one comparison more while no review is pending. |

The sweep keeps no cursor. A new leader starts again, and each job's reviewer remembers its answer.

A result that could not be executed again was first reported as `failed`. That was wrong: an input on a
node that is down says nothing about the step. It is now `unconfirmed`.

## Results that no review reaches

The first design assumed a result right once the sweep had ended. The simulation found two faults in that. A wrong
result whose jobs were released stayed `ok`, since the sweep skips a job without a description. And one job whose
inputs were unreachable kept the sweep from ending, so whole lookups were unavailable for ever (3 of 2,000 seeds).

| option | verdict |
| --- | --- |
| Keep the descriptions of released jobs | Their inputs may be deleted, so a suspect's results still could not be executed again. |
| List the outputs of jobs that cannot be reviewed, and withhold those | A lost report or a cancelled job has no such list, and another job may have the same step. |
| Check the origin's job at each lookup | A record read for every key, for ever after the first fault. |
| Return only what the log confirms for the current faults and suspects | Chosen. Whatever goes wrong in a review withholds a result. It costs one row for each publication of a cluster that has had a fault, written again after each later one. |

`not_found` would have needed no new status, but it reads as a lost result. `determinism_fault` is final, and most
of these results are right.

I first let requests wait until each job's review had been attempted once. A test with a step that no node could execute
then hung, because an attempt need not end. Requests now wait only while the sweep makes progress.

## Checks and blame

A second shared compilation for checks would save compiler time, but two faulty compilations would have
to be told apart. Each checking node compiles for itself, outside its slots, and caches that.

A wrong result from imported code is executed on the compiling node with the same code. If it is wrong
there too, that node is at fault. If it is right and the code's checksum is the same, the executor is.

Witnesses were first matched with evidence by node alone. A test then blamed a healthy node: it had given
the wrong outcome with shared code, and the right one with its own during the review, and the second
witness replaced the first. A witness now has a checksum of its outcome.

## Samples

Sampling when a run's driver is dropped covers nested runs and every way in which a job ends. To survive a
crash, a job notes its sample in the batch of its `Finish`, and removes the note afterwards. A job without a
sample, which at 1% is nearly every small one, writes nothing more.

## Result

The same scenario now gives the second job no wrong result of 3,000. On data that the earlier release wrote
with one suspect and 272 wrong outputs of 1,500, the first lookup after the upgrade took 1.4 s on a shared
machine, and none of them was `ok`.

## The resulting design in detail

### Checks

No part of a step is checked on the node that executed it. If no other node can execute, a job waits for one to return, and `verify`
fails after 20 s. Both fail at once if no other member has slots. If the record that names the executor is unreachable, two nodes
check the step. A check also fails after a minute, and says why, if only the step's executor has the memory for it.

A cluster of one node, which is for development, has no other node. It repeats its own executions, which cannot confirm that the
machine computes correctly, and says so: the command line and the Python package warn, and the HTTP response has the header
`Hashfold-Check: same-node`.

A check that reaches [its timeout](../docs/sandbox.md#the-timeout) with more than twice the recorded fuel is a determinism fault too. So is one
whose tail calls differ from the recorded ones and then reach the limit on thunks.

A run-time thunk is sampled by the node that awaited it, at any depth. If that node stops before the job's sample has ended, the steps
and thunks that may have led there are all checked, and their thunks are sampled again.

### Suspects

After a fault, a third node executes the step. Its result does not lift the fault, but it identifies the faulty node: the one
that the other two contradict becomes *suspect*. If the error was in compiled code, the node that compiled it becomes suspect
instead. Fewer than half of the nodes can be suspect at once. A member that reuses a removed node's index
may be another machine, and a step that awaited thunks may have received a wrong value. In these cases the node becomes suspect only if it
repeats the error, or errs again after its results were doubted. A member with a new disk counts as the same machine.

A suspect executes nothing, even with a new disk, until it is removed and joins again. An outcome that only a suspect or its
compiled code produced is no longer a memo hit, and neither is anything derived from it. Running jobs continue from the
records that still count.

If no member can be proven faulty, for example because the compiling node is down, or if there are too many suspects, no node becomes
suspect. The earlier outcomes and the shared code of the executor and the compiler are then doubted in the same way. Both still
execute. One that was down is tested if it returns within an hour.

Only the step's record names its executor. While all of its holders are down, the search for the faulty node waits for them, also across
restarts.

### Reviews

A fault or a new suspect casts doubt on every earlier publication. The cluster therefore *reviews* every job: it executes again,
free of charge, whatever the job's results owe to a suspect. It faults the results that differ or depend on a faulted step, and
*confirms* the others. If the records that lead from a fault to its dependants are unreachable or number over 3,000, the review
also executes again every step that used run-time thunks, and a running job does so before it finishes.

Reviews run in slots that no job needs, newest job first. A review that has not finished after 30 minutes continues like a job.
A request for a doubted result does not wait for that: `wait` has its job reviewed at once, and a lookup only its own results. A lookup
waits for up to 10 s, and is then `unavailable` and safe to retry.

A review executes the suspect's steps, and recomputes their evicted inputs. The caches [keep small values](storage.md#caches) that
spare many steps. With 20 nodes, evicted intermediates and a suspect that ran 5% of 24,120 steps, that took 1.4 to 1.7 executions for
each of the suspect's ([method](review-cost.md)). Long chains can take far more.

A result that no review has confirmed has the status `unconfirmed`, with exit status 3. If the review needs nodes that are
down or runs long steps, the status ends when the review does. If the result's jobs are all released, or their inputs are
lost, run the graph again to confirm or fault it.
