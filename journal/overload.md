# Overload

## The problem

Thirty tenants each submitted 100,000 small steps to six nodes with `--memory 1GiB`. On six shared cores, a node reached 2,260 MiB, the jobs took
twice as long as one after another, and another tenant's one-step jobs had a p99 of 20 s.

A node counted only the graphs that it coordinated, about 1,000 bytes a step. A partitioned job needs 768 more on its owners, which were counted
only if they fitted, and 560 on its workers, which were not counted. So each node admitted five jobs into memory that the other nodes' jobs would fill.

**A wrong guess.** The latency seemed to come from the workers' shared batches of records, and a separate lane for small jobs was planned. But it followed the
machine's other load: the same binary had a p99 of 16 s at a load average of 100, 0.94 s at 44, and 0.3 s on an idle machine. The lane was not built.

## Options

| option | outcome |
| --- | --- |
| Windows of steps alone | Too little. A worker's queue is a quarter of a job's memory, and its table of values stays until the run ends. |
| Refuse at once with 429 | Each retry parses 8 MB of JSON again, and no order or weight applies. |
| Commit `Start`, and let the control log's order decide which jobs run | It needs no message either, and no client gives up. But a waiting job is prepared twice, and an accepted job could wait behind an endless one (P4). Not built. |
| A worker refuses a new run while it is full | Two jobs can each hold the worker that the other waits for. Not built. |
| **The submission waits on its node, in a weighted queue** | Chosen. Nothing exists yet that could be dropped, and it costs no message. |

The decision is local, so simultaneous submissions on all nodes cannot see one another. A job therefore counts on its coordinator with its whole cost until `Start`. If
every node admits one node's worth, and plans spread their steps, no node gets more than that. From then on, owners and workers count what they really have.

The limit is half of the memory for graphs, since running steps need the rest. Before the change, a client that kept one job on each node caused 710 to 920 MiB, and
two on each 1,020 to 1,170 MiB. About 450 MiB of that is there with a single job in the cluster: indexes of records, and freed memory that the allocator keeps for 10 s.

Windows remain for plans that do not spread. A worker says in its status that it is full, and then gets 2,048 steps whenever it has fewer. Two traps shaped them:

- A worker keeps every value until a run's last assignment, so windows could fill a disk. They apply only while the run's results are small.
- A later plan's steps are queued behind the first one's, so a window can wait for a step outside every window. If all of a run's workers are idle, each gets another.

## Results

Three alternating runs of `bench/sharing.py overload` on an idle machine with 32 cores. No worker becomes full in this case, so the gain is that of admission alone.

| | before | after | target |
| --- | --- | --- | --- |
| Peak memory of a node, MiB | 1,167 to 1,277 | 775 to 788 | 1,024 |
| All jobs at once, s | 11.9 to 14.0 | 12.2 to 14.4 | 90% of the throughput of the next row |
| All jobs one after another, s | 16.3 to 19.1 | 17.4 to 18.7 | |
| p99 of one-step jobs, s | 0.28 to 0.43 | 0.11 to 0.12 | 1 |
| An audit of 200,000 steps alone, s | 1.20 to 1.66 | 1.39 to 1.48 | no slower |
| A one-step job alone, median, ms | 5.8 to 6.5 | 6.2 to 6.6 | no slower |

At a load average of 96, one run of the dev profile had 885 MiB and a p99 of 0.98 s. Windows were tested only on simulated nodes, where five full workers with windows of 8
never had more than 80 of 400 ready steps. Their gain in memory was not measured.

## What remains

Request bodies have 1 GiB on a node of any size. Finished steps that wait for their records are not bounded separately. A refused client stays with its node,
although another may have room.
