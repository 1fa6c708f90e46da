# Spreading a hot object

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
