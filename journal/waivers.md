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

A holder first left that list only when it was marked down, so [the list filled](bugs/bypassed-holders-make-steps-free.md). Earlier releases kept no list, so
their claims are assumed to have reached their holders.

## Lost claims

After the repair, a lost payment and a new key look alike.

| option | verdict |
| --- | --- |
| Waive every key of a lost range | One new step in 35 would be free for ever, and more after each loss. |
| Pack each job's paid keys | Packs are optional, and every job would pay for a rare event. |
| Recompute earlier jobs' resolved keys from the surviving records | A reduce over 500 leaves always has an input whose record is lost. |
| Waive a key if the graph of a job before the loss has its operation | Built first, and in ce2cf789. Thunks and released or lost graphs left only the procedure, whose new steps stayed free. |
| A Bloom filter in the control log | Ten bits a key are 91 MB a year for the nightly job, on each of 3,000 nodes. |
| A list of each payment's keys, stored as objects | Chosen. |

A list has a sorted 6-byte fingerprint for each key. For 200,000 keys the log gets two handles, and the cluster stores 1.2 MB six times:
2.6 GB a year. After ten years, 3 new keys in a million in the lost ranges match by chance. These figures are computed. The list is stored
concurrently with the job's report; its effect on a settlement's latency was not measured.

One object would not suffice. With three of seven disks lost, one list in 35 is lost too, so a year of nightly jobs would always lose some.
Each copy ends with a nonce, and the second's is chosen so that its holders differ. Later changes of the members can still give both the same holders.

Lists are read only by a job that charges a key in a lost range, and only for payments before the last loss. Fingerprints are uniform,
so one lost segment of a large cluster needs about 11 KB of each list.

Payments of earlier releases have no list, and are compared by procedure until a summary replaces them. Keeping the graph reader for them would have covered only
15 nights.

The coordinator revokes the lists that no payment names once their job has ended, and the sweep collects them. Revoking at the rejection would
be unsafe: an earlier proposal with the same list may have committed. The nonces derive from the job, because two jobs with equal keys would
otherwise share their objects. A retry with equal keys still stores nothing new. A coordinator that stops first leaves its lists. Storing
a list only after its settlement would avoid that, but a crash between the two would leave a payment without a list.

## The upgrade

A pending provisional payment gets one search, and a refund of each key that was paid before, is unreachable or was lost. Refunding all
of it would have been shorter, but a whole night's job is provisional after one change of the members.

## The resulting design in detail

### Unreachable records

A key is charged only if it is known to be unpaid, so a finished job's price is final. A job must end with any majority of the nodes,
and therefore *waives* a key whose claims are unreachable or lost. A waived execution is free, also for later jobs. It counts toward
the job's budget and as a memo hit, and `usage` shows the sum. With fewer than three unrepaired failures, nothing is waived.

| the key's claims | charged if |
| --- | --- |
| One of the three usual holders answers, and has missed no claim | it has no payment |
| Otherwise | a [search](../docs/replication.md#reads) proves that no node has a payment |
| All three holders were once lost | it has no payment, and is in no key list from before the loss |

The control log lists each holder that has missed a claim, until that node is marked down and repaired, or the substitutes have handed its records off.

Each payment has a *key list*, with 6 bytes for each key. A list of up to 4 KiB is in the control log. A larger one is stored as two objects
with different holders, so it outlasts the loss of three disks. These objects are never removed, and count toward no tenant's quota.
The sweep removes the list of a rejected settlement, unless its coordinator stops before the job ends.

A payment without a readable list may include any key of its procedures, so their steps in the lost ranges are waived. That is permanent if
no node could store the list, if both objects are lost, or if an earlier release wrote the payment and the loss preceded its [summary](bugs/earlier-payment-waives-new-steps.md).

If the cost of an unpaid memo hit is unreachable, the job starts again, once, and executes that step. A cost that is still unknown
is not charged.
