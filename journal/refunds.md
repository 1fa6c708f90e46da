# Exact bills while three holders are unreachable

## Problem

A job must end with any majority, but a record has three holders. Nodes counted the keys that they billed without such a record,
and the simulation excused those tenants. The counts did not even cover every case. Of 100,000 seeds on 8d184da:

- 3016395 undercharged. Three nodes were killed, a new coordinator found hits whose costs it could not read, and they were free.
- 3032512 and 3084196 charged a step twice without a count, each after restarts of all nodes. I did not trace their claims. Reading the
  code for that situation showed two holes. A write could reach substitutes alone, and still be followed by a conclusive search. And a
  restarted node had forgotten the earlier views, so it asked only the usual holders.

## Options

Only the chosen ones were built.

| unread cost | verdict |
| --- | --- |
| Wait for the holders | A job cannot tell them from a lost minority. |
| Charge it later | The price could exceed the budget. |
| Send workers the set of keys that must not be hits | It can have tens of thousands of hashes, in every assignment. |
| Start the run again, and accept only hits that carry their whole price | Chosen. It uses the restart that a new suspect causes, and costs only time. |

| unread claims | verdict |
| --- | --- |
| Wait for nodes that were marked down recently | It narrows the case, and delays every job after a real loss. |
| Put the paid keys of small jobs in the control log | The simulation would pass, and large jobs would stay inexact. |
| Leave the keys unpaid, and settle them later | After the loss of a minority, nearly every price would be 0 until the nodes are removed. |
| Charge them, and refund later | Chosen. The first price is right unless the tenant really paid before, and it is marked. |

I had rejected corrections earlier, because no bill would be final. A flag on the few provisional prices answers that.

## Wrong guesses

- **A refund is due if another settled statement claims the key.** A later job that found the key paid leaves such a claim too. Only
  an earlier settlement counts, so settlements now have serials, and claims are not compacted while a payment is provisional.
- **Only the job that could not read needs a check.** A concurrent job may have read before the other one wrote, and settle after it.
  Repeating its claims could go on for ever while small jobs keep settling. It therefore makes all its keys provisional.
- **That second payment is as doubtful as the first.** Then each would make the next provisional, without end in a busy tenant. Only
  a payment that could not read, or wrote to the wrong nodes, affects others.
- **A refund can rewrite the job's row.** A replay would then subtract it twice, or not see the job. It is a row of its own.
- **The stored keys stay until the refund removes them.** No root named them, so the sweep removed them in 5 of 40,320 seeds, and the
  tenant's queue never advanced. A removal now reads the queue.

## Cost

A job without faults reads two more counters. For ten minutes after a node restarts, the keys that it executes or coordinates take a
search in addition to their claim. That was not measured.

## Open: the cost of a coordinator's failure

`audit --data-size 1GB --kill 2` on 8 cores took 5.97 s, against 2.93 s without faults and 4.04 s on commit e766293. Detection and
rebuilding took 0.5 s. The resumed run had 70,000 hits and 150,000 steps to execute. It wrote 616,000 records and read 369,000,
against 351,000 and 49,000 for a whole run. The code has these costs; their shares were not measured:

- The failed coordinator's statements are never settled, so the successor claims every hit again, under both of its keys.
- A hit whose lookup did not return its cost needs another read (`Billing::read_costs`).
- A key with a failed holder is searched after its claim (`Billing::add_displaced_claims`), unless the tenant has only one job.

A successor could avoid the first by settling its predecessor's statements. It would have to know every key and rival of each, which
only the failed node did.

A profile of both runs shows where the time goes. The threads that execute steps took 14.0 s of CPU time without faults and 16.6 s
with them. The threads that read, merge and write records took 10.7 s and 24.7 s.
