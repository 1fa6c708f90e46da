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
- **Transparent huge pages** took an idle node from 48 to 95 MB. Nodes with one slot ([no longer](step-cost.md)) or a small cache
  disable them.
- **`tokio::sync::watch`** wakes receivers in a random order that only an unstable feature can seed.
  `transport::watch` replaces it.

## The resulting design in detail

### Transport between nodes

Nodes exchange typed requests and replies over TCP with mutual TLS 1.3. The code is in `crates/transport`. Calls, failure detection
and routing sit above a packet interface, so the [simulation](../docs/simulation.md) runs them unchanged.

A request may be delivered more than once, so every handler is idempotent. A call ends with a reply, an error or its timeout. A
one-way message may be lost.

### Connections

Traffic is divided into three *lanes*, so that a heartbeat never waits behind a large object:

- The **urgent** lane carries the control log and pings, on a thread of its own.
- The **small** lane carries records, assignments, values and reports.
- The **bulk** lane carries the bytes of objects.

A node opens one connection for each peer and lane when it first needs it, or in advance when a plan shows that it will. It closes
the connection after 5 to 10 idle minutes. Large messages are split into frames, so small ones can pass them. A message has at most
1 GiB.

The key exchange uses X25519, because a slower handshake delays the first value on each new connection. Both sides present a
certificate from the cluster's CA, and then their protocol version, index and cluster ID. A node refuses a peer if any of these is
not what it expects.

### Failure detection

A refused or reset connection fails the calls to that peer at once. While a call is pending and nothing returns, the node pings the
peer. Only a round trip counts, so a one-way partition is detected too. The peer is *silent* after 1 s in a cluster of up to 16 nodes,
and after up to 10 s in larger ones. A node does not count the time for which it was itself paused.

This verdict is local to each node, and only steers its calls. The [control log](../docs/control-log.md) decides which nodes are down.

A link can pass pings but lose data, as with a wrong MTU, or a firewall that forgets a connection. If a peer's kernel acknowledges none
of the retransmissions on a small or bulk connection for 5 s, or for twice the silence timeout if that is longer, the link is *blocked*.
Both ends log a warning and close those connections. They count each other as unreachable until a ping of 10 kB returns on a new
connection. This needs Linux. A busy or paused peer still acknowledges, so its link is never blocked.

### Nodes that reach too few peers

Heartbeats test only the link to the leader. So each node also watches up to eight members, and pings one of them every 5 s. It asks the
leader to mark it down if, for 10 s, it misses several and reaches no majority of those that are up, or too few for three replicas.
Its jobs, steps and other roles then move to other nodes, 10 to 20 s after the fault in a small cluster. It logs the peers that it misses,
keeps its vote, and is marked up as soon as it reaches enough of them.

The leader keeps as many of these nodes up as a majority and three replicas require, so that the nodes that reach them can still write.
A node that misses only a minority stays up too.

A node that is up and has missed an up peer for 15 s sends its calls to that peer through the leader, and after 20 s without a majority its read
barriers ask the leader too, so its jobs continue. The peer remains the last choice for reads and replicas. Urgent traffic, one-way
messages and new packs need a direct link. Requests through such a node can be `unavailable`, and a client then uses another node.

### Detours

A single link can stall while both its nodes are healthy. When TCP's first retransmission fails, after about 0.4 s, the node repeats
the unacknowledged messages through a third node, until the link recovers. Such a *detour* carries no urgent traffic and no large
requests. It needs Linux, whose kernel reports each connection's state.

### The grid

Above 64 nodes, contacting every peer directly would cost too many connections and packets. So the node indexes fill a square *grid*.
A short message on the small lane goes along its sender's row to a *relay*, and from there along the target's column. A node therefore
keeps about 2 sqrt(N) such connections, and relays combine the messages for one target. If a relay fails, the call is repeated along
the column and then the row, and finally directly.

A relay adds a hop, so workers that exchange many values connect directly. Each node pings its row and column and the control log's
[hubs](../docs/control-log.md#failure-detection-and-elections) every 20 s, so that those connections are open when they are needed.
