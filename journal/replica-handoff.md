# Handing off and dropping replicas

## Problem

A write passes over a node that does not answer, so data lands on substitutes. They must forward it
(I6) and may then drop it (I8), while nodes disagree about who the holders are.

## Dropping a copy

"Drop after three nodes ahead in the order confirm" is not enough when "ahead" depends on the view.
A draining node hands off to nodes behind it, while one of those, with an older view, hands off to
it. Each confirms to the other, both drop, and two copies remain.

| option | result |
| --- | --- |
| confirm only as a holder, with a view version at least the sender's | Needs views that never go back, which a restart does not give. Not built. |
| mark the copy before asking, and confirm nothing that is then dropped | Needs no view. Chosen. |

`crates/replication/tests/drop_model.rs` lets five nodes hand off to any three others at any time.
Three copies always remain, and the checker finds a loss once a marked copy may be confirmed.

## Finding what to forward

A durable queue of substituted keys would add a write to every substituted record. Instead a node
keeps, in memory, the ring segments in which it has records, and scans those of which it is no
holder. After a restart it assumes all segments. The same pass rebalances after a join or a drain.

Repair is driven by the holders of the bytes, not of the object's record. The store keeps each
copy's position, so a node selects the affected objects without a message. The node that lacks a
copy pulls it and merges concurrent requests, so the holders elect no repairer.

## What the simulated tests found

- **A false "not found".** A search asked the holders and then the substitutes. A handoff between
  the two rounds hid the record from both. The search now asks the holders last. With that and a
  search width of nine nodes instead of six, 1,500 seeds pass.
- **Hedging the substitutes at once.** The hedge timer ran from the last acknowledgement, so the
  substitutes of a slow node were immediately called slow too, and the next write took 1 s. It now
  restarts at each hedge.
- **A mass copy inside the grace period.** The comparison after one node's restart also replaced
  another node that had only just gone down, and in hash order rather than last copies first. It now
  leaves those segments to that node's own repair.

## Last copies on no holder

Two seeds of the whole-node simulation left a returned result unavailable. In both, its bytes were
fine and its record was on running nodes.

- **3012338, and 3010235.** Three nodes with full disks acknowledged the record into preallocated log space,
  and were then marked down. A fetch asked such nodes, but a search did not. It now does when it is
  inconclusive, for at most 1.5 s, and counts only their hits. Asking them always would delay every
  search by the silence timeout of each dead node. With over 32 nodes down it asks none, which
  avoids a connection attempt from every reader to every dead node.
- **3049912.** One holder was draining when the other two were wiped. Repair and the counters skipped
  segments of which a node is no holder, so the cluster reported full replication with one copy. Both
  now cover every segment that a node has. Our first guess for the missing handoff was its backoff.
  A trace showed it waiting in one call to a node that had lost power. The test written for the wrong
  guess found a real fault, though: a loss inherited up to 300 s of backoff from earlier failed repairs.

Each fix alone made its seeds pass on the commit on which they had failed.

## Stale holder lists

A handoff dropped its copy without updating the record in two cases, both now reproduced by tests: the
one replica that it read lacked the record, or the upload had not written it yet. It now searches unless
the replica names this node, waits 20 s for a missing record, and keeps the copy if its update loses.
Waiting forever would block a drain on the copies of a failed upload. A later write can still bring
back an old list, so readers keep the fallback to packs.

## Cost of a record

A write to three replicas costs 5.4 to 10 µs of CPU in total, against a budget of 3. In a profile,
46% was the kernel zeroing new pages, and the crate's own code was under 5%. Setting mimalloc's purge
delay to 10 s, with or without huge pages, changed nothing measurable in the 200,000-step
`statistics` job, in which the crate's own code is about 2% of the nodes' CPU time.

## The resulting design in detail

### Placement

Every node has 64 points on a hash ring. A record's key is also a point on that ring, and the nodes that follow the point are its
*preference order*. The first three voters in that order that are up are its *holders*, in different failure domains where possible.

An object's point, its *position*, is stored in its record and need not follow from its hash. The client chooses the position of an
upload, so that a step's inputs share holders. A large result stays on the node that computed it.

### Writes

A write goes to the three holders at once, and is acknowledged when three voters have synced it. If a holder fails, is full or is much
slower than the others, the write also goes to the next node in the order, a *substitute*. An object is written first and its record
second, so a record never names copies that did not exist. A node that already has a copy reads and verifies it before it acknowledges.
The write of an object's record ends with a read barrier on the control log, or for a small job's output with [a condition on its `Finish`](serial-hops.md), and is repeated if its nodes no longer count in the
current view. So a node that cannot reach a majority acknowledges no upload. For a small job's small outputs, the entry that finishes the job
checks that condition instead.

With three or more failure domains, every write, handoff and repair spans at least two. Only a domain that has at least half of the
members is *exempt*, and may have all three replicas: its loss stops the cluster in any case. So every majority can take a write.

Replicas merge the writes of one record in a way that does not depend on their order, so they converge. Whoever sees two outcomes in
one step record reports a determinism fault.

### Reads

A *fast read* asks one holder, and also the next if the first is late or may lack the record. Its miss proves nothing. Lookups of
steps use fast reads, because a wrong miss only costs an execution.

A *search* asks every node that may have the record, its *candidates*. It follows a fast read that misses an object's record, and
precedes every removal. It proves an absence only if no candidate is silent, or if those that are silent or have lost records
cannot be all replicas of one record: they are fewer than three, or share a domain that every write had to leave.
Otherwise the answer is "unavailable", and nothing is removed. A proof also needs a read barrier, which shows that the
search has used the current members. A *thorough read* asks the same nodes without the barrier.

### Handoff, repair and scrub

- A *handoff* moves data to its proper holders from a substitute, or after a node joins, drains or returns.
- A *repair* restores the third copy. It starts after 1 s for a lost disk, but after 60 s for a node that is down, since that node may
  only be restarting. If it fails after another, the ranges that they share wait only 10 s.
  Last copies go first. Repairs and handoffs use a substitute for a holder that is full, as a write does.
  A repair continues when other nodes fail or return, and is repeated only in the ranges in which it has failed.
- A *scrub* verifies every durable copy once a week, and resumes after a restart. A corrupt copy is replaced at once, also when a read finds it.

These tasks slow down while jobs use the node, but the repair of lost data or of a last copy may take half of its time.
[`cluster status`](../docs/operations.md#status) shows their progress.

A node drops a copy only after three nodes ahead of it have verified theirs. It marks the copy first, and never confirms one that it then
drops, so three copies remain even if nodes disagree about the holders. [Retention](../docs/retention.md#protocol) describes how the copies of
removed objects are collected.

### Limits

- A fast read can miss a step record that is on a substitute, until its handoff. That costs an execution.
- A search can miss a step record that was written past more than six nodes which its writer could not reach, but which were not
  marked down. That lasts until its handoff.
- If three of a key's candidates fail before any is repaired, and are not in one domain, they may have its only record. A miss of that key
  is `unavailable`, and its range stays open, until one returns or the operator acknowledges the loss. With up to nine nodes, that is every key.
- A search with more than 128 candidates proves no absence.
- The write of an object's record fails while those of its nine nodes that answer share a domain that is not exempt, until the others
  are marked down. A repair in such a range waits while only that domain has space.
- Two consecutive slow forwarders slow the readers behind them.
