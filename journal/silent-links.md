# Silent links

## Problem

Two of five runs on 1,000 machines lost about 10 s, which is the silence timeout at that size
([large-clusters.md](large-clusters.md)). Links between live machines had dropped every packet for a while. Reads, replies,
deliveries and assignments all wait on such a link, and a one-way message has no timeout at all.

## Options

The packet counts are arithmetic, not measurements.

| option | verdict |
| --- | --- |
| Repeat a read at another holder after three times its expected duration | It covers only reads, and an intermediate has one holder. A forwarded read may rightly wait for seconds. |
| Shorten the silence timeout | It was lengthened because one-core machines under load missed it. |
| Ping each quiet peer after 0.2 s | At 1,000 nodes most links carry about one message a second, so the packets would triple, at 0.1 to 0.2 ms of CPU each. A late pong cannot tell a busy peer from a broken link. |
| **Read TCP's retransmission count, and repeat unacknowledged packets through a third node** | Chosen. It needs no packet, covers every kind of message, and ignores peers that are only slow. |
| The same, with detours counting as evidence of life | A packet that is lost on its detour would then wait for its caller's timeout. Without that, the worst case stays as it was. |

In the simulated network, where a stall is reported after 0.35 s, the first call over a silent link takes under 0.75 s at 5, 100
and 300 nodes, and the next under 20 ms. A relayed call pays for two stalls, since its reply uses another connection.
A test on real sockets drops packets with a socket filter. The gain on 1,000 machines is not measured.

## Writes that passed over healthy nodes

A write used a substitute when a holder was 1 s behind the others, and then avoided that holder for 10 s. When 12 two-core machines
uploaded at once, every upload avoided 1 to 4 healthy nodes, and the next job ran during the handoff. The delay now follows the
writer's mean latency and the holder's progress, and a disk probe ends the avoidance. An avoidance that starts at 1 s and doubles was
rejected: a disk that stays slow would stall a job four times in 10 s instead of once.
