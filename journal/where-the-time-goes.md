# Where the time goes

The nightly graph has 200,000 steps over 300 GB. On 499 one-core machines it took 12.7 to 19.1 s at c4c2bff9, and takes 5.5 to 6.7 s at fb6507a5.
With 4% of the nodes down it takes 9.2 to 11.8 s. The targets of 5.6 s and 8.5 s for the worst run are missed.

## Questions

Local nodes share their cores, and pay almost nothing for a packet. So each question needed machines. The pool has lately lent at most 500.

| run | machines | question |
| --- | --- | --- |
| 1 | 499 | Where does c4c2bff9 spend its time, what do idle slots wait for, and what makes later jobs and jobs with nodes down slower? |
| 2 | 160 | When does a handover of short steps pay, and what do fewer probes and fewer verdicts each gain? |
| 3 | 499 | What do all changes together leave of the tail, and does the answer about handovers hold at this size? |
| 4 | 499 | What is the table after the last change, and does a starved host still get its verdict? |

## Method

Each run had a new cluster of machines with one core and 4 GiB, and a separate client. `bench/nightly` ran the phases `start`, `upload light`,
`run light --repeats 4`, `protect` and `churn`, and checked every answer. Traffic passes through software tunnels on the same core, and processors differ by up
to 2 times. **Clusters differ too, so only the jobs of one run compare exactly.** Run 4 had the default release profile. The others had no link-time optimization, and a
temporary patch that counted calls and switched single changes off.

Each machine read `/proc/stat`, its disk and its link four times a second. *Sending* is all CPU time outside the node's process, most of which is the tunnel's. An idle
machine shows 5% of it. The states of a slot come from `HASHFOLD_LOG=execution=trace,fetch=trace`. A slot that neither executes nor fetches waits for its
assignment before its first step, has no step left after its last, and otherwise waits for another node's value. Times are seconds since the root received the job.

**The limit is 2.8 s:** each machine reads its 600 MB once at 216 MB/s. The steps and their hashing need 0.7 s of each core. The limit is generous, since
the page cache held about half of the inputs in run 1, and two thirds in run 4.

## The table

Each cell has the first job, and then the next three, which have new salts.

| | c4c2bff9, run 1 | fb6507a5, run 4 |
| --- | --- | --- |
| **Makespan at the client** | **19.1, 16.5, 17.7, 12.7** | **5.7, 6.7, 6.5, 5.5** |
| Ratio to the limit | 6.8, 5.9, 6.3, 4.5 | 2.0, 2.4, 2.3, 2.0 |
| `Start` committed | 0.6, 0.6, 0.9, 0.6 | 0.6, 0.7, 0.8, 0.9 |
| First step ended on half of the machines | 0.5, 0.5, 0.9, 0.5 | 0.6, 0.5, 0.5, 0.6 |
| On 90% | 0.6, 0.6, 2.3, 0.6 | 0.6, 0.6, 0.6, 0.7 |
| On all | 8.4, 5.4, 12.7, 10.3 | 1.2, 5.5, 1.0, 1.1 |
| 90% of the steps executed | 4.0, 4.4, 5.8, 3.7 | 2.9, 3.4, 2.5, 2.5 |
| Last step ended on half of the machines | 8.7, 10.2, 11.9, 7.0 | 3.6, 4.3, 3.6, 3.4 |
| On 90% | 11.7, 11.4, 14.3, 9.4 | 4.1, 5.0, 4.3, 4.2 |
| On all | 17.6, 16.4, 17.8, 12.4 | 4.6, 5.5, 5.2, 4.8 |
| **Long tail** | **6.0, 5.1, 3.6, 3.1** | **0.4, 0.5, 0.9, 0.6** |
| Outputs durable | 17.7, 14.8, 16.6, 10.8 | 4.8, 5.8, 5.6, 4.9 |
| Published | 18.5, 16.4, 17.5, 12.4 | 5.2, 6.2, 6.1, 5.2 |
| Until 90%, the node's process computes, % | 23, 27, 22, 26 | 40, 40, 33, 32 |
| Sending, % | 18, 23, 23, 22 | 16, 18, 16, 15 |
| Waiting for the disk, % | 1, 1, 1, 1 | 1, 1, 1, 0 |
| Taken by the host, % | 10, 11, 13, 11 | 8, 7, 6, 6 |
| Idle, % | 48, 38, 41, 39 | 35, 34, 44, 47 |
| Until 90%, a slot executes, % | 25, 26, 25, 29 | 45, 45, 35, 34 |
| It waits for its assignment, % | 4, 4, 7, 5 | 12, 10, 12, 15 |
| For a shared input, % | 10, 5, 6, 3 | 5, 5, 3, 2 |
| For another input, % | 11, 13, 15, 11 | 1, 8, 6, 6 |
| For a value that another node computes, % | 28, 36, 26, 26 | 22, 20, 26, 24 |
| It has no step left, % | 23, 15, 20, 25 | 15, 13, 17, 18 |
| Thousands of packets that a machine sends until 90% | 11, 12, 19, 11 | 3.6, 4.4, 3.3, 3.0 |
| GB moved between nodes | 28, 19, 40, 23 | 11.5, 12.5, 7.6, 8.3 |
| Verdicts against nodes during the jobs | 21, 67, 33, 12 | none; 7 between the jobs |
| **With 19 nodes down, and one change every 5 s** | **74, 36** | **9.2, 11.8, 11.1** |
| With a real-time loop that takes 80% of two machines | | 7.2 |
| A one-step job, p50 and p99 | | 0.055, 0.126 |
| Generating and uploading the inputs | 175 | 180; 149 in run 3 |

In run 1, the last steps of the later jobs were duplicates on one node, and ended after the outputs were durable. Its inputs were not packed before the nodes went down, so
20 s of the 74 waited for records with no live holder. Runs 3 and 4 packed them first, and run 3 took 11.8, 9.4 and 10.1 s. The upload was not traced.

## Why the last machines were last

**In run 1 they were saturated by messages.** A packet costs about 0.3 ms with the host's share, so 2,000 a second leave a machine no time for steps. One such machine executed
one step a second, and 200 a second once its messages had stopped. The remedies for a slow machine then added messages, in a cycle:

1. The node's process got under a sixth of the core, so it called its host slow. Or its reads waited for the core, and it called its disk slow.
2. Owners took its steps back, and asked all 499 nodes for values, 30 to 100 times a job.
3. Writes passed over it. Hundreds of substitutes then announced their records to it, and owners searched all nodes for claims.
4. Its peers took its steps, and it had to send their inputs.

**Two things carried over to later jobs.** A verdict against a host lasts for at least 15 s, so 55 nodes were outliers when the third job was planned. And one node got
[250 to 330 of each job's sampled checks](bugs/sampled-checks-gather-on-one-node.md), whose inputs it was still fetching during the next job.

**In run 4 they are slower machines, or have a long step.** The median machine executes for 1.4 to 2.3 s, and the slowest for 3.8 to 4.8 s. Those have almost no idle time, and their
hosts take a fifth of their cores. The graph also has ten steps of 0.5 to 1.5 s, which the planner cannot tell from the others, and some start after 2 s. In run 3 the leader was among the
last, since it sends three times as many packets as a worker.

## Each change

The jobs of run 2 alternated on 160 machines, with 64,000 steps over 96 GB. The last row ran after the others, since its verdicts would have lasted.

| variant | makespans, s | GB moved |
| --- | --- | --- |
| A short step moves as soon as a slot is idle, as before | 4.33, 3.76, 4.69 | 3.4 to 5.0 |
| It must have a wait of 32 round trips | 3.54, 3.25, 4.68 | 3.6 to 5.1 |
| Of 96 | 3.24, 3.38, 3.51 | 2.4 to 4.4 |
| Of 512 | 3.86, 3.31, 3.56 | 1.6 to 1.7 |
| Of 96, and owners probe their workers as often as before | 3.60, 3.69, 3.70 | 3.3 to 4.2 |
| Of 96, and verdicts as before | 3.99, 3.52, 4.06 | 3.5 to 4.4 |

- **Fewer handovers gain about 0.9 s.** In run 3, waits of 128, 384 and 1,500 round trips took 7.5 and 6.1 s, 6.5 and 5.6 s, and 7.5 and 6.0 s. They moved 13, 6 and 4 GB. So 384 was chosen,
  on two jobs each. The rule applies only with a grid. In a smaller cluster it broke the simulation's statement `IdleSlots`, at seed 5.
- **An owner probes at most 40 busy workers a second,** instead of 500, which gains about 0.3 s. A lost message to a worker that seems busy is now noticed after 0.7 to 1.7 s.
- **[Fewer verdicts](bugs/busy-nodes-call-themselves-slow.md)** show no gain of their own here: the old rule gave only one verdict on these machines, so its 0.5 s are noise.
  On 499 machines they fell from 133 to none, together with the other changes.
- **An owner's survey asks only its range, and the workers that it has used.** That was not timed alone.
- **An upload of 256 MiB has 4 homes instead of 8** in a cluster with a grid. In [the model](upload-placement.md), that cuts the intermediates that move from 8.3 to 4.8 GB, and the highest load from
  2.8 to 2.5 s. The fullest home then has under 1.25 times the mean, instead of under 1.15. It was not timed alone.

[Placing uploads](upload-placement.md), [the traffic for records](record-traffic.md) and [nodes that are down](nodes-down.md) have the other changes, with gains from models and the simulated network.

## What stands in the way

| target | run 4 | obstacle |
| --- | --- | --- |
| 5.6 s for the worst of four jobs | 6.7 s | The slowest machine executes for 3.8 to 4.8 s. Planning precedes that with 0.5 s, and the last records, the seal, `Publish` and the client add 0.7 to 1.3 s. |
| A tail of 0.5 s | 0.4 to 0.9 s | Sending a byte costs such a machine about 15 ns, and executing on it about 3 ns. So a handover hardly relieves it, and a striped input has no other home. |
| 10 GB moved | 7.6 to 12.5 GB | The first job needs 5 GB of references. The second had 14,000 handovers, against 5,000 to 7,000 in the others. |
| 8.5 s with nodes down | 9.2 to 11.8 s | The second job waited 3 s for nine objects from packs before it started any step. The others were planned only after 1.2 and 1.7 s, which was not traced, and the third waited for packs near its end. |

The next steps would be to start the steps that need no restoration at once, to let another holder compute a slow machine's whole series from its own replicas, and to spare the
leader a read barrier for each of the 2,000 outputs.

## One machine

An idle machine with 32 vCPUs alternated the two commits three times, with new seeds, on 8 nodes with 2 slots and 16 vCPUs. During the last run of fb6507a5, its host kept the vCPUs
waiting for 47 s, against at most 14 s in the others. The first two pairs show no difference beyond the noise, except that the unchanged graph is faster.

| | 84dff27b | fb6507a5 |
| --- | --- | --- |
| `audit --data-size 2GB`, first run, s | 1.69, 1.83, 1.76 | 2.04, 1.62, 2.22 |
| Its upload, s | 5.4, 4.3, 4.3 | 4.1, 4.0, 5.8 |
| The unchanged graph, s | 0.12, 0.11, 0.08 | 0.07, 0.07, 0.11 |
| The next night, s | 0.22, 0.27, 0.21 | 0.22, 0.23, 0.28 |
| The six `shapes --scale 0.1` together, s | 3.46, 3.67, 3.53 | 3.78, 3.51, 3.73 |
| A one-step job, p50, ms | 5.5, 6.0, 6.6 | 6.1, 5.3, 5.7 |
| Lookups in batches of 100, million keys a second | The benchmark failed. | 5.0, 5.3, 1.8 |
