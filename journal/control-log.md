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

## An election with 501 of 1,000 nodes

On saturated machines it took 34 s. The simulation above said 4.8 s, because its packets and connections
were free. We gave it costs: 0.4 ms a packet and 5 ms a connection at each end, up to 2 s to wake an idle
link, and a read barrier pending on every node. The costs are estimates for a third of a core. The old code
then took 45 s and opened 499,681 connections, all pairs, and its barriers did not complete in another
60 s. They did not complete when the leader survived either.

With all changes the election takes 3.2 s and opens no connection. Each row removes one change:

| change | without it |
| --- | --- |
| Every node stays connected to the leader and 8 successors | 18.7 s, measured with all of them lost |
| Above 64 voters, a barrier waits for the leader instead of asking everyone | 11.5 s, and 487,154 connections |
| A candidate copies the entries that it lacks | 13.9 s instead of 4.1 s, when the last entry had reached 32 nodes |
| The better pre-candidate ignores the worse one's request | A split vote: 24.2 s instead of 18.7 s |
| Relays send the heartbeats of nodes that are down | The idle leader handles 1,370 packets a second instead of 410 |

Not measured separately: votes go directly, unanswered requests are repeated, a new leader takes only its
voters as relays, and readers' rounds skip silent nodes and wait for the previous round. Reading the code
also showed that a pre-vote postponed a node's campaign once in its life unless it campaigned itself.

With 300 local processes and 149 lost, the leader among them, the election took 0.9 s after SIGSTOP and
0.3 s after SIGKILL. All 149 were marked down after 2.9 and 0.9 s, and no other node was. One run each.

- **Rejected: flooding votes over the grid.** With half the nodes dead, two hops reach three quarters of the
  rest, and a winner needs all. Three hops need duplicate suppression and reverse paths.
- **Wrong guess: withdrawal alone prevents a split,** since a rival sees the better candidate's request before
  its grant. The rival later campaigned again, and counted grants that were still in flight.
- The first random minority that we drew contained all 8 successors, a chance of 1 in 256. It stayed as a test.

## Healthy nodes marked down

- A grant excludes a node whose reply comes after the next heartbeat. In a large cluster nothing else renewed
  a lease, so a node with a round trip above 500 ms lost it after 8 s, stopped answering clients, and was
  then marked down as stale. It now renews with a barrier, as in a small cluster.
- The first leader counted silence while it was still sending the first state to the founders. It now waits
  while first replies keep arriving.
- The timeout went from 3.5 to 5 s at 1,000 nodes, because a slow relay uses up the first second of its whole
  group. It is unchanged at 8 nodes. This one is a judgement, not a measurement.

## No leader after a removal

Four seeds of the whole-node simulation ended with no ready node (3040691, 3055275, 10158395, 10296338).
The guess was that survivors had missed the commit of a removal. Their states showed otherwise: the node with
the newest log never finished its poll. It counted the voters of its *checkpoint*, although it had since replayed
the change. In 3055275 a peer's membership could have helped, but only one peer was ever asked for it. With only the
poll fixed, all four pass on their original commit, with the same nodes lost at the same instant.

The guessed failure exists too, and a scripted test shows it. raft-rs switches configurations on application,
so survivors that hold `EndTransition` without its commit need a majority of the old voters, of which the
removed node has stopped. Announcing the commit for 10 s only narrowed that window. A candidate now leaves the joint
configuration when the entry is in its log. That alone is unsafe: a candidate that has not applied
`BeginTransition` could win the same term with a disjoint majority of the old voters. `consensus/transition.rs`
lists the three rules that exclude it.

Reading raft-rs 0.7 for this found one mismatch. It ends a candidacy when a vote message commits a configuration
entry (`maybe_commit_by_vote`), since it assumes that the quorum is fixed during an election. Our own commit
messages bypassed that check.

## One-step jobs

Eight local nodes run 2,800 to 3,600 one-step jobs a second, for 1.7 to 2.4 ms of CPU each, summed over the nodes.
The control log's thread has 17% of the profile, the kernel 34%, and executions about 2%. No function of ours has 2%:
the cost is the hand-offs between threads and the calls for records and replicas. Each submission also copied
every unfinished job. Sharing them changed 2.0, 2.2 and 2.3 ms to 1.7, 2.0 and 2.4 ms, which is noise on a busy machine.
The lower rate on one-core machines was not profiled there.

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

## The resulting design in detail

### Commands

Any node can propose a command. It forwards the command to the leader, repeats it after an election or a timeout, and returns
once it has applied the command itself. A command can therefore be applied twice, so each one is idempotent. While many
small jobs run, nodes briefly hold their proposals, so that those share messages and syncs.

The first `Publish` of a computation hash is final. An equal one only adds its tenant, and a different one is applied as a
determinism fault.

Entries have format version 6. The version covers an entry's effect as well as its encoding, and a node also replays versions 2 to 5.

### Lookups

A lookup of a published result normally needs no message.

- A node answers a **hit** if it holds a *lease*, which means that it has applied everything that was committed more than 8 s
  ago. Heartbeats renew leases, and a lease outlasts an election. Clock rates must differ by less than 10%.
  A system suspend ends the lease.
- A node answers a **miss** only after a *read barrier*: it learns from the leader or a majority how far the log extends, and
  catches up. One barrier serves all waiting requests. Above 64 voters it needs the leader, so misses pause during an election.
  Above 24 members, the barriers at the end of a slow upload wait for the next lease instead, so that bulk uploads do not load the leader.
  Above 24 members, the leader confirms its leadership with the five eighths of the voters that answered its last heartbeat first. While more
  than eight nodes ask, it does so three times in a heartbeat interval, and otherwise up to 16 times.
- A **determinism fault** is reported once every member has applied it or every older lease has expired, so that no node
  returns the result afterwards.

### Failure detection and elections

A refused connection shortens these timeouts, so a killed process costs less than a paused one. A node whose disk hangs is marked
down too. A leader that no majority answers marks nobody down.

Above 24 members, the leader broadcasts through one relay for each group of about sqrt(N) nodes. Voters campaign in a fixed
order, because with a bare majority the winner needs every vote. Each node stays connected to the *hubs*, which are the leader
and the first eight voters in that order, so that a candidate need not open thousands of connections. Losing all nine hubs makes
an election several times slower.

### Forming and joining a cluster

A node with an empty disk applies to its seeds, and to any member that contacts it. The first seed founds a cluster only if it
has a [founding permit](../docs/operations.md#real-machines) and a majority of the seeds has applied. Each cluster has a random ID, and
nodes with different IDs refuse each other.

A new member starts as a learner, which copies the table and follows the log. The leader changes the voters by joint consensus,
once a majority of the new voters is up and every accepted job survives any minority of them. A removed node stays out until
its data directory is emptied.

A node rewrites its log as a checkpoint after each 16 MiB of entries. A follower that lags further copies the changed parts of the
table from its peers.

### Moves

A data directory records its address, and acts as a member only there. At another address it has no vote, and only asks its seeds to
move the member. They refuse if the member still runs, or if any live node knows a later state of the directory. Otherwise they commit the
address with the next *fencing token*, which handshakes and messages carry, and peers refuse every lower one.

So a copy affects its cluster only if it is current, its original is stopped, and its seeds name that cluster. That is a move.

### Restores

[`cluster restore`](../docs/backups.md#restoring-copies) appends a mark to a copy's log. Marked nodes find each other through their seeds, and use no
address from their logs. Once all members have answered, the node with the newest log applies it, and adds an entry with a random cluster ID.
That entry makes the running nodes the voters, and gives a new incarnation to each member whose copy is missing or out of date.
Jobs that it leaves exposed to a minority's loss delay removals, but not promotions.
The other nodes copy the resulting state and table before they replace their own logs. Handshakes check the cluster ID.

### Old copies

An old copy has one consequence: a majority admits it as a new disk, at the member's own address. Until then its files stay as they are.

A restarted node syncs once and sends its new count to all voters, or above 24 nodes to the two with adjacent indexes. So each copy of a
rolling backup shows that earlier ones are old, and those that look current are no majority. A restore of such a backup of more than
24 nodes counts every copy as old.

An old copy goes unnoticed if every node that saw its newer state is unreachable, so its node may complete a majority that lacks
committed entries. The two sides then have different logs. Each state therefore lists the terms of its entries, and the leader
compares them with each follower's. A follower whose entries contradict the leader's takes the leader's state, and keeps its vote.

That follower logs the error `the cluster has lost committed entries`, with their range. It also logs each lost job, fault, tenant, token
and revocation that is still in its log's last 16 MiB. Submit those jobs again, and repeat the other commands.
