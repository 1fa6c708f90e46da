# Continuations: moving to the data, charges, and faults

Times are from a 32-vCPU virtual machine at a load average of about 100 from other work.

## Moving a suspended step

A step that awaited a 1 GB value streamed all of it, although replaying the step on the holder takes
microseconds. Tail calls already moved.

| option | verdict |
| --- | --- |
| Decide when the await returns, by the values' sizes | Moves a step that only passes the value on, or asks for its size. |
| The worker returns the step, and its coordinator reassigns it | The first plan. The report must carry the earlier tail calls, their unrecorded executions and the charges, and the planner must learn of inputs that are not in the graph. Not built. |
| The worker evaluates the step's own resolved key as a nested run, started on the holder | Chosen. Tail calls are placed the same way. The tail calls and charges stay where they are, the awaits are memo hits there, and the ledger counts each key once. It needed one hint in the scheduler. |

The trigger is a read: after 1 MiB of remote bytes, the rest is assumed to follow. A replay reads the
first awaited value again before it knows of the second, so a step that moved for the second would
move back. It therefore moves again only for twice the bytes, which also bounds the moves.

Six readers of 32 MiB values on ten node processes: five moved, the sixth started at its value, and
the job transferred 5.6 MB. Streaming the five values is 168 MB. The price equals that on one node.

The first in-process tests saw no move. A simulated execution cannot block, so it fetches a whole blob
at its first read of 64 KiB, and never reached the threshold. That read now counts as the whole blob.

## Nested awaits were quadratic

`perf` on 4,000 nested awaits showed the serialization of `Charge` at the top of user time. Each level
passed the charges of all deeper levels up, 8 million in total. Sums would be linear, but two parents
may await one thunk and must pay once. A nested run with 64 or more now sends them to the job's
coordinator, and waits for its reply so that the total is complete before the job ends.

Seconds in a development build on two cores, alternately:

| depth | before | after |
| --- | --- | --- |
| 1,000 | 0.38, 0.35, 0.55, 0.58 | 0.26, 0.53, 0.45, 0.40 |
| 4,000 | 1.74, 3.04, 5.28, 4.40 | 1.13, 2.92, 2.46, 1.79 |

Four times the depth took 8.1 times as long, and now 5.0, by the medians. A wrong guess: that the
ticks and probes of thousands of waiting runs were the rest. With a tick of 30 s instead of 0.5 s, a
release build took 2.1 to 5.1 s against 2.2 to 5.4 s. What remains is spread over a lookup, two record
writes, two executions and their thread wake-ups at each level.

## A fault must reach every parent

A record kept 64 parents, and a fault listed 4,096 keys. The 65th step that awaited a faulted thunk
kept its outcome, and later jobs used it.

| option | verdict |
| --- | --- |
| No limit in the record | 10,000 parents make 320 KB, which every write returns and rewrites. |
| Check a memo hit's descendants once the cluster has a fault | Needs a new record field, slows every hit for ever after one fault, and misses a step that has already settled in a running job. |
| Keep the limit in the merge, and let the writer use an overflow record when the reply is full | Unsound: a substitute's parents are dropped when it hands its record to full holders. |
| The same, but only a writer's parents are ever refused | Chosen. The stored format is unchanged, and a key with fewer than 64 parents costs nothing more. |

There was also a race: a parent recorded after the search, but before its node knew the fault. The
search is now repeated after the fault has propagated, until it finds nothing new. [A test](bugs/kb71-new-parent-misses-fault.md)
covers that race. The cost is that a fault's size in the control state has no bound but its dependents.

## The resulting design in detail

### Thunks created at run time

A tail call whose inputs are local runs at once in the same slot. Awaited thunks form a nested run, which the awaiting worker
coordinates with the same planner. The awaiting step gives up its slot. Its instance is kept for a short time if a thread is spare,
and is otherwise replayed from its start once the values exist.

A step that reads large awaited values on another node is replayed there, if that is cheaper than transferring them. Its result and
price do not change.
