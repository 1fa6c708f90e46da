# What limits a large run: batches, owners and the coordinator

2027-01-08. This follows [engine.md](engine.md). The machines have two cores, and their traffic passes through software
tunnels. Unless stated otherwise each figure is one first run, and equal runs differ by up to 30%, so small gains are unproven.

## Problem

On 12 machines every shape took about five rooflines, and 96 machines were hardly faster. Nobody knew why.
Three instruments found the causes: a log line for each execution (`HASHFOLD_LOG=execution=trace`), drawn as busy slots over
time; each node's messages by method; and `perf` on every machine.

On these machines a packet costs 100 to 200 µs of CPU, in the tunnel, in exits to the host and in wake-ups. One connection moves
82 MB/s, and four into one machine move 220 MB/s. A ring of 67 machines that only spins for 0.4 ms and exchanges 1,500 bytes with
each neighbor over bare sockets takes 2.95 ms a level. The benchmark's roofline allows that stencil 1.1 ms.

## Changes, in order

| change | case | before | after |
| --- | --- | --- | --- |
| A worker's batch of records grows for up to 800 ms, instead of 25 ms. | `pipeline`, 12 machines, 60,000 steps | 3.28 s | 2.61 s |
| | `stencil`, the same | 5.26 s | 4.30 s |
| The coordinator delegates its large batches at every cluster size. A change to repair landed at the same time. | `pipeline`, `stencil` | 2.61, 4.30 s | 2.03, 2.62 s |
| Execution threads have a higher nice value (7 here, 5 now). | `pipeline`, `stencil` | 2.03, 2.62 s | 1.74, 2.85 s |
| Threads do not poll. They now poll while two thirds of their polls succeed. | `stencil`, 30,000 steps, three runs | about 560 µs of CPU a step | 471 µs |
| The planner contracts chains. | `pipeline`, 96 machines, 200,000 steps | 4.43 s, 4.3 GB moved | 4.17 s, 3.6 GB |
| Assignments precede reports, and operations are encoded without a copy. The resident heap landed at the same time. | the same | 4.17 s | 3.34 s |
| An upload keeps a home's surplus inputs in runs of 16 MiB. | `stencil`, 96 machines | 11.45 s, 3.4 GB | 8.72 s, 0.33 GB |
| X25519, connections to consumers opened in advance, and a coordinator that takes no steps. | `pipeline`, `stencil` | 3.34, 8.72 s | 3.01, 7.81 s |
| Assignments continue while the description is stored. | `pipeline` | Slots idle for 0.35 s | Not timed alone |
| A group's owner combines its workers' records. | `audit`, 96 machines | Not timed alone | A worker sends 2 to 10 messages to owners |

## Wrong guesses

- Delaying TCP acknowledgements (`TCP_QUICKACK` off) was to halve the packets of a stencil. It gained nothing: 2.05 s against about 2.0 s.
- Sending frequent deliveries without a relay gained nothing at first (9.71 s, then 11.45 s). Each input of a tile was on another
  node, so tiles moved at every level and few pairs of nodes were frequent. An upload that is small for its cluster had been cut into
  runs of 100 KB.
- A quota for each level looked harmless for chains. It split them, because a node's chains have another total cost at each level.
- The pipeline's remaining 2.4 GB are not split chains. They are the inputs of its final reducers.
- The idle slots of `pipeline` looked like a poor plan. The workers had run out of assignments, and then stole each other's steps,
  while the coordinator worked through one burst of reports for 350 ms.
- Certificates were on P-256, so handshakes were believed cheap. The key exchange still used P-384, at about 0.8 ms a handshake.
- Four times the expected record messages came from the upload before the job: it had marked healthy nodes as slow for 10 s.
- Neither the nice value nor polling changes the efficiency of a local stencil of 0.25 ms steps measurably (0.23 to 0.32 on four
  nodes that fill eight cores, 0.37 to 0.51 on two).

## Owners

The plan was an owner for each group that locates, plans, settles and recovers. Only the writing of records was built.
An owner keeps no state, so losing one costs a timeout of 1 s and a direct write. It replaced the deferral of calls in relays.

The review's model said that a free coordinator gains 7% at 1,000 nodes, for steps of 7 ms. That does not hold for steps of 0.2 ms.
A step costs its coordinator about 390 bytes on the wire: 85 to assign, 125 to report and 180 to record. With the tunnel that is
about 12 µs, so 200,000 steps take over 2 s on two cores, however many workers there are. The shapes' rooflines on 96 machines are
0.2 to 0.9 s. Owners that settle their own steps are the way past that. They need settlement across groups, a ledger for each
owner, and replanning across owners, and were not attempted.

## Wide steps in real workflows

The last step of `bwa` reads 1.8 GB from 1,000 producers, and took 23 s on 12 machines. Only 128 MiB of its inputs moved while their
producers ran, and the rest came through one connection at a time. A waiting step now gathers up to three quarters of the memory
cache, and a streaming one requests five arguments ahead.
