# Restoring and moving data directories

## Problem

A node guessed whether its directory had been moved, restored or duplicated, from address histories and from two polls five seconds
apart. About 14 fixed bugs and four open ones came from those guesses, and three of the open ones were caused by a fix for another.

The worst was found by testing a backup at new addresses beside the running cluster. The copies kept the cluster ID and the addresses in
their logs. After a rolling restart, original nodes took their own logs for old copies in 10 of 14 attempts.

No node can tell a lost majority from an unreachable one. Commit `5f4cbe5` tried, by letting old machines continue unless a peer completed
a read barrier. They then lost 20 of 20 uploads after a power loss, and formed a second cluster during a partition. Only the operator knows.

## Decision

Each guess became a recorded fact, and `Lifecycle` in `crates/control/src/lifecycle.rs` follows from them.

| fact | where it is recorded | consequence |
| --- | --- | --- |
| The directory's address | Its log file | Elsewhere it has no vote, and contacts only its seeds. |
| A move | The member's `move_count`, in the control log | The directory at the earlier address is fenced. |
| A restore | A mark in each copy's log file | The copies found a cluster with a random ID, and without the old addresses. |
| An old copy | Its peers' sync counts, as before | It gets a new incarnation, also in a restore. |

A restore is a founding with a given first state. The mark holds a disk nonce, so the other nodes join through the ordinary `Join`.
Since an old copy is a replaced disk, repair and the report of losses need no knowledge of restores.

## Options

None of the rejected options was built, so they have no numbers.

| option | why not |
| --- | --- |
| A move gives a new incarnation. | It needs no new field, but each move would rebuild fragments, and three at once would report a false loss. |
| Peers approve a move without a commit, counting the mover's vote. | A cluster of two could move a node. But a snapshot of a running node could vote beside its original during a partition. |
| An old copy rejoins at any address. | It would replace its original during that node's restart. |
| The operator names the new ID, and each host rewrites its copy alone. | The hosts must still compare their logs, and a script would reuse the name. |
| `node --restore` | The flag could stay in a configuration file, and restore again after a power loss. |
| A manifest from a backup command | Existing backups have none. |
| A restore continues without silent nodes after a timeout. | The silent one may have the newest log. `--without` states the fact. |
| The source's log replaces the others at once. | Damage to its table, found during the copy, would leave no usable one. |

## What failed

- A node that `--without` listed, but that ran with the newest copy, founded a second cluster. Such a node is now never the source.
- A restoring node has no cluster ID, like an empty one, so that it can join whichever ID the source draws. At the address of a stopped
  original it accepted that cluster's connections, whose handshakes replaced its seeds' addresses, and the restore never finished.
  It now refuses the cluster of its copy.
- `cluster start-node` in a copied local cluster checked only that node's ports, so its seeds named the original.

## Costs and limits

- Half of the addresses can no longer change at once without the command, and a cluster of two cannot replace an old copy without it.
  `cluster up` marks the directories itself if that loses nothing, and so reads each log once more when no node runs.
- On new ports, the upgrade fixtures passed through a restore, in which only the source replays the old entries. They now keep their
  ports, each in a network namespace, and one more test of each release restores it.
- A move asks every live member for one sync count. A member without a lease asks one seed every 2 s whether it is fenced.
- Each node but the source scans a peer's control table once, and receives the records since its own last checkpoint.
- Copies of a stopped cluster that start at their own addresses look like a restart, and serve without the command. Above 24 nodes,
  that also holds if they are only a majority: 19 such copies served beside 9 later disks, since few peers knew their later sync counts.
- A backup in a bucket can reuse `Payload::Restore`, with another origin of the source's log and table.

## The receipt key

The key was derived from the text of `ca-key.pem` without white space, so a comment changed it. Deriving it from the DER bytes would have
changed every cluster's key. It is now derived from the key's re-encoded PEM text, which equals what `create-credentials` has always
written. A node with an edited file logs the key with which it signed before.
