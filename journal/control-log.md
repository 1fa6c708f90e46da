# The control log at 3 to 3,000 voters

## Problem

Accepted work must finish with any majority of the nodes, so every node votes in one Raft group.
The same code has to commit in about a millisecond on 8 nodes, leave the leader of 1,000 one-core
machines under 25% of its core, and survive wiped and rolled-back disks without an operator.

## What is raft-rs, and what is ours

raft-rs does log matching, commitment, votes and joint consensus. We drive its `Raft` type directly
and never tick it. The plan had been `RawNode` with its own heartbeats, snapshots and read index.
Reading its source ruled out each of those before any was built:

| raft-rs | problem | replacement |
| --- | --- | --- |
| `Ready` | A follower's heartbeat reply waits for its pending sync, so a slow disk looks like a dead node. | Only appends' acknowledgements and votes wait. |
| heartbeat | It carries a different commit index for each follower, so it cannot be relayed. | One message with the commit's term and index, which a follower checks against its log. |
| commit broadcast | An empty append and its acknowledgement, for each follower. | A one-way message. |
| snapshot | The leader pushes it. | The follower pulls from any peer, and only what changed. |
| read index | Needs a leader. | See [lookups.md](lookups.md). |
| election timer | Splits the vote in 6 of 8 trials at 1,000 voters. | Ranks. |

## Measured in the simulation

`HASHFOLD_VOTER_COUNT=N cargo test --release -p hashfold-control --lib survives -- --nocapture`.
Messages take 1 ms and disks no time. CPU is the protocol logic alone, without encoding or sockets,
on a busy shared machine. Packets count both directions.

| | 301 voters | 1,000 | 3,000 |
| --- | --- | --- | --- |
| formation, until every node has a lease | 0.38 s | 1.0 s | 1.5 s |
| idle leader: packets a second | 184 | 128 | 147 |
| idle leader: CPU | 0.11% | 0.14% | 0.41% |
| one entry: leader's packets (without relays, 3N by count) | 69 (900) | 129 (3,000) | 221 (9,000) |
| one entry: leader's CPU | 0.8 ms | 2.4 ms | 12 ms |
| silent loss of the leader, until the next entry is applied everywhere | 0.95 s | 2.2 s | 3.2 s |
| packets of the whole cluster in that time | 4,500 | 14,900 | 44,900 |
| silent loss of the largest minority, the first 7 candidates among them | not rerun | 4.8 s | 6.9 s |

At 0.15 ms for each packet on a small virtual machine, an idle leader or relay at 1,000 nodes uses
about 2% of its core. That is an estimate: nothing here ran on real machines.

## What failed

- **Acknowledgements bypassed the relays after each election.** Two equal acknowledgements became a
  "broadcast" to one node listed twice. Removing duplicates cut the new leader's packets at 1,000
  voters from 2,453 to 426.
- **A leader without a majority never went direct.** Silence was counted only while a majority
  replied, so that an isolated leader marks nobody down. With 49 of 99 nodes gone, dead relays hid
  the majority forever. Routing now has its own counter.
- **A retry waited for its rank again.** When relays were dead, the first candidate's direct retry
  came after the later ranks' first attempts. Retrying at once took the loss of a minority from
  6.9 s to 4.8 s at 1,000 voters. At 3,000, with a cap on the spacing of ranks too, it went from
  over 10 s to 6.9 s.
- **A learner with the longest log blocked all elections** after a restart of every node: voters
  would vote only for a log as long as any that they had polled, and a learner never campaigns.
  2 of the first 3,000 seeds found it.
- **A node that had missed a change of the voters never finished its poll**, because it counted a
  majority of voters that no longer existed. It now fetches the newest membership from a peer.
- **A finished change of the voters came undone after a power loss**, since the commit index is
  saved lazily. A configuration entry now applies only once its commit is on disk. The whole-node
  simulation found this one and the previous one; this crate's own ends its faults too gently.
- **200 local nodes took 16 s and 450 CPU seconds to start.** We suspected the election. The profile
  showed TLS handshakes with P-384, the certificate library's default. With P-256, and a longer
  pause after granting a pre-vote, they take 4.5 s and 57 CPU seconds; the two were not measured apart.
- **Retries fed an overload.** A proposer sends again after a timeout, and the leader appended each
  copy. It now ignores copies for 3 s. With 100 nodes in one process, alternating runs went from
  10,300 and 8,100 publications a second to 17,400 and 27,700.
- **Equal seeds gave different runs.** `tokio::sync::watch` wakes its receivers in random order.

## Snapshots without a snapshot

The table only grows, and each record stores the index of the entry that last changed it. So a table
that is *ahead* of the log is harmless, provided that a job record is invisible to earlier entries.
That one rule gives four things: no table sync on the commit path, a source that needs no frozen
copy, transfers of only the changed records, and repair of a corrupt table without a new Raft ID.
It costs 3 or 4 of the 81 bytes of a publication.

The source still scans its whole table for an incremental transfer. Skipping runs by their highest
log index would fix that, and was not built.

## Do the tests fail when they should?

Each safeguard was removed in turn. The seed is the first of the random-fault test that failed.

| removed | scripted tests that fail | seed |
| --- | --- | --- |
| log sync | 7 | 0 |
| table sync at a checkpoint | 1 | 0 |
| barrier before a miss | 4 | 0 |
| search of unapplied entries before a miss | 1 | 4 |
| wait before reporting a fault | 1 | 14 |
| invisibility of later job records | 0 | 2 |
| sync counters | 1 | none of 24 |

The model check of publications and faults has 30,904 states: 2 replicas, 3 entries, crashes with
any prefix of the table. It finds a counterexample for each of three deliberate defects.
