# Knowing when a node may stop, and what was lost

## Problem

`cluster status --endpoint` had the counters of one node, and showed the others as if theirs were 0. Replacing nine
disks one at a time, gated on it, lost up to 139 of 300 blobs. Afterwards every counter read 0, because repair
starts from copies, and a lost object has none. After 3 of 7 disks were replaced, `verify` and `run` waited forever
for an input that the records still listed.

## The verdict of `ok-to-stop`

| option | result |
| --- | --- |
| Confirm every copy and record on request | Independent of repair's bookkeeping, but it reads all metadata for each question, and races with writes. Not built. |
| Sum the existing counters | They read 0 between a view change and the pass that counts it, on a node that has not seen the change, and while a restarted node's requests to its neighbours are in flight. |
| **Counters that cannot read 0 while unknown** | Chosen. Each of those three states counts as a pending repair, and a node that does not answer is a no. |

The old gate, three counters at 0, becomes safe by the same change. Gated on it through two endpoints, under 20 jobs
a second, nine replacements took 6.1 to 8.2 s each and lost 0 of 300 blobs of 1.5 MB (one run, development build, shared machine).

A restarted node is compared with its neighbours after 60 s. A question to `ok-to-stop` ends that delay, or a rolling
restart would take a minute for each node.

## Reporting a loss

A record's holders notice an object without copies. But a small result is placed with its record, so both vanish
together, and only the history of the disks shows that.

| option | why not |
| --- | --- |
| Each node remembers which disks were lost together | It forgets at a restart, and knows only its own repairs. |
| The state machine lists lost disks at admission | It changes the effect of old entries. Replaying three old, careful replacements would report a loss. |
| Empty the holder list in the record of a missing object | It races with a new upload to the same holders. |
| **A ledger of the holders at the last complete repair** | Chosen. It needs one new command, and a loss is a comparison with the current members. |

The ledger also tells a lost record from one whose last holder is only down. That ends the case in which a stored object
read as `not_found` 10 minutes after two of its holders were replaced.

## Packs and replaced disks

Finished jobs were never packed again, so a careful replacement of every disk removed all their fragments.

| option | why not |
| --- | --- |
| The new disk rebuilds its own fragments | It would decode every pack of the cluster for one disk. |
| Pack finished jobs again | One log entry for each job, and it misses packs of uploads. |
| **One voter rebuilds all lost fragments of a pack once its slack is used** | Chosen. The pack keeps its name, so no manifest changes. |

A pack's number of fragments is fixed, so this does not help after the cluster grows.
