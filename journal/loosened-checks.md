# Checks that had been loosened

Several checks were narrowed after they failed, or never applied to some runs. This entry lists what each checks now, and why the
remaining exceptions hide no promise.

## Restored

| check | what it requires now | what it found |
| --- | --- | --- |
| Reads after three failures | While the nodes are down, a kept object is never "not found". A deleted object is never found. | Nothing |
| `eval` after three failures | While the nodes are down, a retained step never fails and is never "not found". | Nothing |
| Deletion after three failures | A new upload succeeds. Its deletion and a read may be unavailable, but not wrong. | Nothing |
| Finished jobs after three failures | A job with packs returns its outputs after a minority's loss, also if disks were damaged, added or removed before. | Nothing |
| Prices after three failures | A job pays at least for the steps that no other job of its tenant has. | Nothing |
| Bills with faulty hardware | Budgets and items always hold. Only a job or tenant with a corrupted execution has no expected sum. | Nothing |
| Quotas after a fault | No upload is admitted beyond those that were confirmed before it began. | [Two bugs](bugs/quota-exceeded-after-node-failure.md) |
| The operator | It acts on the health report alone, and faults begin as soon as five or more founders vote. | Nothing |
| The history check after a minority's loss | `eval` and `verify` are never "not found", and deleted objects stay absent, unless the nodes return empty. | Nothing |

The simulation also keeps the lost nodes running while it checks reclamation.

## Exceptions that remain

| exception | why it hides no promise |
| --- | --- |
| After three failures, reruns, reviews, exact bills, the stored bytes and reclamation are not required. | Each needs records or inputs that three nodes can take. [The limits](../docs/guarantees.md#limits) say so. Wrong answers are still rejected. |
| After three disks are emptied, the simulation accepts "not found" for a kept object. | The gateway turns that miss into `lost`, and is not simulated. The history check rejects "not found" there. |
| A deletion may stay unavailable while three nodes are down. | It is [a stated limit](../docs/retention.md#limits). Without the exception, a fifth of the seeds failed, all with `unavailable`. |
| Without packs, a finished job's outputs are not required after a disk change and a minority's loss. | The two together can take all three replicas. Seed 23001192 lost three of five disks that way. |
| With packs, they are not required if the lost and the unrepaired disks are half of the voters or more. | Packs survive a minority. Seed 25001723 lost three of seven nodes 1 s after a fourth disk was emptied. |
| A cluster with fewer than five founders gets no fault until the ledger lists every node. | It starts as a development cluster, whose records may have one copy. Without the wait, 2 of 1,500 seeds lost the founder, and a deleted object stayed `unavailable`. |
| Reclamation waits for abandoned requests. | An upload without a reply may take effect at any time. |
| The client uploads again if a deletion takes an input or an entry. | A concurrent deletion may refuse a job or a tree. The checker rejects the refusal of an object that had to be readable. |
| A disk is rolled back only while the other nodes are reachable. | No protocol survives otherwise, as [the limits](../docs/guarantees.md#limits) say. |
| `--emptied-minority` accepts `lost` for unpacked objects, and `--faulty-hardware` accepts `unconfirmed`. | Both are documented answers. Neither is accepted for an accepted job's inputs, or on sound hardware. |
| The history check compares no exact bill under faulty hardware or a minority's loss. | It does not know which executions were corrupted, and a lost record of a payment may be paid again. |
| The history procedure waits for repair before a restart. | Its trigger was a third failure. |
| The scheduling bounds allow for handovers, tiny values and late readers. | They bound speed and traffic. The bounds on executions, results and prices are exact. |

## Exceptions that hide a known limit

After a fault, concurrent uploads may together exceed a quota, because their reservations are only in one node's memory.
[Retention](../docs/retention.md#limits) states this.

## Gaps that remain

- The simulation has no quotas for jobs. The history check sets no quota or expiry, and revokes no token.
- A seed changes its meaning with each commit, so CI keeps the cause of a failing seed as a directed test, and not the seed.
- Two history scenarios do not catch their broken builds, which other scenarios catch. No broken build publishes during a coordinator's pause.
- The check on real machines was not repeated. Determinism was not compared on aarch64 hardware.
- CI skips the tests on CMIP files if it has none, and the test that packs on 1,000 nodes.
