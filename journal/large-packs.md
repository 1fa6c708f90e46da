# Large packs, their bookkeeping, and partial restoration

## Problems

- When 119 of 240 machines stopped, about 70 steps ran in 100 s, and 340 GB moved to restore 16 GB. Five restorations overlapped, each decoded
  whole packs through relays, and planning waited for them.
- A packer's list of a pack's holders only shrank. Replacing 7 of 100 disks, or three short outages, packed every unchanged input again.
- Packs of 32 MiB would leave each of 3,000 nodes with 8.9 million fragments. Renewing them took 83 s, and listing them 1.8 GB.

## Decisions

| question | options | choice |
| --- | --- | --- |
| How does one object decode alone? | Smaller packs: more fragments. Deal the payload to the shards in cells. | Cells of 256 bytes. An object costs its size and at most two rows. |
| Where is its offset? | A directory in the pack: two more rounds of k messages. The manifest: about 9 bytes an object. | The manifest |
| Who verifies a part of a fragment? | Its holder, by reading all of it. A hash for each cell: 12% more bytes. Nobody. | Nobody at first, since the object's hash is checked. After a mismatch, the holders verify whole fragments. |
| How do restorations find each other? | One restorer for each job: it misses other jobs and downloads. Round-robin: even, but callers disagree. | The pack's name selects the decoder. It locks the pack, and before a second decoding asks whether the objects are stored. |
| What runs meanwhile? | Plan everything: consumers land far from their restored inputs. | Plan what does not depend on a lost input, and the rest every 2 s as inputs arrive. |
| Who knows a pack besides its packer? | The object's other holders, but a stripe lists only one. | Two nodes of the object's hash. A hint names no holders, so a stale one cannot overstate redundancy. |
| How large is a pack? | | k × 0.875 MiB, within an eighth of the memory cache: 1.2 GB and 240,000 fragments a node at 3,000 nodes (arithmetic). Two are in progress at once. |
| Do fragments need relays? | Direct ones [failed at 999 nodes](packs.md#packing-on-1000-nodes). | Those of 32 KiB or more go directly up to 256 nodes. |

A renewal now returns fragment indexes, and so recounts the holders. It is due after a quarter of the retention. A packer replies after 240 s
that it needs more time, instead of running into a timeout that gave its objects to others. The scrub reads pages, and is paced by bytes.

## Measurements

Local processes, one run each on a loaded machine, against commit ce2cf78. Figures are bytes sent for each input byte.

| case | before | after | the change that accounts for it |
| --- | --- | --- | --- |
| Protecting 420 MB on 70 nodes | 3.86 | 2.16 | Direct fragments |
| A job after 34 of those are killed, which loses 0.12 | 0.90 | 0.60 | Partial reads. The restored objects' replicas take about 0.35 in both. |
| Accepting unchanged inputs on 32 nodes, one down | 0.04 | 0.00 | Hints |
| The same after the third replaced disk | 1.91 | 0.00 | Recounting |

The last two rows are weak evidence, since the new version had packed only 40% of the inputs of those short jobs. Two simulated tests pack all:
after 7 of 100 disks, less than 0.01 is written in fragments, and six renewals with another node down each time pack no blob again. In a third test,
all 8 survivors of 15 nodes restore at once. Each lost object is stored once, and less than 1.2 times their bytes are decoded.

Direct fragments are not free. That first protection took 1.2 s instead of 0.9 s, and 55 s of CPU time for each GB instead of 32 s. It opens about
4,800 connections for 6 MB a node, and compared a development build with a release build, so the cause is not established.
The loss of 119 machines, the pipeline's own gain, and packs above 38 MiB are not measured here.

## Wrong turns

- **Keeping the old status of a pack whose recount had failed.** The packer's next look at its index would have accepted the pack. This was
  found by reading, and the failed count is now stored.
- **Leaving a damaged fragment unrepaired while its pack has slack** would save reading k fragments. But an unfinished job's coverage counts that
  holder, so the log could then permit a removal that breaks P4. Rebuilding a lost segment of 128 MiB therefore still reads 180 GB at 3,000 nodes.

## Not done

- A download of a lost object still searches the manifests of its tenant's recent jobs, and a lost record is still looked for on every node. A hint
  cannot replace that: it proves no tenant's right to the object, and it is lost together with the record.
- One node still builds a job's whole manifest.
- After a disk is lost, its repair may still take half of a busy node's time although two copies remain, since [`ok-to-stop` waits for it](repair-under-load.md).
  For nodes that are only down, just the last copies get that share.
