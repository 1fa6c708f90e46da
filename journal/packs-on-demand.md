# Packing on demand

## Problem

Every upload was packed. On 240 one-core machines an upload took 147 s and its job 7 s, and each machine sent 2.3 GB for its 300 MB.
But P4 needs packs only while an accepted job is unfinished.

## Options

| option | verdict |
| --- | --- |
| Pack at the upload | It was the old design, and remains as `--protect`. |
| Pack at every submission | A job of 7 s would wait for a minute of packing, and compete with it. |
| Accept a finished job on its replicas | It breaks P4: after the loss of a minority, an eighth of its outputs and of its inputs are gone. |
| **Run for the estimated packing time, and pack the outputs if the job ends first** | Chosen. With a right estimate, acceptance takes at most twice the packing time. |

The outputs' `Accept` shares a log entry with `Finish`, so no unfinished job relies on it, and the log's format did not change. The old code
let `submit` return after 120 s without any coverage. That timeout now leads to packing the outputs.

The manifest of outputs has its own removal epoch. With the epoch of the submission, an output that another job's release had removed
meanwhile, and that this job had stored again, could not have been restored.

## Measurements

16 local nodes and 16 files of 32 MB, without stripes; one run each on a loaded machine. Counts are for each input byte.

| `submit` and `wait` | sent | written | kept in fragments |
| --- | --- | --- | --- |
| Commit ce2cf78 | 3.89 | 5.06 | 2.00 |
| On demand | 2.01 | 3.03 | 0.00 |

On 240 machines the upload went from 147 s to 62 s (one run each, the second on commit 24bf3a7, which has other changes too).

## What failed

- **Each packer decided alone whether its share was small.** With 8 MB for each of 32 nodes, those below the threshold wrote 0.85 bytes of
  fragments for each input byte, and the job then covered its outputs. Now all estimate first, and then all pack or none does.
- **The estimate asked every packer.** On 240 machines that began 3 s into every job of `run`, took 0.6 to 1.1 s, and so overlapped its tail.
  Such a job now waits for eight times that cost, which is 9.6 s there. The first estimate also asks about 15 objects only. It uses their
  median, since one reference set of 2 GB in a sample of small inputs would defer acceptance for hours. Neither change is timed on machines.
- **Deleting the uploads' hints split packs.** They had also told a packer what other clients were about to protect. On 196 simulated nodes, a node
  sent 876 packets, against a bound of 588. A protection now waits 0.25 ms for each node before it starts a pack.

## A missed target: the reads of a long job on five nodes

The target was 1.2 reads of each input. A job of 8 s over 512 MB still reads 4.0, as before. Only a job that ends within the deferral reads
its inputs once, and that time now grows with them: about 9 s for 1 GB, where it was always 3 s.

Acceptance promises that any two nodes may be lost although a replica was silently damaged beforehand. Any one replica may be the survivor,
so each must be either read or written anew.

| option | why not |
| --- | --- |
| Trust a recent write or verification, or the file's times | It misses silent damage, which a test of acceptance injects. |
| Packs on five nodes | It replaces two reads by 2.5 writes. Only later jobs on the same inputs would gain. |
| Count the step's own read as one verification | 3.0 instead of 4.0. Not built. |

## Acceptance was inferred from the job's state

Nodes, the client and the history check all took any state but `pending` for accepted. A job of `run` can finish without coverage, so a
later `wait=accepted` returned although nothing was packed. A status now has `is_accepted`, which is true exactly if the log has a coverage.

| option for a job that has finished without coverage | verdict |
| --- | --- |
| Refuse the wait with status 409 | It is honest, but leaves the user no way to protect those results. |
| Log the waiter's request, so that the job packs before its end | It loses the race with `Finish`, and does nothing for a later wait. |
| Rewrite the finished job's record | A record is invisible to earlier entries by its log index, so a replayed `Start` would create the job again. |
| **Pack the outputs afterwards, and log `AcceptFinished` in a record of its own** | Chosen. Reading a finished job without coverage costs one more lookup in the table. |

## A partitioned job that could never pack its outputs

`--stripes --seed 1757` repeated "cannot pack the outputs" without end. The stripes, the two lost nodes and the missing fallback to the inputs
were all suspected, and none was the cause. An output had its record on three nodes, but no valid grant, as after a removal by its tenant before the job is its root.
After the failed packing, the job confirmed its outputs again, but only those of the root's own partition. It now asks every partition, and a test
deletes outputs at that moment. No fallback to the inputs was added: the confirmation stores again whatever the packing cannot find.
