# Confirming repairs for each change and range

## The problem

The leader confirmed the placement of all records at once, when every live node had no pending repair in one view. Each failure keeps
a repair pending for 60 s, so one failure a minute anywhere prevented every confirmation. With 3,000 machines, one fails every 30 s.
The disk ledger and the removal of dead nodes each had a survey with the same condition.

| case, on real processes | before | after |
| --- | --- | --- |
| Six of 12 disks replaced 15 s apart, one other node down | 68 segments reported lost, 5 of 6 releases fail | none, none |
| Three of 12 nodes fail 50 s apart | 10 of 10 releases and uploads under a quota fail | none |
| A dead node is removed while one other is down | still a member after 180 s | leaves in 3 s |
| One of five domains lost | 10 of 10 releases fail, 197 of 200 unknown hashes unavailable | none, none |

## Options

Only the last was built; the counts are computed for 3,000 nodes.

- **A watermark for each node in the log.** Each change would cost one proposal from each of about 1,000 neighbours.
- **A version for each segment.** That is 192,000 values in every view, and segments change with the members.
- **A confirming node for each change.** A failure of 1,000 nodes would cause a million calls between nodes without connections.
- **Open changes with their unconfirmed ranges, collected by the leader.** The state has one item for each unrepaired change. One call
  covers all changes, a node that has finished is not asked again, and a round proposes at most one entry.

A node's ranges come from a walk backward from its 64 points, which passes about 576 segments whatever the cluster's size.

## What the design needed

- **A repair is a write.** The first draft accepted a node's report once its copies were acknowledged. But a copy can reach one holder
  before it fails, and another after that one has already reported the failure as repaired. The record then has two replicas that count.
  So writes, handoffs and repairs now end with the same check after a read barrier. The handoff's check had also ignored incarnations.
- **A lost disk is a separate change.** Otherwise a crash loop of its replacement renews the loss forever. For the same reason, a
  restarted replacement no longer tells its neighbours that it has lost data: the log says whether it has.
- **Ranges alone were not enough.** Three unrepaired candidates block a range until one returns, and a grace period of 60 s collects
  three failures that are 25 s apart. So the ranges that two absences share are repaired after 10 s.
- **The first version of that rule applied to any two absences.** Three tests showed that it ended the grace period of nodes that restart
  together. It now exempts failures within 2 s. The simulation then found that a node that has just started sees all absences at
  once, took them for one event, and so left a third doubtful replica. It now compares their view versions.
- **`cluster remove` made an absence look like a drain,** whose repair waits for other nodes' grace periods. The simulation found that too.
- **Domains count only with three.** With two, a write that must span them would stop whenever one is unreachable or full. The rule
  depends on the key's holders, because a small domain is not near every key. Earlier records gain it through the repair that follows
  a change of domains or an upgrade. Marking every member as changed at an upgrade would exceed the limit of 128 candidates.
  [Uneven domains](bugs/uneven-domains-stop-writes.md) later changed this rule.

Liveness entries no longer write the disk ledger. That exposed an older bug: a node copied the control table from any peer that had
applied the table's last write, including one with a discarded log that was too far behind to notice.

## Checks

`crates/replication/tests/confirmation_model.rs` visits 11.4 million states with two replicas and three faults, and 10.7 million with
three replicas and two faults. One run with three replicas and three faults passed after 235 million.
Each of eleven broken variants has a counterexample of at most ten steps. The first model also
explored repairs without effect, and exceeded 8 GB. The model has one range and one operation at a time; a randomized test of
`list_candidates` covers the real ring, removals and changes of domains. Those counts precede the separate step for a handoff's drop,
whose lack [hid a bug](bugs/repair-counted-unsafe-replicas.md).

## What remains

**Three nodes that fail together** may have the only record of an upload. The rest of the cluster is then in the same state whether
or not that upload happened, so `unavailable` is the only answer to a read, a release or a deletion that is right in both cases. A write
may use any three of nine nodes, so the refusal covers exactly the keys whose candidates include all three. Requiring one of the first
three would narrow it, but fail writes whenever those are full. This was a known issue, and is now a limit in the manual.

Every node still scans its object records for missing objects after each change. The last step of a removal still asks every live
voter, because each surveys a share of the packs, but it no longer needs them to be idle.

## The resulting design in detail

### Confirmed repairs

The control log opens a *change* whenever a member joins or leaves, or its liveness, role, disk or failure domain changes. A lost disk is
a change of its own. Each change stays open in the ranges of the ring in which its repair is not *confirmed*. No restart or timeout
affects that. A member is *stable* in a range in which none of its changes is open.

1. Each node near the changed member on the ring stores its records and objects in their common ranges on the current holders. As a
   write does, it then checks after a read barrier that the records' nodes still count.
2. The leader asks those nodes which ranges they have finished, and asks none again that has finished all.
3. It confirms a range once the candidates that have not finished, or have lost records, cannot be all replicas of one record. That is the
   rule of a search. It also waits for the nodes whose repair is advancing, but not for one that is silent, has restarted or has failed.

A node's report stays valid whatever happens to other members, so no quiet period is needed. A change usually costs one log entry.
Everything else follows from the open changes:

- A write uses only the first nine live nodes in its order. So the candidates are all members up to the ninth stable holder.
- A stable member that is down is no candidate. Once it is stable everywhere, it may be removed.
- A replaced disk, and a member that left without a handoff, count as having lost records where their loss is open.
- A segment is reported as lost if the losses of three disks that may have been its holders are open in it at once.
- A search counts a failure domain only where another has a stable holder, so not for records from before the domains were set.
  The end of an exemption, and an upgrade from a release without that rule, are open changes too.
