# Uploads and slow nodes

[The manual](../docs/uploads.md) has the resulting design.

## Problem

On 96 machines that all upload at once, 310 GB of 64 and 128 MB took 56 s against a limit of 25 s, and 300 GB of a few MB took 133 s against 32 s. The machines were
40 to 64% idle. Their links carry 117 to 433 MB/s, with a median of 290. The limits assume the median link, but every machine had to move the same bytes.

| upload | GB that each machine sends | at 290 MB/s | at 117 MB/s | measured |
| --- | --- | --- | --- | --- |
| striped | 7.4 | 25 s | 63 s | 56 s |
| replicated | 9.4 | 32 s | 80 s | 133 s |

So the slowest link alone can explain the first, and most of the second. It has to carry less, which no amount of overlap achieves. An upload waited in these places:

- A row waited for all 16 holders, and held one of the node's eight row permits meanwhile. So one holder stalled the node's other uploads too.
- A chain of replicas ran at the rate of its slowest link.
- A request kept one of the client's 16 slots through the syncs, the record and two read barriers. With 96 nodes, each barrier takes up to 0.28 s.
- A client never left a home that answered its probes.
- The striped blobs of one batch were stored one after another, and the benchmark generated a batch only after the previous upload.

## Options

| question | chosen | rejected, and why |
| --- | --- | --- |
| When does a holder lag? | The upload has waited for it alone, and its rate over all uploads of the sender is low | Latency alone, by reasoning. The largest of 16 exponential delays is five times their median, and a peer with a long queue is late without being slow. |
| How does the substitute get its copy? | Afterwards, by the path for a failed holder | Switching at once needs the acknowledged rows again, and a second mechanism. |
| How do other senders learn of it? | The replaced node says so in its answers to surveys | A table on each sender. It meets a given holder once in 5 s, and plans 16 blobs before it has learned anything. |
| Chain or fan-out for replicas? | Fan-out up to 16 MiB, if the receiver is a holder | A chain has no peer to compare with, and a node's delay includes its successor's. Fan-out doubles what the home sends, so it depends on rerouting. |
| Does a rerouted object get a new position? | No | That separates a series, and moves the cost into every job. |
| When are substitutes' copies moved? | After 20 s without uploads and jobs | At once, they load the link that was avoided. Never moving them would leave shards where the checks after a restart do not look. |
| A lower stripe threshold? | No | It would save a quarter of the small blobs' bytes, but [the job took 8.2 s instead of 4.7 s](imports.md#what-an-upload-waits-for). That was not measured again. |
| Several `upload` commands at once in the benchmark? | No | It would hide the tail of each command, which users have too. |

## Measurements

All are single runs on one machine, whose 32 cores had a load of 40 to 190 from other work. So only large differences mean anything. [The runs on machines](#on-machines) follow.

With 20 nodes at 40 MB/s and one holder at 4 MB/s, 19 inputs of 64 MiB took 6.2 s, against 5.3 s without the slow holder. That ratio was 4.0, and is 1.15. The gain is that of
replacing holders, since the slow node was no home.

The other runs had 26 nodes in their own network namespaces, with `tbf` in both directions. The kernel had no `netem`, so the only latency was that of the queues.
*Uneven* links have 1/24 of the machines' rates, from 4.9 to 17 MB/s, and every node runs a client. Times are those of the median and the last client.

| case | version | seconds | bytes sent for a byte | blobs with a bypassed holder |
| --- | --- | --- | --- | --- |
| One client, 220 blobs of about 2 MB, 290 MB/s | before | 3.3 | 2.99 | |
| | overlap, and replaced holders | 2.9 | 3.01 | 4% |
| Blobs of 2 MB, 12 MB/s, and one node at 1.2 MB/s | before | not finished after 170 | | |
| | also refusing homes | 29, 82 | 3.84 | 34% |
| Blobs of 2 MB, uneven | before | 21, 27 | 3.04 | |
| | overlap, and replaced holders | 21, 26 | 3.19 | 33% |
| | also refusing homes, at a load of 190 | 31, 34 | 3.45 | 42% |
| Blobs of 24 MB, uneven | before | 22, 33 | 2.30 | |
| | overlap, and replaced holders | 20, 36 | 2.28 | 6% |
| | also refusing homes, at a load of 190 | 26, 33 | 2.31 | 21% |

**A node that is ten times slower is avoided. One that is 2.5 times slower gains nothing in these runs.** They have one or two blobs on a node at a time, and a few packets in flight
on a connection, so they resemble the machines only roughly.

The share of bypassed holders was too high, since each needs a handoff. Afterwards, a node needed reports from two senders before others bypass it, and a late answer no longer
bypassed the holder of a replica. With uneven links, blobs of 2 MB then took 19 and 26 s, and sent 3.40 bytes for a byte. 11% bypassed a holder, and 12% replaced one. With equal links of 12 MB/s,
those shares were 0.2% and 3%, at 3.12 bytes. The ratio with one slow holder among 20 was then 1.34. The deferred handoffs and the benchmark's overlapped generation were not timed.

## On machines

These are single runs, one after another on 48 machines with four cores, whose links carried 108 to 501 MB/s, with a median of 363. Each has a fresh cluster, and the first job follows
its upload at once. The first thresholds passed over a home at twice the others' latency, or at 2.5 times by the client's measurement.

| | real-size upload, s | its first job, s and GB | scaled upload, s | its first job, s |
| --- | --- | --- | --- | --- |
| The limit | 21 | 1.4 | 26 | 1.2 |
| ca8a570d | 58 | 20.7, 131 | 92 | 5.2 |
| Overlapped requests, and replaced holders | 54 | 6.3, 21 | | |
| Also bypassing holders that answer late | 57 | 6.4, 25 | 76 | 5.6 |
| Also passing over homes, with the first thresholds | 55 | 14.0, 35 | 74 | 6.6 |

**Passing over homes gained nothing, and doubled the next job.** On 96 machines it ended 18% of the requests midway, and the machines sent 2.85 bytes for a byte. The homes
then lacked their cached copies. So a home is now passed over only at a quarter of the others' speed, where the local runs showed a gain.

## Wrong guesses

- **The client can find a slow home.** It can, but only after 2.5 times a request's usual duration. In a saturated cluster that was 28 s into a run of 45 s. Homes now compare themselves.
- **A home with a high latency should refuse uploads.** That included every home with many uploads, and each rerouted stripe crosses the network once more.
  The bytes sent for a byte rose from 2.57 to 3.41, and the last client took 47 s instead of 39 s. A home must now also send less than its peers.
- **The slow node's inbound link is the problem.** With stripes it is the outbound one, which carries its own client's bytes and the shards of its homes. No holder was replaced in that run.
- An abort overtakes the cells that are queued for a slow holder. Those opened the upload again, and its file stayed for 5 to 10 minutes. Holders now remember aborted uploads.

## What stands in the way

- A machine's own client sends 3.2 GB, which takes 27 s on the slowest link. A home must also receive its inputs, or the job fetches them. Only a placement that knows
  the links' rates can give a slow machine fewer homes.
- The real-size upload is bound by the cores for its first 12 s, with under 10% idle, since the benchmark generates and evaluates its inputs on the same machines. The nodes take 22% of the cores
  then, and the links' software tunnel most of the rest. Afterwards it is bound by single clients, whose shards have 1.5 to 6.1 GB: after 36 s over half of the cores are idle. The limit assumes even shards.
- A request ends with two read barriers, and the second seems redundant while the view stays the same. Commit 1c441edf omitted it, passed 400 seeds, and was reverted without a timing.
  `the_packs_of_a_finished_job_survive_any_minority_after_removals` failed with it in 5 of 8 timings, and in none without. All three nodes had drained, but the test watches the voters on
  one of them, which probably left first and so never saw the last removal.
- Cells are still copied once for serialization and once for alignment, about 0.2 s of CPU time for a GB.
