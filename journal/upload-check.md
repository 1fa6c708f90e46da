# An independent test of uploads around lagging nodes

The test covers [the replacement of holders and the rerouting of requests](../docs/uploads.md). It found one bug, which
[lost no data](bugs/repeated-upload-message-leaves-partial-copy.md).

## Real processes

Each case ran once, on a debug build without that fix. Twenty nodes in one network namespace received 16 stripes of 26 MB and 30 replicated blobs of 3 MB. Two nodes had links of
12 or 32 Mbit/s. In the runs whose traces were counted, 18 to 44 uploads replaced a holder, and 9 to 49 were cancelled or found a full stripe. The files on the disks were counted.

| case | result |
| --- | --- |
| every run, at the acknowledgement | Each stripe had all 16 indexes on at least 16 nodes, and each other blob at least three replicas. |
| all nodes killed at the acknowledgement, caches deleted, and four left down | Each blob that four failures may not take was read correctly. |
| a node paused for 5 s, and another killed and restarted | The upload succeeded. Surplus copies were still on the disks 50 s later, as expected after a restart that may be part of a rolling backup. |
| two clients upload the same files at once | Both succeeded. Up to 22 shards of one blob became 16 within 10 s. |
| the same, under a quota with 100 kB to spare | Both succeeded, and the stored bytes were exact. |
| `delete` and `cluster remove` just after the upload | No part of a deleted blob and no file on the removed node stayed. |
| a damaged shard, and a repeated `put` | The shard was repaired. |
| 110 blobs of 4 MB and 200 of 0.9 MB to five nodes, over one link of 800 Mbit/s | The client's peak memory was 170 MiB, and a node's at most 333 MiB. |

One partial shard stayed for over a minute on a node that had been marked down. Either a repeated cell or a lost abort can cause that. An abort is sent once, so in the second case only the
holder's idle timeout removes the file, after 5 to 10 minutes.

## New tests on the simulated network

- While handoffs are deferred, blobs survive the loss of four other shard holders or two other replica holders, a lost substitute is repaired, and a substitute drains at once.
- Replicas span two failure domains although all nodes of the other domains report lag, and the record names nodes that have them.
- Through a gateway, a lagging home refuses a reroutable upload before and during its body, accepts the others, and keeps no partial file. A home of only chained replicas never
  refuses, because its calls go to itself and so measure no peer.

## The second read barrier

`the_packs_of_a_finished_job_survive_any_minority_after_removals` failed when an upload's second read barrier was omitted. The test was at fault: it counted the voters on a node that it removed.
Each row has eight different delays before the removal.

| second barrier | node that counts the voters | failures |
| --- | --- | --- |
| omitted | a removed one | 6. It saw 8 voters for ever, while a remaining node saw the expected 7. |
| kept | a removed one | 0 |
| omitted | a remaining one, as now | 0 |

The barrier stays, since this shows only that the test was no evidence against omitting it.

## Changes to tests

The work changed no assertion of a released test. Of its own tests, it replaced one of a home's lag in a simulated cluster by a unit test of the meters. The gateway's test now covers that path again.
