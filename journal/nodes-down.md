# The nightly graph with nodes down

On 499 one-core machines, 19 nodes were killed at once, and one was exchanged every 5 s. Two jobs took 74 and 36 s, against 12 to 25 s in a healthy cluster.
The causes below come from each node's trace. The gains are from the simulated network, and have not been measured on those machines.

## Data that was not there

The ring is a function of the node indexes, so the holders that were down at each moment could be calculated.

| Wait | Cause |
| --- | --- |
| The submission was refused for 20 s. | One of 31,936 segments had its three record holders down. The job started 1 s after the first of them returned. |
| The job stood still from 32 to 62 s. | A stripe had five holders down, and then [lost its home](bugs/exposed-stripe-waits-for-grace-period.md). The job continued when a holder returned. The replacement of an owner at that time was a coincidence. |

Neither breaks a promise, since the inputs were in no pack yet. With 19 of 499 nodes down, each of 200,000 records is unreachable with a
probability of 1 in 21,000, and each stripe with 1 in 7,000. So a simultaneous failure of 4% usually blocks a job whose inputs are not protected.

## Checks of stripes

A node was sending or serving 3,100 `FindParts` for one job. A *survey* searches for a stripe's record on about nine nodes, and calls its 16 holders.

- While a holder was down, each of the five holders of the record surveyed the stripe every 30 s, for up to 15 minutes.
- After a restart, the other 15 holders of each of the node's stripes surveyed it, and the record's holders did so twice.
- A restarted node is marked down in its first view. It took all its shards for misplaced, and surveyed them while its peers connected to it.
  Two such nodes answered reads after 1 to 2 s, which is why the second job's lookups took 2.2 s instead of 0.02 s.

A queued check now names the holders that are in doubt. It reads one copy of the record, usually the local one, and calls only those holders, if they are up.
It becomes a survey if one lacks its shard, a grace period has ended, or a part has to move. A loss of data and the restarted node's own check still survey.

| `FindParts` and `ReadRecords`, sent and served: 100 nodes, 300 stripes | before | after |
| --- | --- | --- |
| One node is down for five minutes | 102,848 | 0 |
| On that node, in the 30 s after its restart | 347 | 84 |
| On the others, until the cluster is healthy | 38,987 | 1,810 |

The method is `an_outage_within_the_grace_period_is_not_surveyed`. The second row is the gain of ignoring the first view, together with fewer requests from the others.

A larger simulation had 250 nodes, 3,000 stripes, 50,000 small objects and 50,000 step records. Ten nodes failed at once, and one was exchanged every 10 s.

| Calls of all kinds that a node sends or serves in the 30 s up to | 30 s | 60 s | 90 s | 120 s | 150 s | 180 s |
| --- | --- | --- | --- | --- | --- | --- |
| before | 111 | 435 | 9,023 | 3,850 | 5,778 | 7,086 |
| after | 276 | 665 | 2,629 | 1,578 | 1,995 | 2,060 |

The first minute costs more, since exposed stripes are now rebuilt in it. The comparisons of records and replicas are unchanged, and were already confined to the
changed ranges. Two thirds of what remains are `FindParts` and `ReadRecords`, mostly for stripes whose shards do move. Five holders of the record still survey such a stripe before and after
its builder does. Letting them wait for the builder might save a third of the total, and was not tried. The pacing is unchanged too.

Repair was not the largest source of `ReadRecords` on the real machines. For 10 s at the end of the job, each of the 22 owners sent about 4,000 a second, and
owners in a healthy job did the same for 5 s. By reading, those are the searches for displaced claims in `billing/mod.rs`.

## Slow sources

| Change | Test | before | after |
| --- | --- | --- | --- |
| A read from a [slow forwarder of a stripe](bugs/slow-forwarder-holds-stripe-readers.md) turns to the shards. | `a_read_from_a_slow_forwarder_turns_to_the_shards` | 27.0 s | 1.2 s |
| A read that is late after 1 s turns to a holder that is an outlier, or returns once to one that was late. | `a_read_returns_to_a_late_holder_if_the_other_is_slower` | 15.3 s | 1.1 s |
| An outlier gets no children in a broadcast tree, and plans no stripe's tree. | Not measured alone | | |

Four healthy jobs had 575 fetches of over 2 s. In 130 the reader was saturated, and 295 were of values with one holder, which only the scheduler can avoid.
The changes concern the 16 of stripes and the 112 with several holders.

## Homes do not move

One healthy job read 8 GB of stripes on nodes that were not their homes, because 55 nodes were outliers when it was planned. `create_location` names the next node
only while that verdict holds, and stores nothing. The next job, with 16 outliers, read 67 stripes that way instead of 451. Keeping the outlier as the holder would not help, since
it gets no steps and its readers turn to the shards. The remedy is fewer verdicts.
