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

A batch of the nightly graph has eight consecutive homes of 32 MB. With the first one drawn from hashes, the loads were Poisson distributed.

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
