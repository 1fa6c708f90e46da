# Sharing one job with another tenant

## Problem

A regulator needed an auditor's token, which shows every job and the whole bill, never expires, and cannot compute a variation. Its own tenant got
"not found".

## Options

Only the chosen one was built.

| option | verdict |
| --- | --- |
| Tokens restricted to a job | Every route needs a filter, and nobody can pay for a variation. |
| A free copy of the job in the recipient's tenant | Every command would work unchanged. But publications are permanent, so `lookup` and free hits would outlast `unshare`. |
| Grant every object to the recipient at `share` | It writes a record for each input although most regulators read one result. Expiry becomes a removal, which is late and can be unavailable. |
| The owner's roots keep what the recipient's jobs use | A removal would have to read other tenants' jobs, and race with their `Start`. |
| Read as the owner; a job borrows its inputs | Chosen. `share` and `unshare` are one small log entry each, and a started job depends on nothing of the owner. |

Borrowing writes only records. That is safe because a copy is collected only while every grant is revoked, and the node checks after the write that no
removal of the owner has announced the object. The log lists borrowed objects, since a grant that a job holds does not show where it came from.

## Decisions that are easy to get wrong

- **A recipient's own jobs answer first.** Otherwise a tenant could share a public graph, and then see and revoke another tenant's evaluations of it.
- **An evaluation uses the shared job's description only.** The owner's search may find another job with the step, whose names would then be exported.
- **Only the steps that results needed are shared.** The owner pays for the evaluation of a step that a cancelled job never executed.
- **Expiry uses the wall clock.** The log's clock is never early, which suits deletion. For access, late is the unsafe side.
  At first each node only compared its own clock. In a test on one machine, `status` was then refused and the next `wait` succeeded on another node.
  A node now logs the end of a share before it refuses.
- **A release of a shared job is deferred.** Ending the share instead would let `--expire-after 90d` cut off a regulator who was promised a year.
  Refusing it would make the expiry fail and repeat for that year.
- **Free hits are decided by computation hash,** at the coordinator. A resolved key would also match steps of other graphs.
- **A job with shared steps is no base.** This was missed at first: after `unshare`, a variation of 10,102 steps was sent as a delta, inherited
  10,100 free steps and paid 2 credits.

## The resulting design in detail

### Limits

- A tenant may give 10,000 shares. `share` tells it whether a tenant's name exists.
- A job ID is unique only within a tenant. `share` is refused while another tenant shares a job with that ID with the same recipient, and the
  recipient's own job with that ID hides a shared one.
- `upload` takes no `hash` line of a shared object, unless a job of the recipient has borrowed it.
- A share needs no consent, and its steps are free hits even in a graph of the recipient's own files. To set a ref to such a result, decline
  the share, release the jobs that returned the result, and run the graph again.
- A node that serves a recipient keeps about 40 bytes in memory for each step and object of each job shared with it, [up to a limit](bugs/shared-jobs-exceed-node-memory.md).
- A recipient's submission hashes its whole graph and reads all its inputs' records, and a job with shared steps is no [base](../docs/graph-files.md#incremental-jobs).
- While a shared job's graph is unreachable, the recipient's submissions and its misses of `lookup` and `get` are `unavailable`.
- If a node fails during a recipient's submission, the borrowed objects stay readable until the [sweep](../docs/retention.md#the-sweep) removes them.
- If the share ends while the recipient's job runs, and another node then takes the job over, it may pay for shared steps.
