# Earlier figures

These tables were the performance page until the engine and its data path were measured again. "Current" and "new" mean the
build that each section names. [The performance page](../docs/performance.md) has the present figures.

[benchmark.md](../docs/benchmark.md) defines the workloads, the runs and the roofline. Every run checks its
results, and has every promise and default on. [performance.md](performance.md)
has the earlier figures and what was tried.

## The engine after its rebuild

*New* is the current engine (the change of commit 6139548, before its rebase), and *old* is the release
e766293, which has the earlier scheduler. A list of numbers shows every run.

| target | verdict |
| --- | --- |
| Every graph's first run takes at most 2 rooflines | Missed. On one machine, five of the six shapes meet it at the median, and `stencil`, `statistics` and `audit` do not. On 12 machines, only `long-steps` meets it. |
| Twice as fast as Ray batched by hand | Not shown. Ray was not measured again. The old release was [1.17 times as fast](#against-ray-and-dask), and `statistics` has not become faster, so the target counts as missed. |

### First runs on 8 cores

These figures are newer than those of the following sections. The machine is an otherwise idle virtual machine with 8 AMD EPYC
vCPUs and 31 GiB, on a shared host. Each run has a fresh cluster of 4 nodes with 2 slots, and the builds alternate. The first touch
of a page costs about 3 s of CPU time for each GB there, which the new build [pays during the upload](resident-heap.md).
Rooflines and CPU times are medians.

```sh
hashfold-bench ARGUMENTS --nodes 4 --slots 2 --cold-only --repeats 3 --hashfold OLD --hashfold NEW
```

| arguments | old, s | new, s | rooflines, old and new | CPU µs a step, old and new | verdict |
| --- | --- | --- | --- | --- | --- |
| `shapes --scale 0.15 --seed 2`: `pipeline` | 6.04, 6.04, 6.02 | 1.38, 1.33, 1.25 | 7.6, 1.68 | 1,520, 307 | 2 rooflines: met |
| `wide-reductions` | 3.20, 3.05, 3.44 | 1.21, 1.16, 1.29 | 4.3, 1.64 | 811, 276 | met |
| `stencil` | 2.66, 2.64, 2.62 | 1.06, 1.01, 1.05 | 8.7, 3.45 | 428, 217 | missed |
| `two-pass` | 2.23, 1.96, 2.00 | 1.10, 1.16, 1.20 | 2.9, 1.67 | 464, 250 | met |
| `shuffle` | 3.10, 3.03, 3.19 | 1.63, 1.66, 1.64 | 3.1, 1.63 | 741, 407 | met |
| `long-steps` | 2.80, 2.94, 2.85 | 2.38, 2.44, 2.18 | 1.47, 1.23 | 68,333, 55,767 | met |
| `audit --data-size 1GB` | 4.91, 4.45, 4.60 | 2.55, 2.77, 2.63 | 7.5, 4.3 | 149, 83 | missed |
| `statistics --input-size 1KiB` | 2.13, 2.78, 2.61 | 1.75, 1.63, 1.84 | 11.6, 7.8 | 76, 44 | missed |
| `statistics --input-size 16KiB` | 3.11, 3.10, 2.85 | 1.95, 2.01, 2.06 | 10.2, 6.6 | 94, 55 | 30 µs a step: missed |
| `audit --steps 200 --input-size 64MB --max-size-factor 1` | 1.55, 1.16, 1.78 | 0.82, 0.85, 0.89 | 3.1, 1.68 | 58,090, 31,156 | 1.25 rooflines: missed |

The old build compiles its modules during the run, and the new one during the upload. A node's peak memory in `statistics` at
16 KiB is 1.4 GB instead of 0.5 GB, most of it touched in advance.

When 160 steps each read a reference of 1.1 GB whole, it crosses the link of the one node that lacks it once, and each of its three
holders reads it once. The old build read 26 to 36 GB on each node. In one run each, the first job took 15.2 s against the old build's
14.1 s, and a second one 9.1 s against 13.3 s. So the first job gains nothing: it touches new pages for the reference and for its results.

### Six shapes on one machine

An otherwise idle virtual machine with 32 AMD EPYC vCPUs, 125 GiB of memory, Linux 6.18 and one virtual
disk. Each run has a fresh cluster of 8 nodes with 2 slots on 16 vCPUs. The two release builds alternate
three times, under the new benchmark. A shape has 3 GB of inputs and about 60,000 steps, or 600 in `long-steps`.

```sh
taskset --cpu-list 0-15 hashfold-bench shapes --only SHAPE --scale 0.3 --hashfold BINARY
```

| shape | old, s | new, s | speedup | old rooflines | new rooflines | MB moved, old and new | 2 rooflines |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `pipeline` | 6.44, 3.05, 3.22 | 1.68, 1.88, 1.57 | 1.91 | 3.9 | 1.94, 2.28, 1.91 | 441, 63 | met in two runs of three |
| `wide-reductions` | 2.18, 1.81, 1.55 | 1.23, 1.43, 1.28 | 1.42 | 2.6 | 1.76, 2.06, 1.84 | 857, 85 | met in two runs of three |
| `stencil` | 2.06, 2.15, 2.12 | 1.53, 1.33, 1.26 | 1.59 | 6.8 | 4.73, 4.16, 3.87 | 228, 145 | missed |
| `two-pass` | 1.61, 1.69, 1.48 | 1.42, 1.51, 1.33 | 1.13 | 2.3 | 1.97, 2.11, 1.86 | 80, 179 | met in two runs of three |
| `shuffle` | 2.15, 1.97, 1.89 | 2.06, 1.46, 1.62 | 1.22 | 2.1 | 2.05, 1.58, 1.57 | 1,590, 1,561 | met in two runs of three |
| `long-steps` | 2.97, 2.81, 2.66 | 2.57, 2.56, 2.52 | 1.10 | 1.4 | 1.22, 1.28, 1.28 | 8, 27 | met |

Single figures are medians. The old and new ranges overlap for `two-pass` and `shuffle`. The machine's
host was busy during the first old round. Only the default seed was measured.

### Other workloads on one machine

These ran in the same rounds, each build with its own benchmark, as
`taskset --cpu-list 0-15 hashfold-bench ARGUMENTS --warm-up`. So they follow an unrelated job. A cell has
fewer than three runs where a round reached its overall timeout.

| arguments | old | new | new rooflines | verdict |
| --- | --- | --- | --- | --- |
| `statistics --work-directory /dev/shm`: 200,000 steps over 9.8 GB | 1.58, 1.47 s | 2.27, 1.57, 1.64 s | 4.6, 3.2, 3.5 | missed; a regression of 7% at the median |
| `statistics --input-size 1KiB` | 0.90, 0.94 s | 0.98, 1.09, 1.06 s | 11, 11, 10 | missed; a regression of 15% |
| the same with `--kill 2` | 1.47, 1.45 s | 2.20 s | | 2.07 times the run without faults, against a target of 2: missed |
| `audit --data-size 1GB` | 1.96, 1.82 s | 1.43, 1.89, 1.70 s | 5.1, 6.6, 6.0 | missed |
| the same, unchanged | 0.20, 0.19 s | 0.19, 0.28, 0.24 s | | a regression of 0.05 s |
| the same, the next night | 0.39, 0.49 s | 0.44, 0.58, 0.45 s | | 0.31, 0.31, 0.27 of the full run, against a target of 0.25: missed |
| `chain`: 500 steps | 33, 39, 35 ms | 36, 36, 31 ms | over 20 | missed; no change |
| `latency`: a one-step job, p50 | 5.3, 5.1, 4.8 ms | 5.6, 5.1, 4.9 ms | | no change |

In the first row the nodes' data is in memory, so syncs reach no disk. The runs with `--kill 2` are not
directly comparable: the old benchmark reuses the cluster and its caches, and the new one starts a fresh cluster.

### Six shapes on 12 machines

Twelve two-core machines run one node each, and another is the driver. Each figure is one run.

```sh
hashfold-bench shapes --scale 0.3 --hosts HOSTS --host-index INDEX --dedicated-driver --slots 2 --link-bandwidth 100MB
```

| shape | old, s | new, s | old rooflines | new rooflines | MB moved, old and new | 2 rooflines |
| --- | --- | --- | --- | --- | --- | --- |
| `pipeline` | 7.40 | 2.77 | 13.9 | 5.2 | 643, 323 | missed |
| `wide-reductions` | 4.82 | 2.47 | 10.0 | 5.1 | 1,500, 507 | missed |
| `stencil` | 7.97 | 4.02 | 12.3 | 6.2 | 422, 419 | missed |
| `two-pass` | 2.49 | 2.97 | 4.9 | 5.9 | 231, 201 | missed; a regression of 19% |
| `shuffle` | 4.18 | 3.08 | 6.8 | 5.0 | 1,800, 1,600 | missed |
| `long-steps` | 2.58 | 2.12 | 1.88 | 1.55 | | met |

A step costs 520 to 760 µs of CPU time there, which includes the machines' software network tunnels. Slots
are 17% busy in `stencil` and 36% in `two-pass`. The cause of the regression is not known.

### Public workflow traces

These are WfCommons traces on the new engine, on one idle 8-core machine with 3 nodes of 2 slots. The
figure is the makespan divided by that of an ideal list schedule, which is not the roofline.

| Montage | Epigenomics | 1000Genome | BWA | Seismology |
| --- | --- | --- | --- | --- |
| 1.18 | 1.09 | 1.10 | 1.04 | 1.07 |

## One machine, with the earlier scheduler

Every figure and verdict in this section dates from e766293 or before. Where a case also appears
above, that figure is the current one. The others were not measured again.

An otherwise idle virtual machine with 32 AMD EPYC vCPUs, 125 GiB of memory, Linux 6.18 and one
virtual disk, which all nodes share. A synced write takes 0.25 ms there. Inputs are in the page
cache. Unless stated, a cluster has 8 nodes with 2 slots, confined to 16 vCPUs. A list of numbers
shows every run. `bench ARGUMENTS` stands for:

```sh
taskset --cpu-list 0-15 target/release/hashfold-bench ARGUMENTS --warm-up
```

### Against Ray and Dask

`bench/compare.sh` prints this comparison, with Ray 2.61 and Dask 2027.1. The systems alternate on the
same CPUs. The peers do no sandboxing, hashing, memoization or replication. Times are in seconds, and
ratios are of medians. The unbatched peers ran once.

| case | Hashfold | Ray | Dask | against the faster peer | target |
| --- | --- | --- | --- | --- | --- |
| `statistics`, 200,000 steps | 1.64, 1.59, 1.63 | 150 | 72.8 | 45x | 20x: met |
| the same, peers batched by hand | as above | 1.91, 1.75, 1.92 | 4.10, 3.95, 3.87 | 1.17x | 0.5x: met |
| chain of 500 steps | 0.037, 0.033, 0.034 | 1.23, 1.24, 1.26 | 2.71, 2.75, 2.81 | 37x | 20x: met |
| reduce of 2,000 x 64 KiB | 0.107, 0.101, 0.117 | 1.49, 1.46, 1.55 | 0.379, 0.422, 0.444 | 3.9x | 2x: met |
| reduce of 2,000 x 1 MiB | 0.833, 0.836, 0.882 | 2.59, 2.63, 2.64 | 2.15, 2.20, 1.97 | 2.6x | 2x: met |
| 256 MiB read by 2,000 steps | 0.146, 0.172, 0.175 | 1.18, 1.14, 1.15 | 1.10, 0.870, 0.996 | 5.8x | 2x: met |
| one-step job, p50 in ms | 5.6, 4.7, 5.9 | 3.1, 2.9, 3.0 | 10.3, 10.3, 10.3 | 0.52x | 1x: missed |

- `statistics` takes about 3.2 times its roofline. A quarter of a second passes in parsing, hashing,
  lookups and planning before the first execution. The rest is CPU time spread over instantiation,
  verified reads and three replicas of each record.
- A one-step job waits for three rounds of syncs in turn: its `Start` (1.6 ms), its records (1.2 ms) and
  its publication (1.6 ms). Thread wake-ups take more than half of a commit.
- A chain of 10,000 steps (`bench chain --steps 10000`) takes 0.25 s against a target of 2 s.

### Against the limit

| target | command | measured | verdict |
| --- | --- | --- | --- |
| The next night takes a quarter of cold | `bench audit` | 0.24, 0.16, 0.18, 0.14, 0.17; the median is 0.51 s of 2.92 s | met |
| The same over 1 GB | `bench audit --data-size 1GB` | 0.21, 0.23, 0.23 | met |
| The same after a restart | `bench audit --restart` | 0.52 s of 3.40 s: 0.15 | met |
| It executes only what changed | `hashfold-bench audit --data-size 1GB`, at a load average of 40 | 5,821 of 199,997 steps in each of nine runs | met |
| An unchanged graph takes little more than parsing | the runs of the first three rows | 0.19 to 0.40 s for a 28 MB file | met; see [parsing](graph-file-parsing.md) |
| 2,000,000 steps take at most 12 times as long as 200,000 | `bench statistics --input-size 1KiB --steps 2000000` | 9.1 s against 0.94 to 1.04 s: 9.2 times the median | met |
| Their memory grows in proportion | the same | 2.4 GB against 0.46 GB on the fullest node | met |
| Under 2 GB a node at 200,000 steps | `bench audit` | 1.1 GB, caches included | met |
| A local cluster of 50 nodes | `bench statistics --input-size 1KiB --steps 20000 --nodes 50 --slots 1` | 0.25 s, 109 MB a node | met |
| Intermediates beyond the memory caches | `bench/scenarios.py spilling` | 4 GiB through 8 caches of 64 MiB: 1.8 s, 180 MB a node | met |
| A selection moves only what it selects | `bench all-to-all` | 50,000 selections of 205 MB move 187 MB, in 0.45 s | met |

The next night still parses, hashes and looks up all 200,000 steps before its first execution, and
then moves the 2,000 maps of the final sum. Neither cost shrinks with the share that changed.

Float kernels against native code are in [the journal](nan-canonicalization.md).

### Uploads and downloads

The target is 80% of the disk's or the link's limit, counting replicas and fragments.
`bench/scenarios.py transfers` measures `put` and `get`, and `hashfold-bench statistics` a long `upload`.
*Loaded* is the machine above at a load average of 50 to 100, with each run beside its limit.

| case | machine | measured | limit | verdict |
| --- | --- | --- | --- | --- |
| `put`, 2 GiB | as above | 2.57 s: 2.5 GB/s of replicas | `cp` and a sync: 1.8 GB/s | met |
| `put`, 1 GiB | 8 one-core machines | 26.5 s: 40 MB/s | one TCP stream: 60 to 144 MB/s | missed |
| `get`, 2 GiB | loaded, 6 runs | 1.1 to 2.9 s | `cp`: 0.6 to 1.5 s | 43% to 75%: missed |
| `get`, 1 GiB | 8 one-core machines | 6.1, 7.0 s: 150 to 175 MB/s | one TCP stream: 60 to 144 MB/s | met |
| `upload`, 1.6 GB of 64 KiB files | 8 nodes on one idle 8-core machine, 3 runs | 7.6 to 8.2 s: 1.0 GB/s stored | 8 synced `dd`: 1.3 to 1.8 GB/s | 56% to 74%: missed |
| `upload`, 1.05 GB of 64 KiB files | 8 one-core machines | 20.6 s: 51 MB/s from the client | one TCP stream: 60 to 144 MB/s | missed against the faster links |
| `put`, 200,000 of 4 KiB | loaded | 5.0 s: 0.5 GB/s of replicas | 8 `tar` processes read them in 4.1 s | missed against the disk |
| `get`, 200,000 of 4 KiB | loaded | 4.3 s: 0.2 GB/s | 8 `cp` processes copy them in 6.3 s | missed against the disk |

- A local `get` takes the client 2 to 4 s of CPU time: it receives, hashes and writes, where `cp` copies once.
- A long upload is bound by CPU. Nodes spend 21 to 28 s for each GB of input, over half of it in the kernel.
- A large `put` passes through a chain of three holders, and runs at the pace of the slowest. The
  middle one receives, hashes, writes and sends on its only core. This cause was not confirmed by a profile.
- Small files are bound by the client's system calls for each file: 80% to 90% of its CPU time is in the kernel.

A node's memory peaks at 465 MB for the large file, and 825 MB for the small ones.
[The journal](packs.md) has the profiles.

### Failures

The target is at most twice the time without failures. The faults come at half time, and always
include the coordinator.

| command | without | with | verdict |
| --- | --- | --- | --- |
| `bench audit --kill 2` | 3.61, 2.87 s | 3.36, 2.98 s | met |
| `bench audit --pause 1` | 2.74, 2.70 s | 3.72, 3.01 s | met |
| `bench statistics --input-size 1KiB --kill 2` | 0.90, 0.93, 0.95 s | 1.38, 1.34, 1.45 s | met |
| `bench statistics --input-size 1KiB --pause 1` | 0.98, 0.95, 1.00 s | 1.98, 2.02, 2.25 s | 2.02 to 2.25 times: missed |

A killed node resets its connections at once. A paused one is marked down after 0.8 s of silence and
adds up to 1.25 s in all, so a job of about a second misses the target. The run with faults follows the
one without on the same cluster, so its caches are warm.

### Run-time thunks

`bench/scenarios.py thunks`, on one node with 2 slots.

| target | measured | verdict |
| --- | --- | --- |
| 500 tail calls execute in under 10 ms | 7.2, 7.5, 4.8, 5.0, 7.9 ms; the whole durable job takes 16 to 21 ms | met |
| 10,000 suspended procedures neither deadlock nor exhaust memory | 1.16 s, 738 MB | met |

1,000 nested awaits take 0.39 s and 4,000 take 2.2 s, the best of three runs at a load average of 100. Replay against a kept instance is in [the journal](sandbox.md).

### Concurrent jobs

`bench/scenarios.py fairness` starts 4 large jobs, and 16 small ones a second later. Each sums
leaves of about 0.5 ms. Small jobs are not starved.

| leaves | jobs | alone | among 20 jobs |
| --- | --- | --- | --- |
| 1 | 4 | 0.016 s | 0.06 to 0.08 s |
| 10 | 4 | 0.014 s | 0.08 to 0.12 s |
| 100 | 4 | 0.024 s | 0.12 to 0.15 s |
| 1,000 | 4 | 0.25 s | 0.37 to 0.41 s |
| 30,000 | 2 | 1.07 s | 3.8 to 3.9 s |
| 100,000 | 2 | 3.56 s | 7.9 s |

### Each mechanism alone

`bench audit --data-size 1GB`, with one variable set for the nodes.

| variable | makespan | moved |
| --- | --- | --- |
| none | 2.48, 2.09, 1.80 s | 0.2 GB |
| `HASHFOLD_RANDOM_PLACEMENT=true` | 2.94, 2.90 s | 1.8 to 1.9 GB |
| `HASHFOLD_PREFETCH_BUDGET=0`, which fetches on demand | 2.02, 2.30 s | 0.2 GB |

Loopback has almost no latency or bandwidth limit. So prefetching gains nothing measurable here, and
placement gains less than its ninefold saving in bytes.

### Commands, routes and Python calls

`python bench/time_interfaces.py` makes 102 calls once for each size, on 5 nodes with 2 slots, here at
a load average of 25. Files average 3.4 KB. A graph has two steps and one output for each file, and STEP
sums over them all. The arrays have one NetCDF file of 0.5 MB for each 100 files, and at least two.
A cell is the elapsed time, then the CPU time of the client and the nodes, in milliseconds. `cluster`
commands count only the client's. The 55 calls that are not listed take under 250 ms at every size.

| call | 10 files | 5,000 files | 50,000 files |
| --- | --- | --- | --- |
| `upload cold.jsonl -o stored.jsonl` | 32 / 70 | 144 / 590 | 773 / 4,410 |
| `estimate cold.jsonl` | 17 / 30 | 52 / 200 | 315 / 1,220 |
| `run cold.jsonl` | 204 / 150 | 382 / 1,220 | 1,985 / 9,720 |
| `run next.jsonl` | 32 / 90 | 157 / 450 | 1,041 / 3,140 |
| `hash next.jsonl` | 15 / 20 | 52 / 200 | 422 / 1,550 |
| `lookup` | 11 / 20 | 43 / 40 | 355 / 400 |
| `submit other.jsonl` | 28 / 60 | 87 / 450 | 395 / 2,010 |
| `sources STEP` | 12 / 10 | 43 / 50 | 315 / 350 |
| `put unused` | 38 / 50 | 224 / 950 | 808 / 4,010 |
| `wait JOB --output-directory outputs` | 15 / 20 | 310 / 590 | 2,060 / 4,260 |
| `get TREE -o copy` | 16 / 0 | 241 / 1,040 | 1,832 / 8,670 |
| `verify STEP` | 26 / 30 | 69 / 100 | 251 / 580 |
| `verify STEP --ancestry` | 32 / 60 | 107 / 500 | 682 / 4,080 |
| `receipt STEP` | 36 / 40 | 98 / 150 | 403 / 960 |
| `export STEP -o step.bundle` | 27 / 60 | 110 / 160 | 539 / 850 |
| `replay step.bundle` | 130 / 560 | 231 / 1,250 | 413 / 1,550 |
| `export STEP --ancestry -o all.bundle` | 26 / 30 | 211 / 290 | 2,144 / 2,770 |
| `replay all.bundle` | 131 / 540 | 296 / 750 | 2,300 / 3,140 |
| `uses FILE` | 17 / 30 | 79 / 80 | 591 / 610 |
| `diff FIRST_JOB JOB` | 10 / 20 | 33 / 20 | 338 / 390 |
| `PUT /v1/objects` | 11 / 10 | 33 / 120 | 326 / 1,410 |
| `POST /v1/jobs?wait=finished` | 10 / 10 | 76 / 190 | 677 / 2,080 |
| `GET /v1/objects/FILE/uses` | 9 / 0 | 68 / 70 | 623 / 710 |
| `GET /v1/jobs/FIRST_JOB/differences/JOB` | 2 / 0 | 24 / 20 | 302 / 300 |
| `import hashfold` | 1,355 / 2,790 | 1,471 / 2,830 | 2,055 / 3,430 |
| `Graph.add_file` and `add_step` | 0 / 0 | 84 / 90 | 1,185 / 1,220 |
| `Client.estimate_price` | 11 / 20 | 74 / 210 | 654 / 2,100 |
| `Client.submit_graph` | 14 / 70 | 88 / 390 | 764 / 4,600 |
| `Job.get_results` | 2 / 10 | 110 / 530 | 1,320 / 6,390 |
| `Client.run_graph` | 11 / 20 | 134 / 340 | 1,321 / 3,650 |
| `Job.get_result` of each output | 0 / 0 | 22 / 20 | 601 / 640 |
| `Result.read_bytes` of each output | 0 / 0 | 61 / 100 | 1,121 / 1,650 |
| `Client.lookup_results` | 1 / 0 | 35 / 30 | 313 / 330 |
| `Client.put_paths` | 6 / 20 | 38 / 140 | 340 / 2,220 |
| `Client.read_blobs` | 2 / 0 | 122 / 180 | 1,107 / 1,380 |
| `open_dataset` | 52 / 40 | 923 / 950 | 4,816 / 63,110 |
| `open_dataset` again | 5 / 10 | 31 / 30 | 427 / 450 |
| `mean` | 481 / 140 | 666 / 1,130 | 1,694 / 9,300 |
| `groupby.std` | 125 / 420 | 649 / 3,130 | 5,873 / 44,280 |
| `resample.max` | 54 / 90 | 182 / 550 | 981 / 5,670 |
| `rolling.mean` | 127 / 230 | 479 / 2,900 | 3,080 / 38,790 |
| `quantile` | 65 / 90 | 879 / 1,050 | 2,742 / 24,110 |
| `fit_trend` | 57 / 130 | 161 / 750 | 839 / 6,500 |
| `cluster start-node 5` | 265 / 30 | 216 / 20 | 275 / 20 |
| `cluster remove 4` | 1,843 / 0 | 2,249 / 20 | 8,723 / 50 |

With 5,000 small jobs in a tenant's history, `uses` takes 2.2 s, since it reads every graph, and `usage` 0.11 s.

## Real machines

Every figure and verdict in this section dates from e766293 or before, with the earlier scheduler, and was
not measured again.

32 virtual machines, each with one AMD EPYC core, one slot and 4 GiB. Traffic passes through software
tunnels on the same core, and processors differ by up to a factor of 2. Inputs were uploaded from every
node, and cached blobs were deleted before each cold run ([how](../docs/benchmark.md)).
[Earlier scaling](earlier-scaling.md) has smaller inputs on up to 1,000 machines, and
[the journal](real-size.md) has the profiles and earlier figures.

| floor | measured |
| --- | --- |
| Reading stored blobs | median 2.3 GB/s (1.5 to 3.9) |
| Writing, with a sync | median 200 MB/s (149 to 295) |
| One TCP stream | 125 and 132 MB/s |
| The same, capped at 300 Mbit/s | 37.3 MB/s |

### The audit with inputs of 64 MB

```sh
hashfold-bench audit --steps 4125 --input-size 64MB --max-size-factor 2 --nodes 32 --slots 1
```

1,006 inputs of 64 and 128 MB total 83 GB. The roofline is 5.3 s: the native kernels and hashing each
byte once, timed on these machines. Reading each input once takes 1.1 s.

| target | measured | verdict |
| --- | --- | --- |
| Cold, within 1.25 rooflines | 16.9, 14.5, 13.1, 13.5, 13.5, 13.9 s: 2.6 at the median | missed |
| Slots busy 90% of the makespan | 92%, 93%, 92%, 94%, 95%, 91% | met |
| The next night takes a tenth of cold | 1.66, 1.19, 1.13 s: 0.098, 0.088, 0.081 of their cold runs | met |
| The same after a restart | 1.32, 1.45, 1.50 s: 0.09, 0.11, 0.11 | missed narrowly |
| It executes only what changed | 121 of 4,124 steps | met |
| A node slowed tenfold adds at most 25% | 14.8, 14.5, 17.6 s: 8%, 5%, 29% over the median | missed in one run of three |

- The first cold run followed the upload. Busy time includes the transfers that share a step's core.
- The job moves 6 GB of intermediates, because the inputs of a series have unrelated holders, and
  writes about 1 GB on each node. On one core, that work adds to the kernels': with every intermediate
  already cached, the job took 9.3 s. Most of the remaining gap is reading, verifying and copying each
  input twice.
- The next night waits for its busiest node, which executes for about 1 s.
- In the 17.6 s run the slow node executed for 9 s before it was drained, against 6 and 4 s.

### Over links of 300 Mbit/s

| case | measured | target | verdict |
| --- | --- | --- | --- |
| 2 GB reach the last node; one copy takes 53.6 s | 74.2, 78.2, 74.8 s: at most 1.46 copies; the median node takes 62 to 64 s | 1.5 | met |
| The most that one node sends | 1.02 copies | 3 | met |
| A forwarder is killed after 30 s, one run | All others have it within 81 s, and send at most 1.06 copies. The job takes 138 s, against 135, 138, 134 s. | completes | met |
| 269 MB of compiled CPython, one run | One node compiles it. The others have it about 12 s later, 1.7 times one copy, and each sends about one copy. | as above | met, but for the time |
| One step sums 96 x 64 MB, of which 5.3 GB are remote | 155, 153, 149 s: 92% to 96% of the link | 85% | met |
| Its slot is held for | 4.5, 4.0, 2.9 s | not while it waits | met |
| The same sum as a tree of fan-in 4 | 22.0, 22.0 s; 31.5 s by the coordinator's log | | |

```sh
hashfold-bench broadcast --steps 4000 --input-size 2GB --work 1500000
hashfold-bench reduce --inputs 96 --input-size 64MB    # and with --fan-in 4
```

- The three holders each feed one chain, which runs at the rate of its slowest node. Forwarding takes
  two thirds of a node's core, and the holders execute steps meanwhile.
- The code is that of 1,000 steps of [the CPython module](../docs/procedures.md). It is too short to
  hide the start of a chain of 31 nodes.
- The inputs of the reduce total 6.1 GB, and its node has 4.3 GB of memory. In the second and third
  runs, a file made with `fallocate` left every disk 1 GiB of free space.

### Each mechanism alone

| mechanism | workload | with it | without it | node option |
| --- | --- | --- | --- | --- |
| Planned placement | the audit above | 13.1 to 16.9 s; 6 GB moved | 102, 102, 105 s; 159 GB moved | `--random-placement true` |
| Prefetching | the audit above | as above | 14.7, 14.8, 15.2 s | `--prefetch-budget 0` |
| Broadcast trees | `broadcast --steps 2000 --input-size 256MB --work 400000`, capped | 20.6, 19.2, 19.8 s; one copy sent | 80, 73 s; 10 copies sent | `--pull-from-holders true` |

Prefetching gains only about 7%: a step that waits lends its slot to one with local inputs, and one
core cannot transfer and execute at once. A third run without trees was interrupted after 87 s. Random
placement and the capped cases ran on other machines of the same kind, on which the audit took 15 to
23 s with earlier rules for placement.

## Figures that the manual used to list

### Costs of stripes

`bench/storage_layouts.py upload` and `audit --nodes 20 --total-mb 3000` measured these medians of three runs, for blobs of 64 MB. All nodes shared 32 cores
and one disk. [The journal](stripes.md) has every run, and other sizes.

| | replicas | stripes |
| --- | --- | --- |
| Bytes sent between nodes, and durable bytes, for an uploaded byte | 2, 3 | 1.25, 1.33 |
| CPU time of 16 nodes for an uploaded GB | 12.1 s | 8.7 s |
| The audit graph after its upload | 0.43 s | 0.40 s |
| The same again, with one node down | 0.36 s | 0.60 s |

On 128 machines, stripes also sent 1.25 bytes and kept 1.33. Striping from 3 MiB made the nightly graph over inputs of 4 to 32 MB take 8.2 s instead
of 4.9 s there, because the planner had one local copy instead of three ([details](imports.md)).

With empty caches, a job reads its striped inputs over the network, whereas it reads most replicas from local disks.

### Results of the simulation

Of the 100,000 seeds from 44,000,000, three failed on commit 2ca6597, and each passes with
[a later fix](bugs/stale-node-skips-recovery.md). No checker reported a wrong result.
[The journal](failing-seeds.md) has the causes of the seeds that failed on earlier commits.

Before commit 437c4ec, 336 seeds passed with 72 nodes, and one each with 1,000 and 3,000. The last takes 17 minutes and 20 GB.

CI requires every checker and statement to hold on its seeds. Of the first 5,500 scheduling seeds on commit cd632b0,
[`Recomputation` fails in two](open-bugs/kb55-step-executes-three-times.md), and `SingleArrival` and `IdleSlots` in one each. The other statements never fail.
[The journal](simulation.md) lists the campaigns of many seeds and what they found.

### The history check on real machines

The current results are from release builds of commit `b7dea1a` on 12 two-core virtual machines, with `--clients 10 --audit-timeout 120`.
The last run, and the end of the one before it, also had a later one-line fix of the worker's queue. Each machine ran a node of two clusters:
a new one with caches of 16 MiB and 8 MiB, and one that `e766293` had filled. The counts are their sums. An *indefinite* attempt ended
in a timeout, a connection error or a retryable refusal.

| faults under load | attempts | indefinite | violations |
| --- | --- | --- | --- |
| Power loss of one node and of all; a partition of 5 and 7; one-way, silent and lossy links; two paused nodes | 67,373 | 7,934 | 0 |
| Two full disks; clocks that jump by 30 days; two disks restored from old copies | 54,647 | 1,465 | 0 |
| Two seeds emptied and cut off; then every disk replaced by the runbook | 117,471 | 2,618 | 0 |
| Five of 12 nodes, including all seeds, emptied and cut off, with `--audit accepted-jobs` | 41,290 | 9,569 | 0 |

The upgraded cluster returned its earlier results, uploads and bills unchanged, and verified and exported its earlier steps at no charge.
[The journal](history-check.md) has the details, what these runs leave out, and the earlier runs.

### Whole jobs on one machine

Every run checks its results, and has
sandboxing, verification and replication on. Unless stated, it is a *first run*: the first job of a fresh cluster, after the upload.
The *roofline* is the hardware's lower bound on its time, which [the benchmark](../docs/benchmark.md#the-roofline) defines.

*Old* is the release e766293, and *now* is commit b7dea1a. Builds alternate, and a list of numbers shows every run. Other figures are medians.

Only three cases have been timed on a later commit, 2ca6597, which verifies and confirms more. On the large machine, `audit` then takes
1.41 to 1.86 s, its next night 0.22 to 0.27 s, and a one-step job 5.3 to 6.8 ms ([method](cost-of-fixes.md)).

| machine | hardware | cluster, unless stated |
| --- | --- | --- |
| large | An idle virtual machine with 32 AMD EPYC vCPUs, 125 GiB and Linux 6.18. | 8 nodes with 2 slots, on 16 vCPUs |
| small | An idle virtual machine with 8 AMD EPYC vCPUs and 31 GiB. Its builds are slightly earlier, and equal runs differ by up to 20%. | 4 nodes with 2 slots |

### How close is a first run to the roofline?

The target is 2 rooflines for every graph. These ran on the large machine, with a seed that was not used in development:

```sh
taskset --cpu-list 0-15 hashfold-bench ARGUMENTS --seed 41 --hashfold BINARY
```

| workload | old, s | now, s | rooflines, old and now | CPU µs a step, old and now | upload s, old and now | 2 rooflines |
| --- | --- | --- | --- | --- | --- | --- |
| `pipeline` | 4.59, 2.41, 2.24 | 0.99, 0.95, 0.98 | 4.2, 1.65 | 905, 347 | 5.6, 5.6 | met |
| `wide-reductions` | 1.50, 1.41, 1.26 | 0.82, 0.81, 0.80 | 2.9, 1.63 | 506, 278 | 5.8, 6.1 | met |
| `stencil` | 2.23, 1.90, 1.89 | 0.98, 0.86, 0.81 | 9.3, 4.1 | 297, 268 | 5.5, 6.1 | missed |
| `two-pass` | 1.26, 1.13, 1.16 | 1.00, 0.78, 0.80 | 2.5, 1.72 | 402, 266 | 5.8, 6.1 | met in two runs of three |
| `shuffle` | 1.70, 1.57, 1.48 | 1.25, 1.18, 1.12 | 2.1, 1.54 | 568, 428 | 5.3, 5.6 | met |
| `long-steps` | 1.99, 1.80, 1.69 | 1.65, 1.61, 1.63 | 1.42, 1.28 | 64,325, 53,800 | 5.3, 5.5 | met |
| `audit --data-size 1GB` | 2.17, 1.94, 1.98 | 1.30, 1.34, 1.38 | 7.5, 5.1 | 120, 78 | 3.5, 4.0 | missed |
| `statistics --input-size 16KiB` | 1.33, 1.19, 1.19 | 1.30, 0.89, 0.92 | 7.2, 5.3 | 72, 49 | 7.4, 8.6 | missed |

The first six rows are `shapes --scale 0.2`: 2 GB and about 40,000 steps each, or 400 in `long-steps`. The last two have 200,000 steps.
`statistics` also misses its target of 30 µs of CPU time a step.

Part of the gain is work that moved into the upload. Nodes now compile modules there, and
[touch memory in advance](resident-heap.md), so a node in `statistics` peaks at 750 MB instead of 530 MB.

- Short steps are bound by the fixed cost of a step, for which the roofline allows nothing. [The journal](instance-reuse.md) divides it up.
- A graph of 200,000 steps is also parsed and planned before most of it executes, which takes up to a third of such a run.
- `stencil` waits for a message and a wake-up at each of its levels.

### How does it compare with Ray and Dask?

The systems ran in the same rounds on the same CPUs of the large machine, with Ray 2.61 and Dask 2027.1
([how](../docs/benchmark.md#against-ray-and-dask)). The peers are warmed up, start with their inputs in memory, and do no sandboxing, hashing,
memoization or replication. Hashfold's are first runs, and its data for `statistics` is in `/dev/shm`.

| case | Hashfold, s | Ray, s | Dask, s | against Ray |
| --- | --- | --- | --- | --- |
| `statistics`: 200,000 steps over 9.8 GB, with the peers' tasks batched by hand | 1.34, 1.30, 1.27 | 2.05, 1.73, 1.57 | 4.05 | 1.33 times as fast; the target of 2 is missed |
| `chain`: 500 steps | 0.032, 0.027, 0.028 | 1.10 | 2.75 | 39 times as fast |

Ray runs one task for 256 inputs there. Hashfold runs, verifies and records a step for each, at 77 µs of CPU time a step. Without batching,
Ray took 150 s and Dask 73 s in an [earlier comparison](earlier-figures.md#against-ray-and-dask).

### How short may a step be?

METG(50%) is the shortest time for each step at which a Task Bench pattern keeps half of the slots' throughput (Slaughter and others,
"Task Bench", SC20). These ran on 6 nodes with 2 slots on the large machine, with 12 columns.

| pattern, 1,000 levels | stencil | trivial | spread | tree | FFT | all-to-all |
| --- | --- | --- | --- | --- | --- | --- |
| METG(50%), ms | 1.03, 0.91, 0.89 | 0.27 | 1.19 | 1.26 | 1.65 | 1.80 |

The stencil misses its target of 0.5 ms. At each level a value passes through another node's socket and threads before its reader starts.

### How do real workflows run?

These are traces from WfCommons (doi:10.5281/zenodo.12510982), scaled to a lower bound of 5 s, on 3 nodes with 2 slots on the small
machine. Each figure is the time, with compilation, divided by that of an ideal list schedule. The target of 1.15 is met.

| Montage | Epigenomics | 1000Genome | BWA | Seismology |
| --- | --- | --- | --- | --- |
| 1.05, 1.14, 1.07 | 1.07, 1.04, 1.09 | 1.05, 1.03, 1.02 | 1.06, 1.01, 1.05 | 1.03, 1.01, 1.04 |

### What does the next night cost?

The next night of `audit` changes 2% of its inputs. The graphs are `audit --data-size 1GB`, with 200,000 steps, and
`audit --steps 2000000 --input-size 512B`. The small machine ran 8 nodes with one slot ([details](next-night.md)).

| case | machine | old, s | now, s | target |
| --- | --- | --- | --- | --- |
| 200,000 steps, unchanged | large | 0.18, 0.17, 0.21 | 0.13, 0.08, 0.07 | |
| 200,000 steps, the next night | large | 0.42, 0.39, 0.45 | 0.19, 0.19, 0.22 | 0.15: missed |
| 200,000 steps, the next night | small | 0.85, 0.90, 0.83 | 0.34, 0.34, 0.34 | 0.15: missed |
| 2,000,000 steps, the next night | small | 7.6, 7.4, 6.5 | 2.2, 2.5, 1.9 | |
| The same, until the first assignment | small | 5.1, 5.0, 4.2 | 0.92, 1.12, 0.83 | 0.4: missed |
| 2,000,000 steps, a first run until the first assignment | small | 4.9, 4.8, 4.2 | 0.26, 0.15, 0.11 | 0.3: met |

On the small machine, the next night of 200,000 steps executes for 0.2 s, and its last step sums 2,000 maps on one node. With 2,000,000
steps, the coordinator and the planner still build a state for each step. A first run starts early only with 1.5% of its steps:
the plan of the whole graph still takes 4.6 s.

### What about large inputs?

These ran on the small machine. `audit` has inputs of 64 MB here (`--input-size 64MB --max-size-factor 1`), and reads each twice.

| case | old | now | target |
| --- | --- | --- | --- |
| `audit --steps 200`: 3.1 GB in the page cache | 1.55, 1.16, 1.78 s: 3.1 rooflines | 0.82, 0.85, 0.89 s: 1.68 rooflines | 1.25: missed |
| `audit --steps 280`: 4.4 GB on the disk, one node on 4 cores with a cache of 2.2 GB | 7.37, 7.56, 8.16 s: 4.4 rooflines | 3.55, 2.83 s: 2.4 and 1.9 rooflines | 1.25: missed |
| The bytes that it reads from the disk | 4.4 GB | 4.4 GB | once: met |
| 160 steps each read all of a 1.1 GB reference: bytes that a node reads from files | 26 to 36 GB | 0 to 1.4 GB | verified once: met |
| The bytes that they move, when one node lacks the reference | 1.5 GB | 1.2 GB | once: met |
| Their time in one run, as a first and as a second job | 14.1 s, 13.3 s | 15.2 s, 9.1 s | |

- The rooflines are CPU bounds. The disk alone needs 2.2 s for the 4.4 GB. The page cache was emptied before those runs, but
  the inputs did not exceed the machine's memory. That case was not measured.
- An input is verified twice if the memory cache has no room for it between its readers.
- The first job over the reference is bound by the first touch of new pages, which costs this machine about 3 s of CPU time for each GB.
  It ran under a profiler.

### What if intermediates exceed the caches?

At 8 times the caches (`--cache-fraction 0.125`), the target is 1.25 times the time with ample caches. At 100 times, the job must
finish, and all four did. The price never changed, and no step was repeated for lack of room. These ran on the small machine, the shapes with
`--scale 0.1` ([details](small-caches-and-faults.md)).

| workload | ample, s | 8 times, s | ratio | 100 times, s | old at 8 times |
| --- | --- | --- | --- | --- | --- |
| `audit --data-size 1GB` | 3.02, 2.97, 2.64 | 3.17, 2.97, 3.02 | 1.02: met | 7.91 | unfinished after 20 s |
| `wide-reductions` | 0.84, 0.82, 0.84 | 0.92, 0.94, 0.95 | 1.12: met | 2.01 | |
| `two-pass` | 0.79, 0.78, 0.80 | 1.02, 1.01, 0.96 | 1.29: missed | 1.52 | unfinished after 20 s |
| `shuffle` | 1.26, 1.29, 1.36 | 1.64, 1.63, 1.76 | 1.27: missed | 4.15 | |

The last two keep most of their intermediates live at once, and writing those out costs about 30% more CPU time.

### What does a failure cost?

`audit --data-size 50MB` has 200,000 short steps. On one-slot nodes of a 32-core machine, the root or an [owner](../docs/scheduling.md#partitions) gets
`SIGKILL` or `SIGSTOP` 0.35 s after the plan is split. The target is to add at most the detection time and 1 s. Each figure is the median of three runs.

| nodes | no fault, s | root killed | root paused | owner killed | owner paused | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 16 | 1.53 | 1.60 | 2.14 | 1.74 | 2.26 | met |
| 72, a later build on a loaded machine | 2.16 (one run) | | | | 2.91 | met |

A job of four steps of 5 s takes no longer if its coordinator pauses. [The journal](takeover.md) has every run.

### How fast are small jobs?

| case, on the large machine | old, ms | now, ms |
| --- | --- | --- |
| `latency`: a durable one-step job, p50 | 4.7, 5.6, 5.4 | 5.0, 5.0, 4.9 |
| The same, p99 | 6.5, 8.3, 7.9 | 8.3, 9.3, 8.9 |
| `chain`: 500 steps, which on the old build includes a compilation | 169, 178, 182 | 32, 27, 28 |

A one-step job waits for three rounds of syncs in turn. With 256 such jobs in flight, 8 one-core nodes on the small machine finished about
3,700 a second, against a target of 2,000 ([details](small-jobs.md)).

Beside other tenants' endless steps, such a job took at most 0.03 s, or 0.6 s if they held the memory that it needed. The target is 1 s
([details](tenant-isolation.md), from a development build on a loaded machine).

Other transfers, thunks and single commands were last timed on the old build. [The journal](earlier-figures.md) has those figures.

### Cost of determinism

With fuel counting and canonical NaNs, eight float kernels take 1.22 to 1.28 times as long as native code with 128-bit SIMD
(the geometric mean, in five runs on a shared AMD EPYC core). `cargo run --release -p hashfold-instrument --example float_kernels`
measures this. Build procedures with `-C target-feature=+simd128`.

### Overload, weights and priorities

These are three runs of `bench/sharing.py` on a machine with 32 cores. For `overload`, 30 tenants each submit 100,000 small steps to six nodes with
`--memory 1GiB`, while another runs one-step jobs.

| submissions | time for all | peak memory of a node | p99 of the one-step jobs |
| --- | --- | --- | --- |
| at once | 12.2 to 14.4 s | 775 to 788 MiB | 0.11 to 0.12 s |
| one after another | 17.4 to 18.7 s | 443 to 503 MiB | 0.04 to 0.06 s |

For `precedence`, a job runs on three nodes that have two cores each. The table has its time beside other jobs, divided by its time alone. The
machine's own speed varied by a quarter.

| the job | steps of 10 ms | steps of 10 s |
| --- | --- | --- |
| has the weight of four other tenants | 4.0 to 6.1 | not measured |
| has weight 20, beside four tenants of weight 1 | 1.24, 1.27 and 1.67 | 0.84 to 1.12 |
| has a high priority, beside eight jobs of its tenant | 0.97 to 1.26 | 0.74 to 0.93 |

### Buckets, functions and the Python package

`bench/peers/time_next_night.py DIR [--url URL]` opens 10,000 daily NetCDF files, of which one is new, and computes their mean.
That took 0.57 to 1.14 s for local files and 0.80 to 1.20 s for a bucket, against a target of 1 s. With `preprocess` it took
10.4 s. The nodes were dev builds on a loaded 32-vCPU AMD EPYC virtual machine
([all runs](component-measurements.md#buckets)).

A step that applies a NumPy or SciPy function to a small block takes 5 to 9 ms, including its scheduling, against a target of 20 ms.
That was measured without the conversion of indexes.
`python bench/peers/time_python_step.py DIRECTORY` measures this,
here in six runs of 300 steps with a release build on a loaded AMD EPYC virtual machine.

`bench/peers/compare_xarray.py` times the script at the top of this page on compressed monthly files,
on 16 slots and on 16 Dask workers with flox. A time includes opening the files. The cold Hashfold run
has its files stored, and nothing compiled or cached. The appended run uploads its 2% of new files.

```sh
sudo bench/peers/run_isolated.sh python bench/peers/compare_xarray.py --work-directory /tmp
python bench/peers/time_python_graph.py
```

| 10.0 GB in 581 files | Hashfold | Dask | ratio of medians | target |
| --- | --- | --- | --- | --- |
| cold | 16.1, 15.1, 14.0 s | 115, 113, 114 s | 7.6x | 2x: met |
| after appending 2% | 2.22, 2.11, 2.15 s | 118, 125, 115 s | 55x | 10x: met |
| the first upload | 32, 36, 33 s | none | 2.4x with the cold run | |

The systems alternated on 16 vCPUs of an idle AMD EPYC virtual machine, with the files in the page
cache. A cold run spends about 9.5 s in its job, and most of the rest opening files.

On the same machine, building 200,000 steps in Python takes 0.9 to 1.1 s, and having 8 local nodes accept
them 0.4 to 0.7 s: 1.3 to 1.8 s together in nine runs, against a target of 2 s.

`bench/peers/compare_operations.py` times 19 single operations on 47 million values, with 4 slots against 4 Dask threads. On a
heavily loaded machine, Hashfold was 1.4 to 11.6 times as fast. Twelve operations met the target of twice Dask's speed, and
`mean`, `differentiate`, `cumsum`, `prod`, `ffill`, a short rolling mean and xclim's dry days missed it. Ratios on an idle
machine are lower ([each operation](component-measurements.md#array-operations)).
