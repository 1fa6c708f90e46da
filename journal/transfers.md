# Spreading a hot object

The trees of this entry now carry only objects of one chunk. [Downloads](downloads.md) have replaced them for larger blobs.

## Problem

Thousands of steps read one reference set. If every node pulls it from the three holders, the time
grows with the node count. The target is 1.5 times one copy over one link, with at most three copies
sent by any node.

All figures are from `examples/measure` in `crates/replication`, with links capped at 300 Mbit/s by
`tc` on one overloaded machine. One copy of 160 MiB takes 4.7 s.

## Options

| option | 160 MiB to 16 nodes | 2 MiB to 64 nodes |
| --- | --- | --- |
| pull from the holders (`pulls_from_holders`) | 25.8, 24.3, 24.1 s | 1.83, 1.44, 1.63 s |
| trees that each source builds as readers arrive | 5.29, 5.32, 5.24 s | 0.60, 0.45, 0.58 s |

A tree planned by the coordinator was not built. The source already sees every reader, including
those of other jobs, of run-time steps and of repair, and needs no replanning after a failure. The
cost is one redirect for each reader.

A binary tree cannot meet the target for a long blob, because two children halve a link. A chain
cannot for a short one, because each hop adds a chunk's time. One rule covers both: a reader joins
where it is expected to finish first, with a hop costing one chunk and a sibling the whole object.

The 2 MiB case takes 8 to 10 times one copy, and misses the target. With two chunks there is almost
no pipelining, and each hop opens a TLS connection. Smaller chunks would help, but the chunk is also
the store's unit of verification.

## What failed

**Charging a sibling half the object.** With 40 MiB on 64 nodes, chains longer than 20 branched at
the source, which slowed the existing chain too: 2.1 copies sent, in 3.6 and 4.6 s. With the full
charge a node sends 1.1 copies. The times, 2.1, 4.3 and 5.6 s, were dominated by a load average of
60, so the gain in time is argued and not measured.

**Waiting for a whole forwarded batch** can deadlock, since the trees of two objects order the same
nodes differently. A forwarder replies once any object of the batch is there. For the same reason a
reader takes its download permit before it joins a tree, and forwarded reads hold no window.

## A slow forwarder

One link at a tenth of the rate would make every later reader take 49 s. Comparing a node's rate
with its earlier rate was rejected: after a stall upstream, all descendants would see a drop and
move to the source together. Instead a reader races its parent against its grandparent for a few
chunks. Only the slow node's own child can win. All other readers then took 5.2 to 5.8 s, and a
healthy chain sends about 6% more bytes for the lost races.

That race needs about 11 chunks, so a slow forwarder of a shorter object still held its subtree: 15 to 30 s in a simulation in which its
link needs 10 s for one copy. Now a waiting reader asks its grandparent, after 250 ms and then ever less often, whether it has the whole object. From
then on the parent is hedged like any source, and the subtree finishes within 2 s.

The first version made the slow node itself hedge. It alternated between two sources eight times, queued a copy on its link each time, and
reported the object as missing after 130 s. The question now travels on the bulk lane, so its answer waits behind the reader's own data.
A reader that slow also alternated between two holders, and missed an object of which its link carries a copy in 10 s. No hedge now returns to a source that was late.

## A cycle of forwarders

On 72 local nodes, 40 readers of a 2 MB object waited for 30 s on a cycle of five nodes. Each tree is acyclic, but each holder has its own,
and a reader that hedges stays in the first while it joins a second. A test with two trees in opposite order waited until its calls timed out.

- **One tree for each object** needs one node to plan it, which every read would wait for and which can fail.
- **Ordering by node index** is free, but the trees are built in order of arrival, so half of their edges would be refused.
- **Ordering by depth** was chosen. A download publishes one depth, a request carries the reader's, and a forwarder lets it wait only while
  its own is lower. Every edge of one tree satisfies that, so a healthy broadcast sends the same messages. A download that waits for other
  objects, for a permit or for the rest of its batch, publishes the greatest depth, which excludes cycles across objects too.

A node that moved deeper into a second tree would detach its subtree. So once it has a position, it reads further holders directly.

## The resulting design in detail

### Transfers

A node downloads an object once, however many steps need it, and verifies every byte on arrival. It tries the nodes that the caller
suggests, then the holders in the record, and finally asks every node. A range read moves only the 1 MiB chunks that cover the range.
A caller that knows only the hash learns the kind and the size from the source.

A node requests chunks ahead of need only while fewer are outstanding than eight, plus those that arrived in the last 100 ms. So its transfers
fill its link without a long queue, behind which its heartbeats would wait.

When many nodes fetch one object, its source arranges them in a *broadcast tree*, in which each reader forwards chunks as they arrive.
A reader waits only for a forwarder of a lower depth than its own, so the trees of several sources cannot form a cycle.
A reader whose forwarder dies or is slow moves to another source, and its subtree stays attached. On links of 300 Mbit/s, sending 160 MiB to 16 nodes took 1.13 times
as long as one copy ([the measurements](component-measurements.md#replication) of `examples/measure`).
