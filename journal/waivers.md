# An unknown is never charged

## Problem

A key whose claims were unreachable was charged, and [refunded](refunds.md) later. If the three disks never returned, the overcharge
became final: 23 executions instead of 2. Any change of the members also made a whole job provisional, which in a large cluster is
every job. Waiving is simple. The difficulty is to waive little, and to need no later correction.

## Without a later correction

Refunds also covered two races, which now end before the settlement.

- A claim that reached only substitutes is written again until a usual holder has it or is marked down. A timer used to mark all of a
  node's claims for 10 s; the write now names the keys.
- After a change of the members, a job repeats only the claims whose holders differ, after a read barrier. A further change cannot
  reject it again, so steady churn cannot keep it from settling.

## Unreachable claims

| waive if | 201 new executions, three of seven nodes down | verdict |
| --- | --- | --- |
| the search for the record is inconclusive | 21 charged | Built first. Any three candidates may have a record, and in a small cluster nearly all nodes are candidates. |
| all three holders are down | not built | A holder that was slow or restarting may lack a claim, and the key is charged twice. |
| the same, and a claim waits for every holder | not built | Each job would wait for the failure detector, or for ever in a partial partition. |
| no holder answers that is known to have every claim | all that have a live holder, 34 in 35 | Chosen. |

A writer logs a holder that it bypassed before it reads the other claims. That is one entry for each node, not for each job. Of two
concurrent jobs, one therefore sees either the other's claim or its entry.

Open: a holder leaves that list only when it is marked down. In an old, small cluster the list may fill, and three simultaneous
failures then waive as much as the first option. A confirmed handoff could remove a holder too. Earlier releases kept no list, so
their claims are assumed to have reached their holders.

## Lost claims

After the repair, a lost payment and a new key look alike.

| option | verdict |
| --- | --- |
| Waive every key of a lost range | One new step in 35 would be free for ever, and more after each loss. |
| Pack each job's paid keys | Packs are optional, and every job would pay for a rare event. |
| Recompute earlier jobs' resolved keys from the surviving records | A reduce over 500 leaves always has an input whose record is lost. |
| Waive a key only if a job before the loss can have computed it | Chosen. |

A step without demands is matched by its key, and any other by its operation. The payments in the control log list their procedures,
which bounds what no graph shows. The test errs only toward a waiver. It runs once before the settlement, because workers claim most
keys without the coordinator once the ring is stable again.

At first, a job's counts had to show that it used no thunks, which they do only for a succeeded job with one coordinator. One failed
job thus made its procedures free in the lost ranges. A payment now records, for each procedure, how many of its keys were steps of
the graph. [Some cases remain](open-bugs/new-steps-stay-waived.md).

## The upgrade

A pending provisional payment gets one search, and a refund of each key that was paid before, is unreachable or was lost. Refunding all
of it would have been shorter, but a whole night's job is provisional after one change of the members.
