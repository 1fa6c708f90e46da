# Finishing a job after the loss of 499 of 1,000 nodes

## Problem

With 1,000 processes on 270 machines, the job was [unfinished 108 s after the loss](large-clusters.md), for
an unknown reason. That run was not repeated. The causes below come from reading the path and counting, for
300 GB in 48,500 objects and 10,500 packs. They were removed together, so their separate gains on machines
are unknown. Each has a test. In the archive's simulation of 1,000 nodes, which
exercises mainly the first and the sixth, a survivor sends 1.7 MB instead of 3.1.

| cause | cost | change |
| --- | --- | --- |
| An object that had lost only its record was decoded. | 23% of the objects instead of 12.5%, and about 60% of the packs instead of 37%. A lost record, unlike a lost object, does not imply a lost packer. | One broadcast finds the replicas. |
| Reported objects were decoded again after everything had been restored, and again for each later report. | At least a second pass over the packs of 6,000 objects | Only what is still lost is restored. |
| Steps were assigned objects whose holders were all down. | 6,000 objects, each searched for on 999 nodes. In a test, 140 searches for 93 objects. | Planning waits for the restoration. |
| A fetch called marked-down nodes that the transport had never tried. | 10 s for each holder | They are skipped when over 32 are down. |
| Each search had its own message to every node. | 20 rounds for 20 searches in a test | Searches share rounds: at most 4. |
| A lost relay was replaced by the next in its column. | The node after a run of lost ones relays 4 times the mean. | Callers spread over the column: under 2 times. |
| Repair starts 60 s after the loss, at 16 MiB/s under load. | Half of the 33 MB/s that saturate such a machine | At most an eighth of the time |

## What the runs then showed

[storage.md](component-measurements.md#losing-a-minority) has the figures. The arithmetic held: 261 machines decoded 985
of about 2,700 packs, at 33 MB/s into each survivor, with its core 85% busy. Reading had missed three things.

- **The successor was the leader.** Ties went to the lowest index. Above 64 members they now start at an
  offset derived from the job.
- **At 1,000 nodes the last 25 steps took 30 s**, while single workers waited for 10, 20 or 30 s. A broadcast
  tree outlives its job, and its source redirected readers to ancestors that were marked down. With the
  fix, the last 1% of the steps took 2 s instead of 33 s, in a run with lighter steps.
- **The upload phase took 263 s, of which uploading took 145 s.** The rest was the native evaluation of a few
  large shards. The benchmark now balances it, and overlaps it with the upload, during which cores are half idle.
  That was not timed again at this size.

The five uploads of 270 that had exited with status 4 are explained by the client's rule for a cluster that
is not running: with no reply yet, it gave up after 3 s, even on a node that was only slow. None of 261 failed
after the change.

## Not done

The first two were [built later](large-packs.md).

| option | estimate | why not |
| --- | --- | --- |
| Decoding only the stripes of lost objects | 1.6 of 4.6 objects a pack: about 9 of the 20 s | It needs a new fragment format, and execution takes three times as long as restoring. |
| Executing while restoring | A few seconds, since restoring saturates the cores | The consumers of blocked steps would be placed away from their inputs. |
| Restoring one copy instead of three | A third of the restoration's bytes | Handoff would copy it at once. |
| A cheaper upload | Each node receives 2.2 GB for 300 MB; 0.67 GB is the relays' hop. | Direct fragments [failed at 999 nodes](packs.md#packing-on-1000-nodes). |

A coordinator that survives keeps the consumers of lost steps where they are. With 74 of 150 local nodes lost
the job finished, but moved 1.7 times its input bytes. Successors, in the other runs, moved 0.1 to 0.2 times.

## The resulting design in detail

### Limits

- Only packed data is certain to survive: the descriptions and inputs of accepted jobs, and protected uploads, until
  [their packs](../docs/storage.md#packs) expire. A job of `submit` that finished before its inputs were packed has packs of its outputs instead,
  so `eval`, `verify` and reviews of its steps may lack inputs. A job of `run` that finished before its acceptance has no pack.
- A striped blob is lost with five of its 16 disks. After the loss of many disks, that affects [far more blobs](../docs/stripes.md#what-survives-what) than with replicas.
- A result whose three replicas are lost keeps its hash, and `wait` or `eval` recomputes its bytes if its inputs are left.
- An object whose record is lost cannot be read even if a copy is left, because nothing shows whose it is. A pack or another
  upload restores it.
- `wait` rebuilds a lost report without its timeline. It cannot do so for a failed job that used `--execute-twice` or ran in a
  cluster with determinism faults. Run that graph again.
- The record that a tenant paid for a step can be lost. The step is then [waived](../docs/billing.md#unreachable-records).
- Losses are [reported](../docs/operations.md#after-three-or-more-disks-are-lost).
