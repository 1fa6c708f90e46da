# 999 machines

One cluster of 999 one-core machines, after rehearsals on 16 and 99. Neither rehearsal, nor the
simulation at 1,000 nodes, showed any of the faults below: the simulation gives computation no time.

## A stalled writer blamed everyone

The first 200,000-step job never finished. Its coordinator was marked down after 47 s, and its
successor used all its CPU without answering. Twelve of twelve stack samples were in the choice of a
substitute for a record write. The guess beforehand had been the stealing pass, and was wrong.

A write hedges against nodes that have not answered a second after the others, and avoids them for
10 s. When the writer itself stalls, that is nearly every node. With all of them avoided, each choice
of a substitute walked all 64,000 ring positions and searched a list of 999 at each, which stalled the
writer further.

These changes were made together, so their separate gains are unknown. The job then took 24.4 and 21.7 s.

- At most 32 nodes are avoided, and a write hedges only if at most an eighth of its nodes are late.
- The coordinator takes all queued reports before it looks for stragglers, and the straggler threshold
  grows with the cluster, as the workers' batching delay does.
- Failed calls trigger one search for lost values for each tick, not one each.
- Ticks take at most a quarter of the coordinator's time, and with 128 workers it executes no steps.
- The runtime has two threads even on one core.

## What still limits it

Of 20.2 s on the coordinator, planning took 1.3 s, 99.8% of the steps were done at 11.0 s, the rest at
15.5 s, and the last 4.6 s went to records and replicas. In the second run planning took 6.8 s.

With heavy steps the coordinator stopped answering its API in two of three runs, and was replaced in
one. Its core was full, with 27% stolen by the host; eight stack samples had no common hot spot. It
exchanges records, probes, and the acceptance requests with every node. Not tried: sub-coordinators
for each grid row, letting workers write the computation records, and fewer probes.

## Packing floods the network

Each 32 MiB pack sends 73 KiB to every node, all at once, over direct connections. With 999 uploaders,
nodes held about 3,500 sockets and wrote about 6 MB/s each. The leader stepped down, and uploads failed
with status 4 until they were retried. All 300 GB were stored and packed after about 9 minutes; 99 nodes
needed under 2 minutes for the same 300 MB each. [packs.md](packs.md#packing-on-1000-nodes) has the redesign.

## 22 nodes ran out of memory during that upload

They were down at once; the one inspected was killed at 3.4 GB, where others used 0.7 GB. The likely
cause, from reading the code: a pack that barely a majority acknowledged was encoded again for those
nodes with almost no data shards, so 32 MiB became up to 500 copies. That retry is now refused above
256 MiB. The upload has not been repeated with the fix. After a restart the nodes rejoined, and no
answer was wrong.
