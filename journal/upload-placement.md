# Placing uploads

**Problem.** A step runs where its inputs are. If each input has its own holders, most of a step's bytes must move, and more so as the cluster grows.

**Design.** The client orders files by their first consuming step, in depth-first order from the outputs, and cuts them into about 16 runs a node. A run has one placement key. A step's inputs are split only if they exceed one node's share, as those of a wide reduce do. Each run goes to the least loaded node.

**Locality.** 500 steps of 12 inputs of 32 KiB, on 16 nodes, one run each:

| inputs stored by | `transferred_bytes` / input bytes |
| --- | --- |
| `put`, in shuffled order | 1.10 |
| `run` with `file` lines | 0.04 |

**Balance.** Choosing only the first holder is not enough, because the other two follow from the ring. The client therefore tries several of the node's positions, and takes the one whose holders have the least load. The fullest node's replicas over the mean, for 24,000 inputs:

| positions tried | 5 nodes | 8 nodes | 50 nodes |
| --- | --- | --- | --- |
| 1 | 1.10 | 1.32 | 1.25 |
| 8 | 1.02 | 1.00 | 1.05 |

**Reading each file twice.** The client hashes first, to send only what the tenant lacks, and reads the file again to send it. The node checks the declared hash, so a file that changes in between is refused. The first pass is cheap when the file is cached. Single runs on 5 local nodes, on a loaded machine with one disk:

| input | `put` | repeated `put` | `get` | client memory of `put` |
| --- | --- | --- | --- | --- |
| 50 MiB file | 0.29 s | 0.05 s | 0.07 s | 33 MB |
| 512 MiB file | 1.41 s | 0.08 s | 0.42 s | 37 MB |
| 20,000 files of 1,000 bytes | 0.58 s | 0.11 s | 0.31 s | 145 MB |
| 200,000 files of 1,000 bytes | 1.97 s | 0.75 s | 2.51 s | 347 MB |

**A wrong first version.** An object counted as stored if its record named one live holder. A repeated `put` after two failures was then acknowledged with a single copy, and the next failure could lose it. `put` now confirms three copies. `run` does not, because it would wait for that copying, and the job's acceptance protects its inputs.

**Homes from the planner (2027-01-08).** Runs in depth-first order suit a graph whose steps each read neighbouring inputs once. On the `two-pass` shape, 12 machines, the planner and the upload disagreed, and the first run took 1.74 s against 1.19 s at e766293. The client now runs the planner on the graph before it stores anything, and sends each input to its first consumer's node. Runs remain for `put`, and for inputs that many steps read.

## Separate uploads

A batch of the nightly graph had eight consecutive homes of 32 MB, and [now has four](where-the-time-goes.md#each-change). With the first one drawn from hashes, the loads were Poisson distributed.

| option | verdict |
| --- | --- |
| Start at the node that the client talks to | Rejected by reasoning. Shards have 400 to 1,600 MB, which leaves about 1.3 times the mean, and uploaders may share an endpoint. |
| Start at the nodes that store the least | Rejected by reasoning. Concurrent clients see the same loads, and earlier nights count as much as this one. |
| A ledger of promised loads on one node | Chosen. It needs one small request for each batch, and no log entry. |

The client plans as before, and sends the bytes and the object count of each home. The ledger takes the rotation that adds least to the sum of the squared loads,
with an object counted as 4 MB in a second dimension. Loads halve in ten minutes. The ledger remembers each answer by the upload's seed, so a repeated or slightly changed
upload keeps its homes until that node restarts. `put` and imports from buckets do not use it.

The model in `crates/client/src/placement/nightly_tests.rs` runs the real placement and ledger on 2,000 series over 300 GB, in batches of 256 MiB, for 499 nodes. These are the
fullest home's multiples of the mean, for three seeds. Two steps read each input.

| uploaders | bytes, drawn | inputs, drawn | bytes, ledger | inputs, ledger |
| --- | --- | --- | --- | --- |
| 1 | 1.72, 2.05, 1.60 | 1.72, 2.09, 1.85 | 1.07, 1.09, 1.08 | 1.12, 1.11, 1.11 |
| 4 | 1.79, 1.75, 1.78 | 1.81, 1.71, 1.85 | 1.08, 1.09, 1.07 | 1.09, 1.11, 1.15 |
| 499 | 1.87, 1.91, 1.70 | 1.86, 2.05, 1.81 | 1.06, 1.07, 1.06 | 1.08, 1.08, 1.09 |

## What the plan alone moves

The same model plans the job on those uploads, with the kernels' real result sizes, and stripes from 12 MiB. Its *load* is 1 ms a step, 1 ns a byte read, and 10 ns a byte
at each end of a transfer. A loss plans one worker's steps again on its range of 50, averaged over ten workers. Each cell has three seeds. None of this has run on machines.

| change | measure | before | after |
| --- | --- | --- | --- |
| A gatherer reads its own stripes, and is the node with the fewest among the faster half of the survey | MB that it sends | 132, 132, 132 | 14, 0, 13 |
| | its load, s | 2.77, 2.77, 2.77 | 1.96, 1.54, 1.95 |
| | GB of snapshots that move in the job | 0.13 | 0 |
| A large input without a holder adds its fetch to its reader's load | the most MB that one worker decodes, with 20 homes absent | 49, 49, 49 | 33, 33, 49 |
| | the highest load then, s | 3.11, 3.29, 3.33 | 3.00, 3.01, 3.17 |
| A step stays with its input, up to two quotas, if the transfer takes more CPU time than the step | MB of replicas that move after a loss | 67, 72, 63 | 2, 6, 2 |
| An owner ignores the holders of shared inputs | lost steps on the references' holders, some of which are in range | 26, 28, 29 | 9, 12, 12 |

The planner's three changes were measured together, and each row shows what its change aims at. An owner also keeps the root's plan when a home is not ready, and plans only that home's steps again. That has only a test.

- **A wrong guess:** the planner was expected to move the stripes of full homes. Even with drawn homes, it sent only the gatherer's, since replicated steps make room. So the gain of the ledger in
  this model is 9.6 to 10.4 GB of results against 8.0 to 8.6, and at most 475 to 498 steps on a worker against 431 to 439. The highest load of a healthy job stayed at 2.9 s.
- **Results still move 8.0 to 8.6 GB,** in 52,000 values. A series has 5.6 homes on average, so its fields travel to the climatology, and that travels back. With every step on its input's first holder it is 7.5 GB.
  The highest loads are now 2.7 to 2.9 s, against a median of 2.2.
- **Fewer homes for a batch would reduce both.** Four homes of 64 MiB move 4.6 to 5.0 GB, with a highest load of 2.4 to 2.5 s. Two of 128 MiB move 3.1 to 3.4 GB, with 2.2 to 2.4 s. They were not chosen,
  because a single uploader would use only that many nodes at a time, and so would a small graph of long steps.
- **A home that is down before the job has substitutes,** which the planner takes for holders. The fullest decodes 66 to 83 MB. That was kept, since a substitute caches the blob for later jobs.
