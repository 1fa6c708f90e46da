# The history check

**Problem.** The simulation replaces the gateway, TLS, the sandbox and the disk, and its checkers
were written with the system. We needed a check from outside, written from the documents alone.
[testing.md](../docs/testing.md) describes the result.

## Choices

- **One attempt at one node, over the JSON API.** The product's client verifies downloads and retries
  elsewhere, which would hide a node's wrong reply. Findings 1 and 2 were each one such reply.
- **No linearizability search.** Objects and publications are written once, so each promise is a
  comparison with the time of the first acknowledgement, in linear time.
- **Proxies, not network namespaces**, so that CI needs no privileges. A proxy learns a connection's
  source from `/proc`. The first version read the socket table for every connection. With 32 clusters
  at once, slow reads caused reconnections and more reads, up to a load average of 2,000. It now reads
  the table only during a partition, once for all connections.
- **Half of the clients avoid silent nodes.** At first one paused node absorbed all six clients, and
  the other nodes got about 10 requests a second.

## Findings

No run returned a wrong result, or two results for one computation.

| | seen | cause | fix |
| --- | --- | --- | --- |
| 1 | `not_found` and `unknown_objects` for acknowledged uploads, 18 times in the first two partition runs | A cut-off node took one empty holder as proof of absence, while writers on the other side used substitutes. A unit test expected that answer. | Three silent candidates, one of them not marked down, make the answer `unavailable`. |
| 2 | An accepted job was `pending` again on a cut-off node | The status ignored a failed read barrier. | It is `unavailable` instead. |
| 3 | After the loss of 3 of 7, 12 inputs of finished jobs were unreadable and 2 outputs could not be evaluated, against the stated limit of P1 | `Finish` dropped the pack manifest, so nothing could find the packs. | The manifest stays. `get`, `eval` and submissions restore on demand. Eager recovery would decode packs whenever any 3 of 1,000 nodes are down. |
| 4 | After the loss of 3 of 7, a repeated job had a price | The claim in a step's record was the only guard against a second charge. | What a published step demands is free. |

Found by reading: with up to six voters, acceptance trusted recorded holders after the removal of the
highest index. It now confirms trees, and blobs with fewer than three live holders. A test did not
reproduce a loss, because repair of a small data set finished before the removal.

## Broken builds

Each defect was a temporary edit, and the unchanged scenario ran once against it (with an audit
timeout of 25 s).

| defect | edit | scenario | violations |
| --- | --- | --- | --- |
| no verification | `Extent::read_object` returns bytes without comparing their hash | damaged disks | 62: `Correctness`, `FaultReporting` |
| no comparison | a record's merge and the coordinator ignore a second outcome | faulty hardware | 427: `FaultReporting`, `Correctness` |
| no pack | `protect_objects` returns `Coverage::Empty` | minority loss | 34: `Completion`, `Durability` |

SIGKILL keeps the page cache, so only a power loss shows a missing sync.
