# One download for each blob and node

## Problem

With inputs of real size, the first night took 25.7 s on 96 machines, against a limit of 1.6 s. The machines spent 56% of that waiting for references of 400 MB, of
which each step reads one range: every machine fetched all five, 197 GB in all. A large blob moved along one of four paths, and a threshold chose between them.

| path | used for | fault |
| --- | --- | --- |
| Whole fetch before the step | inputs within the prefetch budget, and those with eight consumers | 3,840 steps that read 4 KB each of 2 GB took 32 s. |
| Broadcast tree | the readers of a whole fetch | Long chains ran at the rate of one connection, 67 to 89 MB/s on links of 290 MB/s. |
| Stream | any other input of a step | It stored nothing. Seven readers moved a GiB seven times, and a home never cached an input again. |
| Range cache | selections and clients | One source at a time. |

[The design](../docs/internals/downloads.md) replaces all four for blobs of several chunks. Objects of one chunk keep their batches and trees, since their cost is messages.

## Decisions

**What moves before a step starts.** Prefetching every input overlaps the network with execution, but moves unread ranges. Never prefetching leaves the link idle while all
slots compute. So a stored input is prefetched once an earlier step of the job has read the same argument whole. A step that waits for a prefetch starts only when a slot would be idle,
because a blocked step holds one of few spare threads, and can no longer be handed over. The history belongs to a job: the benchmark's workloads share one module and read it in opposite ways.

**Where chunks stay.** Caching costs new memory and a write, so intermediates that are read once, selections and large reduces skip it. No graph shows the sharing between jobs or among
awaited thunks, so a second transfer of a chunk, or other nodes' requests at the holder, also start the caching. Partial copies are temporary files, which needs no new stored format.

**Peers.** Exchanging bitmaps with a few neighbours, as BitTorrent does, was rejected on paper: sequential readers all want the chunk that nobody has yet, and would all ask the source.
A fixed tree in which parents fetch for their children would move unread ranges through several nodes. Trackers know who has really requested each chunk.

## Tuning the broadcast

These figures come from the production code on the simulated network, with connections of 80 MB/s and links of 120 to 430 MB/s, and one link of 20 MB/s. It has no CPU costs, so it only ranks
the options. They are the median reader's MB/s in single runs, and include the start. Neighbouring settings differ by about 10% without a trend.

| change | readers, MiB | one holder | four holders |
| --- | --- | --- | --- |
| First version; a slow sender also occupied its receiver's link in this model | 23, 256 | 65 | |
| Trackers avoid a reader's busy connections, and send it to an idle source instead | 23 to 39, 256 to 512 | 82 | 116 |
| Nodes defer different segments, a surplus limits children, and waits leave the window | 47, 768 | 88 | 113 |
| The same without deferral | | 77 | 112 |
| The same without the limit on children | | 105 | 126 |
| The same with waits in the window | | 101 | 112 |
| A reader asks the next peer after 400 ms instead of 100 ms | | 123 | |
| And never prefers an idle source | | 141 | 151 |
| And reads up to 128 chunks ahead | | 143 | 153 |
| And doubles the growth of that depth, with 16 waits outside the window | | 168 | 176 |
| The same with 64 waits outside the window, and three children | | 148 | 152 |

**The first wrong guess** was that the order of the readers would vary by itself. One node got ahead, was the first reader of every segment, and sent 5.5 copies. The others ran at its link's rate divided by
that, and never caught up. We blamed the tracker's fan-out, but limiting that gained nothing: after 100 ms every waiting reader also asked its alternatives, and the leader always answered first.

**The second** was that an idle source should relieve a busy peer. A single holder then sent 2.8 to 5.5 copies, and bounded everyone. It was removed.

The limit on the children of a node with a surplus shows no clear gain in the median. It stays because the busiest node sent 1.2 to 1.7 copies with it, and 1.6 to 2.1 without.

## Bytes on real processes

| case, on 17 local nodes | before | after |
| --- | --- | --- |
| Seven readers of a remote GiB on one node: bytes sent for each input byte | 7 to 9 | 0.94 and 1.02 |
| Four evicted inputs of 384 MiB: the same in the second and third job | 0.92 | 0.00 |

The first of those jobs sent 1.3 times its inputs. Its steps waited for chunks most of the time, so they counted as stragglers, and idle workers started copies that downloaded
the same blobs again. A wait for a download is therefore no longer a stall, and that job sends 0.92.

## What still stands in the way

- A blob with one holder reaches one reader over one connection. Only several blobs at once fill the link.
- A read of 4 KB moves its whole chunk, which is the unit of verification.
- Every reader gets the chunk hashes from a holder: 192 MB in all for 2 GB and 3,000 nodes.
- A partial copy is lost at a restart, and only whole copies answer a search of every node.
- The first steps of a job have no history, so they start with one chunk, and may read a quarter too far.
