# The CPU that a step costs outside its execution

## Problem

Claims, witnesses and costs made each step's records dearer. A step without demands was written twice to three replicas,
and any other step three times. The runtime's threads took twice the CPU of the execution threads, and a one-step job
waited for one more synced write than at `e766293`.

## Method

Every figure is from 6 local nodes of 2 slots and 200,000 steps, on a 32-core virtual machine with a load average of 50
to 200. Makespans of equal runs differed by a factor of two, so only CPU times and profiles are compared. The machine has
no instruction counters. *Before* is `29fd8a7`.

## Changes

| change | evidence before | result |
| --- | --- | --- |
| 1. Replicas splice a first record or a first claim without decoding, and send no reply. | Merging and decoding were the two largest functions in user mode. | With 2 and 3: `statistics` at 1 KiB fell from 88, 96, 106 to 60, 71, 77 µs a step. |
| 2. The memory table has 64 KiB chunks, and a flush does not copy it. | Zeroing its pages was 12% of the runtime's samples. | 1.5% after change 4. |
| 3. The ledger stores its entries densely. | Growing its hash table was 2.5%. | 0.7% after change 4. |
| 4. Workers claim keys in the write that records the execution. | A third of the writes of `audit`, and nearly half of those of `statistics`, were only claims (computed). | A one-step job fell from 19.5, 20.1, 21.1 to 14.9, 15.7, 16.1 ms. `e766293` took 15.3, 16.1, 16.8 in alternating runs. |
| 5. Lookups are sorted by key, so a block is read once, and each part reduces its records to summaries. | Reading blocks from the kernel was 10% of the runtime's samples in a next night. | 6% in a later profile. The change in the night's total was within the noise. |
| 6. Repeating a paid hit (I7) changes no stored record, and records are sent in key order. | Merges took 318 samples of a next night. | They take 156. The change in the total was within the noise. |

After changes 1 to 5, the runtime's threads take 27 µs a step of `statistics` at 1 KiB instead of 54, in one profile each.

| µs of node CPU a step, three runs | `e766293` | before | after |
| --- | --- | --- | --- |
| `statistics`, 1 KiB | 64, 69, 76 | 88, 96, 106 | 55, 55, 61 |
| `audit`, 300 MB | 91, 93, 101 | 103, 132, 136 | 75, 81, 91 |
| Its next night, for each execution | 405, 464, 498 | 526, 553, 579 | 514, 531, 648 |

The last column also has other work of the same period. Above all, the job no longer compiles its module, which took 14 µs a step.

## Who writes a claim

A settled statement pays for every key that names it, and a worker may write a claim whose report is lost.

| option | why not |
| --- | --- |
| A statement for each batch of a worker | Every batch of 3,000 nodes would add a statement to the control log, for good. |
| The coordinator claims a small job's keys before they execute | It saves a round but no write, and does not know the resolved keys of steps with demands. |
| A statement for each block of steps, settled only if the whole block is charged | Chosen. The main job has 25, and a cancelled job falls back to the coordinator's claims. |

## Wrong guesses

- **Encoding is the main cost.** Zeroing new pages was larger, and still is 29% of the runtime's samples. No single
  allocation has more than 2% now.
- **A next night writes only what it executes.** It also repeats the record of every hit that it uses, which
  cost its replicas more than the lookups did.

## Not built

- **Not repeating a paid hit.** A replica that missed the first outcome could have the claim together with a conflicting
  outcome that was never acknowledged. The repetition is what finds that conflict.
- **Not looking up the ancestors of a hit.** If the hit's bytes are gone, their records keep its recomputation small.
