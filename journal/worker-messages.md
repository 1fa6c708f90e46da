# A worker's messages

## The problem

On 240 one-core machines, a worker sent 7,000 packets for 200 steps, and half of its messages were advertisements. Locally, a step
cost 7.5 times as much CPU time on 196 nodes as on 6. The targets were 2,000 packets and 2 times. **The CPU target is missed, and
packets were not counted again on machines.**

## Method

Fresh local clusters with one slot a node, on 12 cores, with data in memory, sampling off and no LTO. Counts are differences of the
nodes' `peer_*` metrics around `hashfold run`, and every answer was checked. Messages include replies and relayed hops. Each figure is
**one run**, beside other work at a load of 30 to 130 on 32 cores, so trust counts more than times. Heartbeats and record rounds grow
with a run's duration. The builds also differ by unrelated changes, among them partitions from the third row on.

| `audit`, 200,000 steps, 512-byte inputs | CPU s, 6 nodes | CPU s, 196 | messages, 196 | load signals | `RequestSteps` | `WriteRecords` |
| --- | --- | --- | --- | --- | --- | --- |
| ce2cf789 | 13.5 | 98 | 1,135,000 | 137,000 | 10,600 | 187,000 |
| bd71a160: changes 1 to 4 | 11.8 | 52, 55 | 280,000, 269,000 | 34,000 | 10,400 | 21,000 |
| Changes 1 to 7 | | 51 | 244,000 | 4,600 | 1,900 | 29,000 |
| 3f4bf0b9: all, three runs | 12.7 | 169, 131, 141 | 688,000 to 944,000 | 16,000 to 20,000 | 4,100 to 4,600 | 50,000 to 71,000 |

**The last row is worse than the first, and is not fully explained.** Those runs took 12 to 14 s. They packed the inputs during the job,
with 100,000 requests and 41 to 68 new connections a node, surveyed values, and measured their processors. Their execution threads used 38
to 51 s instead of 10 s, mostly in compiled WebAssembly, although at most 2% more steps executed.
One run of 24bf3a71, which lacks changes 5 to 8, behaved alike and used 127 s. The third row packed nothing.
The WebAssembly time was [copies of copies of slow steps](step-cost.md).

| `audit`, 20,000 steps, 400 MB in 100 shards, 100 nodes | socket writes a node | load signals | `Deliver` | CPU s |
| --- | --- | --- | --- | --- |
| ce2cf789 | 946 | 47,700 | 10,900 | 11.2 |
| Changes 1 to 4 | 803 | 19,300 | 10,800 | 11.8 |
| 3f4bf0b9: all | 571 | 4,100 | 5,400 | 9.5 |

## The changes

They were built in groups, so each has only the count that it affects directly.

| change | its own effect |
| --- | --- |
| 1. One group write at a time, and no direct write while the group's owner answers pings | `WriteRecords` in the first table |
| 2. With a grid, a worker's peers are the next two in its row and in its column | Load signals: 137,000 to 34,000 |
| 3. The inputs' records are confirmed while the first steps execute | In a prototype, the plan was ready after 0.21 s instead of 0.42 s. |
| 4. Memo hits are counted by sorting | In a prototype, it halved `finish_job` for 2,000,000 steps. |
| 5. Subscriptions | Load signals: 34,000 to 4,600, and on `stencil` with 12 nodes 131,000 to 77,000 |
| 6. No key exchange on P-384 | Its arithmetic was 13% of a profile on 196 nodes, and is gone. |
| 7. A small upload has eight consecutive homes, and one more for each further 128 steps or 32 MiB | `Deliver` in the second table: 47 to 24 MB |
| 8. Releases of loans are collected for 1 ms a node, from 25 to 250 ms | `ReleaseLoans` on `shuffle` with 100 nodes: 9,300 to 5,400 |

**Subscriptions.** Only staying silent after a retraction would leave a peer that becomes idle uninformed for a second. So that peer
subscribes, with the request that it would make. The busy worker also keeps each request that it has refused, evaluates it locally, and
advertises once it would grant it. Before, an idle peer asked again every few milliseconds. Steps of provisional runs were advertised
too, although they cannot move. Never retracting was rejected, since an idle worker would spend a round trip on each stale advertiser.

**P-384.** The code sorted X25519 first, and we believed that this selected it. The server of rustls 0.23.49 ranks the groups itself,
and chose P-384, for which the client had sent no share. Only a profile showed it. A test now checks the negotiated group.

**Homes.** A client cannot tell a shard from a small graph. The latter now starts on fewer holders, and relies on the other replicas and
on handovers. That cost was not measured, and no other count than eight was tried.

**Not done: batching `HandedOver` reports.** After change 5, all reports together are 8 of a node's 980 socket writes. A later report
would also make the coordinator repeat steps if their sender failed.

## Values across partitions

A step's route has a node, a partition and a local step for each home of a consumer in another partition. A loan names its lender's
partition. An importer that moves a consumer sends `Reroute`. `Settled` tells whether the producer had the route, so the importer
forwards the value only if it may be missing. Probes repair a lost delivery, as within a partition.

The guess was that this makes a split `stencil` as fast as an unsplit one. It did not: on 12 nodes it took 9.3 s against 6.5 s, with
21,500 messages between owners and 14 times the `WriteRecords`. Settlement still crosses once for each of 1,000 levels, in turn. So a plan
is split only if it has 1,024 steps for each crossing of its worst path. `audit`, `two-pass`, `shuffle`, `wide-reductions` and `pipeline`
have at most six crossings.

## What remains

Of the 244,000 messages on 196 nodes, a relayed call counts four:

| source | requests | next step |
| --- | --- | --- |
| Step records | about 18,000 | Each round of each group contacts every node, so a node's messages still grow with sqrt(N). Write fewer rounds, or combine the groups' writes in each column. |
| 3,700 small outputs | 11,000 `StoreReplicas`, and probably as many `WriteRecords` | Send an output's bytes and record in one call. |
| The control log | 34,000 one-way messages | Two for each node and heartbeat, and more for each entry. Followers could acknowledge fewer. |

The profile is flat apart from context switches (10%) and new pages (8%). On `stencil`, load signals and step requests are still over half
of the messages, because every worker alternates between idle and busy. `shuffle` sends one `Deliver` for each step.
