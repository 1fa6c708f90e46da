# Guards: timeouts, budgets, compilation and decoding

Times are from a 32-vCPU virtual machine at a load average of about 100 from other work.

## A timeout that cannot fail a job

Any fixed timeout fails a long step on a slow node, and a step that fails after N timeouts does too.
So a timeout only causes a retry, with four times as long. The coordinator keeps the count: on each
node it would let a two-hour step time out on a thousand nodes in turn. An execution that defeats the
fuel counter on every machine is therefore retried until its job is cancelled.

Cancellation was by run, so each execution got its own group. That also closed a race: a cancellation
that arrived just before the engine started was lost, and the periodic check now repeats it.

## Aborted executions and the budget

`spin forever` with `--budget 20` ran to its fuel limit, which is 2 million credits of work, and a
chain of tail calls or awaits was invisible until its step ended.

Charging for aborted executions was rejected: they have no record to claim, so two jobs could pay for
one, and the fuel at a stack overflow depends on the compiler. They stay free and count toward the
budget. The budget also caps an execution's fuel. A speculative tail call that reaches the cap is looked
up first, so a memoized chain is still free. Awaited thunks that finished before an abort are now
charged; they were memoized and nobody paid for them.

The budget bounds each execution, not the sum of those in progress, so a stopped job may have used up
to its budget in every slot.

## Compilation in a child process

A function of 347 KB with 20,000 locals that are live across 20,000 loops makes Cranelift allocate
without useful bound.

| option | verdict |
| --- | --- |
| Static limits on locals and blocks | Covers only the known patterns, and would become part of the semantics version. |
| A thread with a deadline | It cannot be stopped, and its memory cannot be told from the node's. |
| A child with `RLIMIT_AS` | The engine reserves tens of GiB of address space. |
| A child that polls its own CPU time and peak memory | Chosen. |

That module now fails after 14 s at 2.2 GB, while the node stays at 61 MB; a second step of it fails in
14 ms. CPython with NumPy (85 MB) used 269 of its 1,281 CPU seconds. The first job on a new node took
94 to 168 ms before and 116 to 235 ms after, in a development build. On Linux the child reads `VmHWM`,
because `ru_maxrss` is inherited across `exec`.

A compiler error or crash on a valid module was at first retried forever. Memoizing it would violate I2,
since another engine version may succeed, and failing at once would let one faulty machine fail a job.
The step is now aborted after three distinct nodes, and each node remembers the failure so that a large
job compiles only once a node. A child that is killed from outside, or cannot start, is still retried.

## Sharing the compilers

The four compiler processes served requests as they came, and each waiting module held one of Tokio's
512 blocking threads, which the store also uses. On one node with 4 slots, at a load average of 50, one
tenant submitted 200 modules and another then ran one. The builds alternated.

| | the other tenant's job | the 200 modules |
| --- | --- | --- |
| one queue | 9.3, 10.2, 11.1 s | 10.4, 11.1, 12.1 s |
| at most three modules of a tenant in it | 0.20, 0.34, 0.36 s | 12.0, 15.6, 13.8 s |

A fair queue that lends all four processes to a lone tenant would not cost that quarter, and was not
built: a compilation cannot be preempted and may take minutes, so a newcomer would wait that long.

## A client that stops reading

The server closes a connection after 120 s without a completed write. `TCP_USER_TIMEOUT` would need no
wrapper, but a test could not run it on a paused clock.

## Decoding a binary graph

Serde's derived decoders cannot carry a budget. A first pass over mirror types that borrow instead of
allocating measures the operations and literals. For 200,000 distinct operations (22.5 MB) it takes 13
of the 250 ms of `Graph::decode`, and finds 2.8 times the encoded size. The limit is 16 times.

## 101,000 files in an output directory

The memoized job takes 1.3 s, and the rest is the file system: `cp -r` of the same files took 8.8 to
16 s. But 42% of the client's samples were eight threads waiting for the lock of one staging directory.
With a subdirectory for each 1,024 files, alternating runs took 7.2, 7.7 and 6.7 s instead of 10.7,
16.7 and 12.5 s.

## The resulting design in detail

### Limits on errors

An abbreviated text keeps its start and its end, and says how many bytes it omits. No outcome depends on it.

| text | bytes that are kept |
| --- | --- |
| a name or a path in an error | 256 |
| a step's log together with its message | 10 KiB |
| each further error of a job that has 16 MiB of them | 600, and 200 beyond 48 MiB |

In a chain of tail calls that fails, only the first call and the last 65 record the log.

### Limits

Limits apply to a step until its tenant has its outcome. [Another tenant's outcome](../docs/billing.md#memo-hits) does
not lift them. A step whose outcome the tenant has is known to finish, so it is verified or recomputed without limits, as are its
ancestors and the thunks that it creates. If it then overflows the stack or fails to compile, as it may in another release, it is
retried with a stack of 1 GiB, higher compilation limits and finally the other compiler.
