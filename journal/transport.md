# Transport

## Problem

One-core machines pay about 0.15 ms for each peer that they contact. Heartbeats must not wait behind
a 100 MB plan or a saturated runtime. A paused peer must cost about a second, and a busy one nothing.
The simulation should exercise this logic, not a copy of it.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Protocol | TLS over TCP | QUIC: the design's measurement gave 370 MB/s against 830 to 1,090, and four times the memory for each idle endpoint. |
| What the simulation replaces | Only packet delivery | The whole `Transport`: failure detection and relay fallback would run only in production. |
| Head-of-line blocking | Three size classes, first in first out within each | Round-robin over all messages: equal chunks would all finish last, which stalls a pipelined broadcast. Not measured. |
| Batching | The writer yields once before it writes | A timer, which adds its delay to every one-step job. |
| Evidence of life | Replies and pongs | Any received packet: a peer that we hear but that cannot hear us would hold every call until its timeout. |
| The unit of silence | Ticks that this node executed | Elapsed time: a resumed node would declare all its peers silent. |
| Certificates | Each node issues its own from the CA key | A file for each machine: 1,000 files to distribute and renew. Nodes trust each other fully, so one stolen node key is as bad as the CA key. |
| A node's index | Given by the operator | Allocated by the cluster: a wiped disk would forget which node it replaces. |
| Is a local node running? | A lock that the process inherits | A process ID file alone, which can name an unrelated process after a reboot. |

Coalescing is what makes small calls cheap: 100-byte calls run at about 32,000 a second one at a
time, and 400,000 with 256 in flight, both ends on one thread. The grid's gain is not measured on
real machines. In the simulated network a multicast to 100 nodes leaves its sender as 27 packets.

## What failed

- **A restart without a reset.** After a power loss, the new process answered pings on a new
  connection, while calls waited on an old one with nothing left to retransmit. A simulated job hung
  on a lost reply, and asking whether TCP could do the same exposed this. The handshake now carries
  a nonce of the process.
- **The default key type.** `rcgen` generated P-384 keys, and handshakes took 85% of the CPU time
  when 200 local nodes started. Keys are P-256 now.
- **Large buffers with the system allocator.** 1 MiB calls ran at 370 MB/s, and at 560 to 690 with
  mimalloc, which the product uses. 100 MiB calls still run at 210 to 410 MB/s; the bodies are
  copied once to encode and once to decode. Bulk data moves in 1 MiB chunks, so this stays.
- **Transparent huge pages** took an idle node from 48 to 95 MB. Nodes with one slot or a small cache
  disable them.
- **`tokio::sync::watch`** wakes receivers in a random order that only an unstable feature can seed.
  `transport::watch` replaces it.
