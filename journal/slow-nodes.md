# Slow nodes

2027-01-09. [The manual](../docs/scheduling.md#slow-nodes) has the rules.

## Problem

One node with a slow CPU, disk or link made a job 3 to 12 times as long as with that node killed, and one disk with syncs of 200 ms raised the
p99 of uploads to 1.2 s. Only late timers caused a copy, sources were ranked without regard to speed, and a write passed over a node only after 1 s.
The targets were 1.5 times the job's time without the node, and 3 times the healthy p99.

## Choices

| question | chosen | rejected, by reasoning alone |
| --- | --- | --- |
| When is a step late? | Its thread's CPU time is below a third of its age. That needs no message and no estimate, and covers cores, disks and remote reads alike. | A comparison with the procedure's other steps also copies every step that is simply long. |
| Who calls a node slow? | The node itself, against three peers. | A reader cannot tell a slow source from a popular one. |
| How do others learn it? | One log entry for each change of the verdict. Every owner, writer and status request reads the same list. | Logged speeds would change on all nodes whenever a job starts. |
| What is a CPU's speed? | The rate of a fixed loop. | Fuel rates differ among procedures, so a tenant could make a node seem slow. |
| What about values behind a slow link? | They become doubtful, as after a loss, and the survey skips the node. The recomputed value is added to the running download as a source. | Copies of the waiting consumers would wait for the same link. |
| What does a late read do? | It turns to another holder, and returns if that lacks the object. | Keeping both requests open needs two writers for each download. It saves at most one usual reply after eight have passed. |
| How do writes avoid a slow disk? | The router passes over outliers, with the existing substitutes and handoffs. | A shorter hedge delay for all writes would add handoffs to every loaded cluster. |

## Measurements

Each case has one slow node, and is set against the same cluster with that node killed. The commits before and after the change alternated three times
on an otherwise idle machine of 32 cores. The cases ran at once on separate cores, and shared one disk. Each job time is a median of three.

| case | before | after | killed, after |
| --- | --- | --- | --- |
| 10 equal steps on 5 nodes; one shares its core with 3 busy processes | 8.19, 8.20, 8.50 s | 2.80, 3.22, 2.35 s | 2.57, 2.42, 2.41 s |
| A map-reduce over 256 MiB on 8 fresh nodes; reads of 200 ms on one | 1.41, 3.91, 7.13 s | 0.59, 0.53, 0.62 s | 0.58, 0.59, 0.58 s |
| p99 of uploads of 20 kB in the 10 s after one disk's syncs begin to take 200 ms | 1.18, 1.21, 1.19 s | 0.013, 0.010, **1.18** s | |
| The same p99 in the 10 s before | 0.010, 0.008, 0.010 s | 0.037, 0.036, 0.016 s | |

The upload's miss is the last failure below. After its fix, a debug build on a loaded machine had a p99 of 0.050, 0.037, 0.035 s, against 0.040, 0.041, 0.033 s
while healthy. The uploads of the first second still wait for the disk.
The higher healthy p99 is unexplained: each such run had two uploads of 0.2 s. That phase began 17 s earlier than before, so it met other loads on the shared disk.

**The link's target is not shown to be met.** That machine cannot shape links. On a machine with a load of 90 on 32 cores, a debug build with one link of
100 Mbit/s took 2.03 and 2.18 s, against 1.88 and 1.59 s with the node killed, and 3.39 s at worst. The load flatters that ratio. From the job's start to the
survey takes about 0.5 s: 50 ms of lateness, a report, a probe of 125 ms, and a proposal, of which the last three cross the congested link. On an idle machine the
whole job takes 0.6 s, so a ratio near 2 is likely there. Before the change it took 2.5 to 2.8 s.

Healthy runs of `hashfold-bench shapes --scale 0.05 --nodes 6 --slots 1`, in seconds. Every price was equal.

| shape | before | after |
| --- | --- | --- |
| `pipeline` | 0.56, 0.63, 0.60 | 0.59, 0.60, 0.57 |
| `wide-reductions` | 0.47, 0.48, 0.45 | 0.49, 0.48, 0.47 |
| `stencil` | 0.48, 0.48, 0.47 | 0.50, 0.48, 0.45 |
| `two-pass` | 0.49, 0.51, 0.52 | 0.51, 0.51, 0.46 |
| `shuffle` | 0.95, 0.95, 0.96 | 0.97, 0.92, 0.89 |
| `long-steps` | 1.04, 1.06, 1.08 | 1.06, 1.06, 1.30 |

The run of 1.30 s executed no copy; its cause is unknown. Messages were not counted, and the mechanisms were not timed one by one. Traces show which one
acts: copies for the CPU, the verdict and one copy for the disk, the verdict and recomputation for the link, and the verdict alone for uploads. With a verdict
that came too late, copies and hedged reads alone gave the disk case a ratio of 2.2. The tail of a graph on many machines has not been measured.

## Failures

- **A delay counted from the end of the disk's backlog.** Any small concurrent write moved that end to the present, so verdicts came late and were
  withdrawn after 0.2 s. An operation now subtracts the load that was queued at its start or added during it.
- **Waiting for three slow reads.** A step reads in turn, so that takes at least 0.6 s. One slow read now starts two probes of 80 ms.
- **A pause of 2 s after a link's probe.** The first probe preceded most of the queue and passed, and the job took 3.05 s. The pause now starts at 50 ms.
- **A reference of 30 s.** In one of three runs a slow disk was not named within 10 s. The likely cause is that the peers had been asked during a short delay
  of the shared disk. They are now asked again when the node's own delay begins.
- **Two slow measurements of the CPU.** On 240 healthy one-core machines, an upload and several jobs caused 61 verdicts against CPUs and 4 against disks
  within three minutes. Most were withdrawn after 8 to 20 s. The loop had counted the kernel's and the tunnel's work for the node's own packets as waiting,
  and the two measurements could come from different jobs. A verdict now needs three consecutive ones, and a factor of 9 under traffic; one good measurement
  ends it. A node that is 3 to 9 times slower under traffic is thus relieved only by copies and handovers. This has not been run on those machines.

## The resulting design in detail

### Slow nodes

A node with a slow CPU, disk or link stays a member, but other nodes take over its work. Nothing here changes an answer, a price or
the number of replicas. [The journal](slow-nodes.md) has the measurements.

### Late steps and reads

An execution *stalls* while it waits for a core, for the disk or for remote bytes, and while its process is stopped. Once it has stalled
for 0.1 s, and for twice as long as it has run, one idle worker may take a copy of it. The first result is used. A step that is merely
long is not copied, and neither is a copy. The steps that are queued behind it leave in ordinary [handovers](engine.md#handovers).

A read is *late* when its source has sent nothing for 50 ms, and for 8 times as long as the reader's other sources need. The reader then
turns to another holder, keeps the chunks that it has, and ranks the late source last for 5 s. At most 5% of the reads are repeated in
this way, apart from those at outliers.

### Outliers

Each node compares itself with the median of three peers, and writes to the control log when it becomes or ceases to be an *outlier*.

| resource | measurement | outlier | recovered |
| --- | --- | --- | --- |
| `cpu` | The rate of a fixed loop, without the node's own load | 3 times slower in three measurements in a row, or 9 times while its link is busy | Less than 2 times slower |
| `disk` | The median time of the last five reads or syncs, without the time that their load takes at 200 MB/s | 50 ms, and 8 times slower | Below 50 ms, or less than 4 times slower |
| `link` | A probe to two peers, after a reader reports a late read or the node's own reads are slow | 8 times slower than other sources | Less than 4 times slower |
| `host` | From 24 nodes, while steps run: the process's CPU time and the host's idle time | For 0.4 s, under a sixth of a core on a host that is not idle, unless two of three peers are starved too or share its host, or an eighth of the nodes are outliers | After 15 s, and 4 times as long for each repetition, up to 10 minutes |

A node's [own traffic](bugs/busy-nodes-call-themselves-slow.md) counts as its CPU time for `host`. From 24 nodes, a new `disk` or `link` verdict needs a quarter of a core to be idle, or [a delay that lasts for 20 s](bugs/busy-host-hides-slow-disk.md).

An outlier is left out of new plans and takes no handovers, and each of its executions may be copied after 0.1 s. Running jobs take their
steps back: at once from a slow disk, link or host, and after 5 s from a slow CPU. A step that no other node may execute still goes to it.
In a large cluster, it relays messages only if no other node can.

With a slow disk or link, reads ask the node last, and writes go to a [substitute](../docs/replication.md). Intermediates that only it has are
recomputed, while their transfers continue. Striped inputs whose home it is are read from their shards. A [gatherer](engine.md#wide-steps)
keeps its step for 5 s unless its link is slow. A slow [host](tail.md#runs-6-to-8-starved-hosts) is treated like a slow disk, but its intermediates are not recomputed. An outlier measures itself again at least every 16 s, and so recovers without an operator.
If more than a third of the nodes that are up call themselves slow, none counts as an outlier.

### Finding them

| where | what |
| --- | --- |
| `cluster status` | `slow cpu`, `slow disk`, `slow link` or `slow host`; with `--json`, `slow_resources` |
| The dashboard | The node's state |
| `GET /v1/cluster` | `slow_nodes`, such as `{"4": ["disk"]}` |
| Python | `Client.list_slow_nodes()` |
| Metrics | `cluster_nodes_slow` |

### Cost

An idle node measures nothing. A node starts to after 2 s of executing, a disk delay of 50 ms, or a read of 250 ms. It then uses 15 ms of
one core every 4 s, and calls four peers every 30 s, or every 5 s while its disk is delayed. Each of those peers syncs once, and runs the
same loop. A reader reports at most five late reads a second.

### Limits

- Plans give the nodes that are no outliers equal shares for each slot. Only handovers correct smaller differences in speed.
- A slow node keeps its roles as the leader, and as the coordinator or an owner of a job.
- A disk or link that is slow for a few tenths of a second can cost running jobs as much as the loss of its node.

## A slow link among eight nodes

With one link limited to 100 Mbit/s, a job over 256 MiB took 4.4, 6.0 and 6.7 s on commit 19e86de5, and 4.5, 5.8 and 6.4 s with that node killed. The machine had a load
average above 100 on 32 cores, which can hide the link. So the target of 1.5 times is not shown yet.
