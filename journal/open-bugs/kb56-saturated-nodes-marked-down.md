# A node whose link is saturated can be marked down

**Found by:** the measurements in [real-size.md](../real-size.md) and [large-clusters.md](../large-clusters.md).

**Attempt to reproduce it:** five nodes ran on one machine with Reno and an MTU of 1,500. Six clients uploaded blobs of 8 MiB through one
follower for 40 s, while `nft` limited that node's packets to its peers.

| limit | runs | runs in which the node was marked down |
| --- | --- | --- |
| 5,000 or 500 kB/s | 2 | 0 |
| 4,000 packets/s | 2 | 0 |
| 400 packets/s | 2 | 1, after 42 s |

That kernel had no `netem`, so no run had the long queue of a real link. No run reported a blocked link.

**Cause, by reading:** heartbeats have their own connection and thread, but share the link. A few lost retransmissions exceed the
timeout of 0.8 s, which adapts only after a late reply, and at most fourfold.

**Test:** `follower_whose_heartbeats_wait_on_a_saturated_link_stays_up` leaves a follower's heartbeats 20 bytes a second of a simulated link. That
models their wait in a queue, and not TCP's retransmissions.

**Why it is open:** until its first late reply, such a node looks like a paused one, and a longer timeout would delay every real failover.
Marking the urgent connections for low delay helps only where the queue honours that, and was not tried.
