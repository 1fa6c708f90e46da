# Large packs, their bookkeeping, and partial restoration

## Problems

- When 119 of 240 machines stopped, about 70 steps ran in 100 s, and 340 GB moved to restore 16 GB. Five restorations overlapped, each decoded
  whole packs through relays, and planning waited for them.
- A packer's list of a pack's holders only shrank. Replacing 7 of 100 disks, or three short outages, packed every unchanged input again.
- Packs of 32 MiB would leave each of 3,000 nodes with 8.9 million fragments. Renewing them took 83 s, and listing them 1.8 GB.

## Decisions

| question | options | choice |
| --- | --- | --- |
| How does one object decode alone? | Smaller packs: more fragments. Deal the payload to the shards in cells. | Cells of 256 bytes. An object costs its size and at most two rows. |
| Where is its offset? | A directory in the pack: two more rounds of k messages. The manifest: about 9 bytes an object. | The manifest |
| Who verifies a part of a fragment? | Its holder, by reading all of it. A hash for each cell: 12% more bytes. Nobody. | Nobody at first, since the object's hash is checked. After a mismatch, the holders verify whole fragments. |
| How do restorations find each other? | One restorer for each job: it misses other jobs and downloads. Round-robin: even, but callers disagree. | The pack's name selects the decoder. It locks the pack, and before a second decoding asks whether the objects are stored. |
| What runs meanwhile? | Plan everything: consumers land far from their restored inputs. | Plan what does not depend on a lost input, and the rest every 2 s as inputs arrive. |
| Who knows a pack besides its packer? | The object's other holders, but a stripe lists only one. | Two nodes of the object's hash. A hint names no holders, so a stale one cannot overstate redundancy. |
| How large is a pack? | | k × 0.875 MiB, within an eighth of the memory cache: 1.2 GB and 240,000 fragments a node at 3,000 nodes (arithmetic). Two are in progress at once. |
| Do fragments need relays? | Direct ones [failed at 999 nodes](packs.md#packing-on-1000-nodes). | Those of 32 KiB or more go directly up to 256 nodes. |

A renewal now returns fragment indexes, and so recounts the holders. It is due after a quarter of the retention. A packer replies after 240 s
that it needs more time, instead of running into a timeout that gave its objects to others. The scrub reads pages, and is paced by bytes.

## Measurements

Local processes, one run each on a loaded machine, against commit ce2cf78. Figures are bytes sent for each input byte.

| case | before | after | the change that accounts for it |
| --- | --- | --- | --- |
| Protecting 420 MB on 70 nodes | 3.86 | 2.16 | Direct fragments |
| A job after 34 of those are killed, which loses 0.12 | 0.90 | 0.60 | Partial reads. The restored objects' replicas take about 0.35 in both. |
| Accepting unchanged inputs on 32 nodes, one down | 0.04 | 0.00 | Hints |
| The same after the third replaced disk | 1.91 | 0.00 | Recounting |

The last two rows are weak evidence, since the new version had packed only 40% of the inputs of those short jobs. Two simulated tests pack all:
after 7 of 100 disks, less than 0.01 is written in fragments, and six renewals with another node down each time pack no blob again. In a third test,
all 8 survivors of 15 nodes restore at once. Each lost object is stored once, and less than 1.2 times their bytes are decoded.

Direct fragments are not free. That first protection took 1.2 s instead of 0.9 s, and 55 s of CPU time for each GB instead of 32 s. It opens about
4,800 connections for 6 MB a node, and compared a development build with a release build, so the cause is not established.
The loss of 119 machines, the pipeline's own gain, and packs above 38 MiB are not measured here.

## Wrong turns

- **Keeping the old status of a pack whose recount had failed.** The packer's next look at its index would have accepted the pack. This was
  found by reading, and the failed count is now stored.
- **Leaving a damaged fragment unrepaired while its pack has slack** would save reading k fragments. But an unfinished job's coverage counts that
  holder, so the log could then permit a removal that breaks P4. Rebuilding a lost segment of 128 MiB therefore still reads 180 GB at 3,000 nodes.

## Not done

- A download of a lost object still searches the manifests of its tenant's recent jobs, and a lost record is still looked for on every node. A hint
  cannot replace that: it proves no tenant's right to the object, and it is lost together with the record.
- One node still builds a job's whole manifest.
- After a disk is lost, its repair may still take half of a busy node's time although two copies remain, since [`ok-to-stop` waits for it](repair-under-load.md).
  For nodes that are only down, just the last copies get that share.

## Acceptance of a million tiny inputs

On 499 machines, a job of 2 million steps had 0.9 GB of tiny inputs. Every packer created its own pack of 1.8 MB, and read and wrote hints on
every node. By counters that include both ends, each node had 960 fragments, 950 hint writes and 1,900 hint reads. The survey took 9 s, after a delay of 16 s, and its
estimate of 2.7 s had no term for the objects. The cluster was mostly idle before the survey too, so acceptance explains only a part of the job's last 35 s.

| option | verdict |
| --- | --- |
| Choose few packers from the job's size | An object's packer would depend on the job, so protections and earlier nights would not be found. |
| Let the node that builds the coverage regroup the unpacked objects | Another round of a million objects through one core |
| **Each packer hands a small share to the node of its pool, and copies the index records** | Chosen. The packer still answers later jobs. |
| Look hints up centrally | About 100 MB through one node |
| **No hint for an object below 16 KiB** | Chosen. Such an object is packed again if its packer is down. |

On 99 simulated nodes with 4,000 inputs of 8 kB, pools reduce the fragments from 8,900 to 1,888, or from 90 packs to 19. Without hints for
tiny objects, the job sends none. The estimate now adds 9 µs for each object, so a job of `run` with a million inputs starts its survey after 88 s instead
of 16 s. None of this is timed on machines. Each packer still renews its packs on every node, once in two days.

## Losing 23 of 48 local nodes

Commit 84dff27b ran the nightly graph on 450 MB of protected inputs, and the nodes were stopped 3 s into the job. There is one run of each case, on a loaded machine.

| | 4,800 steps, coordinator lost | 20,000 steps in partitions, root alive |
| --- | --- | --- |
| Records restored from replicas, and objects from packs | 137 and 156 | 510 and 599 |
| Fragment bytes read, against the restored objects' share of the inputs | 58 MB, 59 MB | 54 MB, 54 MB |
| Bytes that repair moved until the job's end | 4.5 kB | 0 |
| Bytes that the survivors sent, with the steps' own transfers | 628 MB | 575 MB |
| Time in which most slots were idle | about 2 s | about 4.5 s |
| Executions | 6,240 | 27,181 |

So no object is decoded twice, although two restorations overlapped in the first run. The idle time of the second has two causes.

- **The first plan waited for the first batch of restored inputs**, which takes up to 2 s, although the survey had ended after 56 ms. It now waits only for the survey.
- **Locating the inputs took 2.6 s once**, with idle cores, and 50 ms afterwards. The cause is not established. A thorough read also asks nodes that are marked down, until the transport gives up on them.

In one repetition with that change, on a development build, steps executed in every second of the restoration, and locating took 7 ms. It had 26,458
executions. The target of 120 s for 119 of 240 machines is not measured.

Both runs restarted with `MissingCost`, and the first one's finished steps fell from 8,797 to 3,358. How many of those had lost their values anyway was not counted.

## Why a restart for a missing cost repeats so many steps

After that restart, the coordinator accepts no unpaid hit of a step with demands, and leaves it to the worker's lookup of the resolved key. The worker skips
most lookups after four misses in a row, and rejects a hit whose executor is unreachable. We tried removing both causes in such a run. The test had
1,040 steps in partitions on simulated nodes, mostly in chains of five, and the nodes crashed after every step had executed. Each figure is one run, with the right answers and price.

| repeated executions | 5 of 11 nodes lost | 7 of 15 nodes lost |
| --- | --- | --- |
| Unchanged | 795 | 836 |
| Every step waits for its lookup | 676 | 695 |
| Also, a hit counts although its executor is unreachable | 669 | 695 |

Neither change was kept. The first saves a sixth of the repetitions, but every step that has never executed would wait for a lookup too, for up to 200 ms,
and that cost was not measured. The remaining repetitions were not divided between lost values and lost records.

## Recovering reports

In the run that lost 119 of 240 machines, 47,000 steps executed after the third restart, which is about the whole graph. Lookups were the wrong cause. A hit counted only
once its demands had settled, so one lost record made every descendant execute again, and those needed their evicted or lost inputs.

| option | verdict |
| --- | --- |
| Mark the rejected hits, so that their workers wait for a lookup | Not built. It cannot beat "every step waits" above, since the plan has already recomputed the inputs. |
| Reject only the hits whose cost is unreachable | Not built alone. It avoids the restart, but their descendants still execute. |
| **Take each record of a resolved key as a worker's report of a memo hit** | Chosen. The step waits as `Reported` until its demands settle, and is discarded if their values differ. |

A successor predicts resolved keys from the records of computation hashes, also those of imports, and reads them before it plans. The ledger would have read them anyway.
A step whose cost is missing stays pending. One without a record under its computation hash has its resolved key written again, as a worker would do (I6), and
costs a further round, up to four. A cost with children is left to the ledger, so awaits and tail calls can still restart a job.

Five of 11 simulated nodes crashed after 630 steps in chains of five had finished. Answers and prices were the evaluator's, and repetitions gave equal counts.

| executions after the crash | before | after |
| --- | --- | --- |
| The root survives | 484 | 8 |
| The root is lost | 464 | 31 |
| The root survives, and a last step reads all chains' sums | 461 | 13 |
| The root is lost, with that last step | 450 | 289 |

The last row probably recomputes sums that only the lost nodes had; that was not traced. Two further causes of restarts were removed.

- **The deep recomputation was probably false.** A demand was assumed to follow from the deepest one that waited at its owner, so unrelated demands added
  up while inputs were restored. The depth now follows the lost steps. Ten independent chains of two steps triggered the restart before.
- **Successors that were already dead counted as lost owners.** That run had used 6 of its 10 replacements when it restarted, two of them on such successors. One that never
  received its partition now has a separate limit. No test covers this.

None of this is measured on machines, so the target of 120 s is still open. The next delay is the restoration: its last part, 888 objects of 551 packs, took 54 s,
and each restart cancels the running one.
