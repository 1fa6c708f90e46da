# Scaling with the first scheduler

These figures date from the release e766293 or before. [The manual](../docs/performance.md#many-small-machines) has the current ones.

On 1,000 one-core machines, the nightly graph of 200,000 steps over 300 GB takes 6.6 to 21 s, against a
target of 4.2 s. With heavy steps, slots are 83% to 85% busy, and the job finishes with the right answers
after 499 machines are destroyed.

## The nightly graph

`hashfold-bench audit` at constant work: 200 steps and 300 MB for each machine, uploaded from every machine
at once ([how](../docs/benchmark.md#the-nightly-graph-scripted)). Each is a one-core AMD EPYC virtual machine with
4 GiB; one has three more cores for the client. Traffic passes through software tunnels on the same core,
and processors differ by up to a factor of 2. The roofline is 1.4 s at every size: one read of each input
at 216 MB/s. Every answer was checked.

The first run follows the upload. Later runs have new salts and execute every step, but find equal
intermediates in the nodes' caches: at 1,000 machines they move 6 to 15 GB, against 39 GB.

| machines | steps | first run | five later runs | rooflines: first, best | steps a second, best | bottleneck |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | 1,597 | 4.7 s | 2.2, 1.8, 1.7, 1.6, 1.7 s | 3.4, 1.2 | 970 | Executing: slots are 79% to 87% busy |
| 32 | 6,397 | 5.1 s | 3.1, 2.3, 2.2, 2.4, 2.1 s | 3.6, 1.5 | 3,100 | Executing: 72% to 85% |
| 100 | 19,999 | 8.5 s | 4.1, 4.5, 3.6, 3.2, 3.2 s | 6.1, 2.3 | 6,300 | Executing, 49% to 61%; then the start and the last steps |
| 1,000 | 199,997 | 9.0 s | 21.1, 16.9, 7.6, 6.6, 6.9 s | 6.4, 4.7 | 30,300 | One coordinator: at most 43% |

The target of 3 rooflines at 1,000 machines is missed. Of the best run, the client takes 0.5 s and planning
1.0 s. One step in a hundred is reported 1.1 s later, all but one in a hundred 3.8 s after that, and the
rest in 0.4 s. A slot executes for only 1.8 s. The coordinator's process uses 1.9 s of its core to move 81 MB
in 61,000 messages, and its tunnel shares that core.

The two slow runs finished 99% of their steps in 5.9 s, but a few nodes waited up to 11.4 s for inputs. The
likely cause is a silent link between two live nodes: some links were reported silent soon afterwards.
Those runs had no [detours](transport.md#detours), whose gain at this size is not measured.

With heavy steps (`--work 3500`), and failures 12 to 15 s into the job:

| machines | makespan | slots busy | coordinator and leader killed | largest minority lost |
| --- | --- | --- | --- | --- |
| 8 | 25.6 s | 98% | 37.5 s | 49 s |
| 32 | 32.7 s | 85% | 33.8 s | 68 s |
| 100 | 33.3 s | 91% | 35.8 s | 83 s |
| 1,000 | 37.7, 36.2, 35.5 s | 84.3%, 85.2%, 82.5% | 37.7 s | 110 s |

| at 1,000 machines | measured | target |
| --- | --- | --- |
| Slots busy | Above. The first 2 to 3 s and the last 2 to 4 s are nearly idle. | 85%: met in one run of three |
| Coordinator and leader killed | 1.04 times the median, in one run | 1.5: met |
| 499 nodes stopped within 2 s, with the leader and the coordinator, and their machines then destroyed | All marked down after 12 s, 9,564 inputs available again after 47 s, and right answers after 98 s | Completion: met |
| An election after the leader is killed | 1.1 s | 5 s: met |
| An election after that loss of 499, which included the leader's first successors | 5.4 to 7 s | 5 s: missed |
| Forming a new cluster | 23 s | 60 s: met |
| A one-step job | p50 78 ms, p99 144 ms | 0.5 s: met |
| Idle CPU of 500 sampled nodes, over 5 minutes | Median 0.3% of a core, at most 1.0%; the leader 1.5% | 2% and 25%: met |
| Their idle memory | Median 40 MB after a start. After the jobs 690 MB, since a node keeps its 522 MB cache. Peak 1.2 GB. | 100 MB: met only with an empty cache |
| Healthy nodes marked down | None during the runs without failures. Four during the upload, for 9 to 27 s; the two inspected had no idle CPU time. | None: missed |
| Uploading and packing 300 GB | 304 s, with generating and evaluating the inputs | |

[The journal](large-clusters.md) has the details.

## Packing

Above 64 nodes, fragments travel [through relays](../docs/storage.md#packs). In this simulation of 1,000 nodes,
every node uploads and packs 8 objects of 64 KiB at once. A job on all of them is accepted, 499 nodes
are destroyed, and the lost inputs are restored. It needs 23 GB; CI runs it at 196 nodes.

```sh
cargo test -p hashfold-archive --test cluster each_of_1000 -- --ignored --nocapture
```

| for each node: mean (maximum) | new peers beyond the grid's | packets sent | MB sent |
| --- | --- | --- | --- |
| Replicas and their records | 0 (4) | 158 (206) | 2.0 (2.8) |
| Packing | 0 (24) | 2,094 (2,457) | 2.6 (4.0) |
| Acceptance | 0 (0) | 7 (1,124) | 0.01 (3.9) |
| Acceptance, on the coordinator | 0 | 4 | 0.26 |
| Restoring | 28 (60) | 853 (3,515) | 1.7 (4.5) |

Replica messages above 192 KiB go directly, to at most 128 ring successors. A client connects to one
node for each batch, 16 at a time.

| `hashfold-bench audit --shard`, from every node at once | time | sockets a node: median (maximum) | peak memory of a node |
| --- | --- | --- | --- |
| 100 local processes, 12 MB each | 6.6 s | 146 (378) | median 150 MB, at most 226 MB |
| 68 one-core machines, 300 MB each | 66 to 94 s, with generating and evaluating the inputs | 194 to 299 in the nodes sampled | median 347 MB, at most 730 MB |

On the 68 machines no client failed and no node was marked down, but there was one election.
Restoring decodes whole packs, so losing half the nodes reads over a third of the nightly graph's inputs.

## Sizing 3,000 machines and 300 TB

All of this is extrapolated, for machines with 32 cores and 10 Gbit/s. Nothing has run at this size.

| quantity | estimate | basis |
| --- | --- | --- |
| Disk for each node | 520 GB, plus its cache | 100 GB of input, as 3 replicas and 2.2 in packs |
| Steps for each node | 67 of 1.5 GB | They outlast the coordinator's fixed costs, unlike the 20 ms steps above |
| Executing | About 30 s | 150 MB/s for each slot, measured above; disks must supply 4.8 GB/s |
| Coordinating | 5 to 15 s of one core, mostly overlapped | The coordinator of 1,000 nodes above |
| Uploading everything | At least 7 minutes | Each node receives 520 GB; packing is unproven beyond 1,000 nodes |
| Publications | 6 GB a year on every node | 200,000 a night at 81 bytes |

## Memo table

*Machines* are the one-core virtual machines above, with a round trip of about 2 ms. In *local* runs, all
nodes and the load generator shared one 32-core AMD EPYC virtual machine, over loopback. Other
work kept every core busy (load average 30 to 120), so equal runs differ by a factor of 2 to 3.
*Prioritized* runs gave the benchmark's processes a scheduling weight of nice -15. A section is local
unless it names machines. [control-log.md](../docs/control-log.md) describes the mechanisms.

### Lookups while nodes fail

```sh
cargo build --release && export PATH=$PWD/target/release:$PATH
hashfold cluster up --cluster DIR --nodes 5 --slots 4
hashfold-memo-bench load --cluster DIR --key-count 50000000
hashfold cluster up --cluster DIR --nodes 5
hashfold-memo-bench lookups --cluster DIR --key-count 50000000 --rate 200000 --batch-size 100 \
    --seconds 600 --fault-interval-seconds 20 --job-step-count 50
```

Five nodes hold 50 million publications, 4 GB each. Their data directories were in memory (tmpfs),
so a key outside the node's 12 MB cache cost a system call but no disk read. Keys follow a Zipf
distribution with exponent 0.99, and 10% miss. Requests go over HTTP at a fixed 200,000 keys a
second, to the node with the fewest outstanding, and latency counts from the scheduled time. Faults
alternate between SIGKILL with a restart and SIGSTOP, and two of three hit the leader.

| batch | duration | faults | jobs running | conditions | p50 | p99 | p99.9 | worst second's p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | 600 s | 30 | yes | prioritized, `--hedge-ms 3` | 2.0 ms | 9.3 ms | 14 ms | 26 ms |
| 10 | 600 s | 30 | yes | prioritized | 2.5 ms | 24 ms | 53 ms | 91 ms |
| 100 | 30 s | 3 | no | prioritized | 2.0 ms | 7.7 ms | 13 ms | 13 ms |
| 10 | 30 s | 3 | no | prioritized | 0.9 ms | 4.8 ms | 8.5 ms | 7.5 ms |
| 1 | 30 s | 3 | no | prioritized | 15 ms | 311 ms | 422 ms | 432 ms |
| 10 | 40 s | 2 | yes | not prioritized, load average about 120 | 10 ms | 119 ms | 155 ms | 154 ms |

Every reply was checked; none was wrong or lost. Each 600 s run had 20 elections and marked 30 nodes
down, as many as its faults call for. The target of a p99 under 10 ms was met for 10 minutes with
batches of 100, and missed with batches of 10. Single lookups saturate these nodes at about 200,000
a second.

With `--in-flight 100` and batches of 100, the same cluster answers 1.4 million keys a second, and
2.0 million with `--hot-key-share 0.5`.

### Throughput on machines

```sh
remote="--endpoint $ENDPOINTS --credentials DIR"
# On the machine of a stopped node, which is then started again:
hashfold-memo-bench publish $remote --index I --data-directory DATA --key-count 2000000
# On each of 18 other machines:
hashfold-memo-bench lookups $remote --key-count 2000000 --in-flight $((4 * NODES)) --thread-count 1
```

Keys a second over TLS, in batches of 100, one run of 6 to 8 s each. Every reply was checked.

| machines | 10% misses | and one key with half the traffic | all hits |
| --- | --- | --- | --- |
| 4 | 448,000 | 499,000 | 745,000 |
| 8 | 780,000 | 850,000 | 1,550,000 |
| 16 | 1,280,000 | 1,210,000 | 2,830,000 |
| 32 | 2,620,000 | 2,690,000 | 6,060,000 |

Hits scale linearly. Misses need read barriers, whose messages take about half of a saturated core.
At 32 machines and light load, a batch with a miss takes 14 ms, because its barrier goes through the leader.

### Beside etcd

Both have 5 nodes and 100,000 Zipf-distributed keys, and run prioritized on the same 16 cores in
three alternating runs of 2 s. Hashfold's side is `bench/peers/run_isolated.sh bench/memo/compare_etcd.sh`.
etcd 3.4.23 serves linearizable reads to a closed-loop gRPC client, which is not in this repository.

| keys a second | etcd | Hashfold, all hits | Hashfold, 10% misses |
| --- | --- | --- | --- |
| single, 1,000 in flight | 27k, 41k, 54k | 185k, 191k, 159k | 198k, 169k, 173k |
| batches of 100, 40 in flight | 255k, 364k, 292k | 5.2M, 3.3M, 6.2M | 2.6M, 1.7M, 2.3M |

On a quieter day this machine gave etcd 100,000 and 840,000. A Hashfold hit needs no message,
because a publication never changes; etcd confirms its leader for every read.

### Step records

```sh
hashfold-memo-bench load-steps --cluster DIR --execution-count 10000000
hashfold-memo-bench step-lookups --cluster DIR --key-count 20000000 --seconds 600 \
    --fault-interval-seconds 20 --job-step-count 50
```

An execution has two records, each on three nodes. The benchmark runs the planners' own client code.
One run each; no record was wrong.

| | 10 million executions, 8 local nodes | 100 million, 32 machines |
| --- | --- | --- |
| Loading | 33 s | 261 s, from all machines |
| Disk for one copy of a record | 136 bytes | 148 bytes, or 0.9 KB an execution in all |
| Memory of a node: peak while loading; after a restart | 310 MB; 90 MB | 1,180 MB; 164 MB |
| One uniformly random lookup: p50, p99 | 1.4 ms, 4.5 ms | 4.8 ms, 34 ms |
| Restart, until the node serves | 0.4 s, for all nodes | 0.3 s, for one |
| An empty node: until it serves; until it has its records | 0.4 s; 60 s for 0.9 GB | 0.3 s; 2.5 of about 2.7 GB after 200 s, when the run ended |

Zipf lookups were offered at 200,000 a second, in batches of 100, to 8 local nodes with one slot each.
A node was killed or paused every 20 s. Every run sustained the rate, and found every stored record.

| the 32-core machine | executions | duration | jobs finished | p50 | p99 | p99.9 | worst second's p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| otherwise idle, ext4 | 10 million | 600 s | 21,290 | 2.4 ms | 6.5 ms | 9.4 ms | 32 ms |
| the same, three runs | 10 million | 40 s | none | 1.7 to 2.0 ms | 3.4 to 3.7 ms | 5.5 to 6.2 ms | 6.0 to 7.0 ms |
| load average 58 to 291, tmpfs | 5 million | 600 s | 9,001 | 7.0 ms | 1.5 s | 2.3 s | 2.6 s |

The target of a p99 under 10 ms is met when cores are free: nodes, jobs and the load generator use about
8. It has not been measured on separate machines. [Hedged reads](../docs/replication.md#reads) bypass a paused
node. A record can still be [missed briefly](../docs/replication.md#limits) after a write to a substitute, which
costs an execution and never a wrong answer.

### Publication history

| with 50 million publications on 5 nodes | |
| --- | --- |
| disk for each publication, on every node | 81 bytes; twice that during the largest merge |
| memory of a node | 240 MB after a start; at most 520 MB under lookups and jobs |
| restart of one node after SIGKILL, until it serves | 0.5 s |
| restart of all nodes | 0.8 s, 1.3 s |
| an empty node, until it serves | 35 s; lookups on the others had a p99 of 19 ms, not prioritized |
| loading them | 153,000 publications a second |

### Limits of the control log

On machines, `hashfold-memo-bench publish` commits a job's two log entries, or 200,000 publications at
a time, from one node. Ranges are of 2 or 3 clusters. `hashfold-memo-bench jobs` runs real jobs for
8 s from a four-core client, and checks every output.

| machines | commit latency, p50 | jobs a second, log only | publications a second, log only |
| --- | --- | --- | --- |
| 8 | 4.5 to 7.6 ms | 4,200 to 6,100 | 114,000 to 204,000 |
| 16 | 7.9 to 12 ms | 3,300 to 4,300 | 66,000 to 78,000 |
| 32 | 10 ms | 4,600 | 82,000 |
| 100 | 11 ms | 3,900 | 70,000 |

| real jobs | 8 machines | 100 machines |
| --- | --- | --- |
| One step, `--in-flight 256` | 720 jobs a second | 280 jobs a second |
| `--chain-count 2000 --chain-length 10 --in-flight 4` | 36,600 steps and 3,700 publications a second | 38,500 and 3,900 |
| The same with `--retain-all` | 24,300 steps and publications a second | 23,500 |

Ten million publications a day are 116 a second. The rate of one-step jobs is far below the log's: on 8 local
nodes a job takes about 2 ms of CPU in all, of which the log's thread has 17%. None of this was measured at 1,000 machines.

`hashfold-memo-bench commits --node-count N` runs only the control logs, in one local process. A job is
its two entries, with one output. All nodes share the machine's cores, which is the limit at 100.

| nodes | storage | commit latency, p50 | jobs a second | publications a second |
| --- | --- | --- | --- | --- |
| 8 | one disk | 3.4, 1.6, 3.0 ms | 4,400, 12,400, 6,600 | 238k, 236k, 248k |
| 100 | tmpfs | 19, 19 ms | 980, 1,050 | 17k, 28k |

| `hashfold cluster up --nodes 200 --slots 1` | |
| --- | --- |
| a new cluster, until every node serves | 4.5 s |
| restart of all nodes | 7.1 s, 5.7 s |
| idle CPU | 0.22% of a core for each node; 1.5% for the leader |
| idle memory | median 59 MB resident, at most 78 MB |

In a simulation with 1 ms links, the leader of 1,000 voters handles 129 packets for each entry and
128 a second when idle, and a silent leader is replaced in 2.2 s. At 3,000 voters the figures are
221, 147 and 3.2 s.

## Figures that the manual used to list

### Scaling

These figures are for clusters of separate machines, and later builds than those above. Every
answer was checked. *Old* is the release e766293, and a *roofline* is the hardware's lower bound on a job's time.

The machines are AMD EPYC virtual machines with 4 GiB for each core. Their traffic passes through software tunnels on the same
cores, so a packet costs 100 to 200 µs of CPU time, and one connection carries about 80 MB/s. A separate machine runs the client.
[The benchmark](../docs/benchmark.md#separate-machines) explains the commands.

### Do more machines make a graph faster?

Each shape has about 200,000 steps over 10 GB, except `long-steps`, which has 2,000. These are first runs of
`hashfold-bench shapes --seed 41` on two-core machines, one run each. They predate [partitioned jobs](../docs/scheduling.md#partitions).

| shape | 12 machines, s | rooflines | 96 machines, s | rooflines | speedup | old on 96, s |
| --- | --- | --- | --- | --- | --- | --- |
| `pipeline` | 5.27 | 2.6 | 2.90 | 11.3 | 1.8 | 6.16 |
| `wide-reductions` | 7.06 | 3.7 | 3.47 | 5.3 | 2.0 | 5.18 |
| `stencil` | 8.38 | 7.0 | 7.91 | 6.5 | 1.1 | 19.08 |
| `two-pass` | 5.51 | 3.0 | 2.63 | 11.8 | 2.1 | 4.70 |
| `shuffle` | 7.99 | 4.5 | 3.66 | 4.1 | 2.2 | 3.87 |
| `long-steps` | 6.59 | 1.4 | 1.92 | 2.3 | 3.4 | 2.11 |

The targets are 2 rooflines on 12 machines, and 2.5 rooflines or 6 times the speed on 96. Only `long-steps` meets them.
With partitions, another cluster of 96 machines was no faster: 2.92, 3.94, 10.75, 3.40, 3.98 and 1.81 s, in the table's order ([details](tail.md#run-4-the-shapes)).

- On 12 machines, a step costs 280 to 400 µs of CPU time in all, and the roofline counts only its kernel and its hashing.
- In a job without partitions, one coordinator assigns and settles every step, at about 12 µs and 390 bytes each.
- `stencil` waits for a message at each of its 1,000 levels. A ring of bare sockets on these machines needs 2.95 ms for a level, and the roofline counts only the latency of an idle link.

On 12 machines, Task Bench's stencil keeps 24% of the slots' throughput with steps of 1 ms, and 41% with 3 ms. So its
[METG(50%)](earlier-figures.md#how-short-may-a-step-be) is above 3 ms there, and the target of three round trips counts as missed.

[The journal](coordination.md) has the profiles.

### How do real workflows run?

These are [the public traces](earlier-figures.md#how-do-real-workflows-run) with 2 GB of data, on 12 two-core machines. Each figure is the time divided by that of an ideal list
schedule, which moves no data. The target of 1.3 is missed, because of the links and because a step takes 1.3 times as long when both cores are busy.

| Montage | Epigenomics | 1000Genome | BWA | Seismology |
| --- | --- | --- | --- | --- |
| 2.69 | 1.81 | 1.40 | 3.30 | 1.77 to 1.94 |

### How long does the nightly graph take?

These are first runs of `hashfold-bench audit` on 240 one-core machines. The current figures are from two clusters, with every call traced, and
the second had a few weak machines ([method and profiles](tail.md)).

| case | c489607, s | current, s | with new salts, s | target, s |
| --- | --- | --- | --- | --- |
| 200,000 steps over 10 GB | 6.6 | 3.5, 3.6 | 2.3 to 3.2 | 3.5: met once |
| 48,000 steps over 72 GB | 6.7 | 4.2, 5.3 | 3.3 to 5.6 | 3.0: missed |
| Generating and uploading those 72 GB, on earlier builds | 147 | 62, 52, 56 | | 45: missed |

The first graph waits for its final sum, whose machine receives 131 MB, and for its longest steps. The second waits for the slowest machines.

On 499 such machines, with 200 steps and 300 MB for each, the upload takes 103 s and the first job 7.1 s. Four jobs with new salts took 6.8 to 12.8 s,
and a graph of 2,000,000 small steps took 18 s. On 240, a job of 40 s took no longer when its root and the leader were killed, and 173 s
when 119 machines stopped, against a target of 120 s. Each is one run of a recent build ([details](thousand-machines.md)).

The next table predates partitions and packs on demand. It has 200 steps and 300 MB for each machine. The next night changes 2% of the inputs.

| machines | steps | upload, s | first run, s | unchanged, s | next night, s |
| --- | --- | --- | --- | --- | --- |
| 96 with two cores and two slots | 19,200 | 42, 39, 37 | 2.07, 1.99, 1.81 | 0.13, 0.11, 0.15 | 0.47, 0.49, 0.43 |
| 236 with one slot, of which 140 have one core | 47,200 | 146, 124 | 7.63, 6.36 | 0.37, 0.29 | 0.78, 0.89 |

Every machine uploads its share, and the table shows the slowest.

The current engine has not run on 1,000 machines, where the target is 4 s. The old one took 9.0 s there for 200,000 steps over 300 GB, and up to 21 s in later runs.
It finished a 36 s job in 110 s, with the right answers, when 499 of the machines were destroyed ([details](earlier-scaling.md)).

On 96 two-core machines, `hashfold-memo-bench jobs` finishes about 2,500 one-step jobs a second, against a target of 2,000
([details](small-jobs.md)).

### How do uploads and large inputs perform?

These are single runs ([method and profiles](imports.md)). On 128 one-core machines, generating and uploading 300 MB on each took 41 s.
The other cases ran on 32 two-core machines, the first three with links capped at 40 MB/s.

| case | time, s | bound, s |
| --- | --- | --- |
| 192 steps each read one blob of 2 GB | 69.5 | 50 for the link |
| One step sums 32 inputs of 64 MB | 62.4, including the packing for its acceptance | 46.4 for the link |
| A tree with fan-in 8 sums 256 of them | 45.7 | 27 for the links of its three levels |
| `audit` over 49 GB of 64 MB inputs, with 1.25 GiB of memory a machine | 9.2 | 1.05 for the CPUs; the target of 1.25 times that is missed |

### What would 3,000 machines and 300 TB need?

All of this is extrapolated, for machines with 32 cores and 10 Gbit/s. Only [the simulation](earlier-figures.md#results-of-the-simulation) has run 3,000 nodes.

| quantity | estimate | basis |
| --- | --- | --- |
| Disk for each node | 353 GB, plus a cache of at least 100 GB | 100 GB of input, as 1.33 in stripes and 2.2 in packs |
| Steps for each node | 67 of 1.5 GB | 200,000 steps |
| Executing | About 30 s | 150 MB/s for each slot, if the disks supply 4.8 GB/s |
| Coordinating | A few seconds of one core, mostly while steps execute | The cost of a step above |
| Importing everything from a bucket | At least 3 minutes, and as much again to pack it for a long job | Each node receives 225 GB, and 220 GB of packs. Its CPU time is 30 s on each core, at 8.7 s for a GB. Packing is unproven beyond 1,000 nodes. |
| Importing a night's 2% | At least 4 s | The same rates |
| A year's inputs | 1.1 TB in 208,000 shards on each node | 2.5 PB in blobs of 64 MB. One real node with as many sparse shards needed 70 MB of memory for them, and 15 s to restart. |
| A year's step records | 1.2 GB on each node | 10 million executions a day. One real node with its 3.65 million needed 49 MB of memory, and 0.4 s to restart. |
| Publications | 6 GB a year on every node | 200,000 a night at 81 bytes |

[The journal](earlier-scaling.md#packing) has the traffic of packing and restoring on 1,000 simulated nodes, measured on the old release.

### How far does the memo table scale?

These figures were measured on the old release with `hashfold-memo-bench`, and not repeated.
[The journal](earlier-scaling.md#memo-table) has the commands, the conditions and a comparison with etcd.

| case | figure |
| --- | --- |
| Lookups that all hit, on 4, 8, 16 and 32 one-core machines | 0.7, 1.6, 2.8 and 6.1 million keys a second |
| The same with 10% misses, which ask the leader | 0.4, 0.8, 1.3 and 2.6 million |
| 200,000 lookups a second in batches of 100, over 50 million publications on 5 local nodes, with a node killed or paused every 20 s | p99 of 9.3 ms |
| A publication | 81 bytes on every node's disk |
| Committing publications, on 8 and 100 machines | 114,000 to 204,000 a second, and 70,000 |
| The records of an executed step | 0.9 KB of disk in the whole cluster |
