# Keeping a series together

**Problem.** The first night of real-size objects moved 254 GB on 96 machines, where the final sum needs 0.01 GB. Of that, 197 GB were whole references, and 37 to 57 GB other data.
An upload took one home for each 64 MB, so a series of 24 snapshots had 24 homes. Each of them needed the series' climatology, and the series' ranges of two references.
Reading only ranges would therefore still have moved about 90 GB of references.

**Model.** `crates/client/src/placement/nightly_tests.rs` runs the real placement, ledger and planner on 150 series, uploaded by 96 clients in batches of 1.6 GB, with the kernels' real result sizes.
It counts a range of a reference once for each series and worker. These are GB, for three seeds.

| | snapshots | intermediates | references | busiest worker over the mean |
| --- | --- | --- | --- | --- |
| ca8a570d | 2.2, 2.1, 2.5 | 22, 24, 24 | 88, 96, 93 | 1.05, 1.04, 1.04 |
| Only the estimate of shared reads | 0 | 22, 24, 24 | 89, 96, 94 | 1.06, 1.04, 1.04 |
| Only the size of a home | 12, 15, 14 | 3.2, 3.9, 3.8 | 14, 15, 15 | 1.29, 1.21, 1.21 |
| Both | 0 | 2.5, 3.0, 2.9 | 12, 14, 13 | 1.25, 1.15, 1.17 |

The scaled graph on 499 one-slot workers moves 3.7 GB of intermediates instead of 4.6.

**The estimate of shared reads.** The planner charged a step for all 400 MB of a reference. Every regridding then looked equally long, so a home with many small snapshots
looked overloaded beside one with few large ones, and the plan moved snapshots. A step is now expected to read as much of a shared input as of its own inputs, or its even part if that is more.

**The size of a home.** A home takes at least the inputs of the widest step, and 8 bytes a slot for each byte of shared values that a step reads, up to 256 MiB a slot.
The two errors are not equally bad. If long steps were kept together, handovers spread them, since their transfers are cheap beside them. If short steps were stored apart, nothing can join them.
The cap bounds the loss of a small graph of short steps, which has the cluster to itself, to the time in which a slot reads 256 MiB.

| option | verdict |
| --- | --- |
| Count only shared values | The first version. A long series' later batches contain no climatology, so they still had 12 homes each, and references moved 29 GB. |
| One home for each batch | Rejected by arithmetic: about 6 GB would move, but 195 pieces on 96 nodes leave the fullest with 1.5 times the mean. |
| Estimate the job's size from the ledger's recent loads | Rejected by reasoning. All clients send their first batch at once, when the ledger knows nothing, and that is half of the data. |

**The price** is balance: the busiest worker has 1.15 to 1.25 times the mean, instead of 1.05.

**Files without a graph.** `put` cut its files into 16 runs for each node, which for 2,000 files of 64 MB on 96 nodes is two files a run. A run now has up to 16 files or 1 GiB, within a node's share.
That case has runs of 11 files, so most steps that read eight neighbours find them on one or two nodes.

## Handovers

A home that loses 60% of its time should give away steps without sending much (`handovers-load-the-busy-home`). Since the single download, the stored inputs of such steps come from
their shards. The home still sends 23 to 30 MB in a job, and the other nodes 1 to 6 MB. A trace shows what: single regridding steps leave with their decoded input of 3.25 MB, and regional
means with two fields of 0.8 MB. Each takes less time than sending its input does. `choose_steps` compares a transfer with the *mean* time of the run's steps, which the decoding of 13 MB dominates.

| change | result |
| --- | --- |
| Steps whose inputs other nodes supply go first, and take their successors along whatever shared stored inputs those read. | Kept, by reasoning and a unit test. It was not timed alone. It does not help once the home has only intermediates left. |
| The bytes that only the busy worker can send count four times. | Rejected. The script's home sent as much as before, and scheduling seed 39 left 12 steps beside idle slots. |

The script still fails. The queue needs a time for each kind of step, or for each byte that a step reads, and should move a whole series rather than its single steps.
