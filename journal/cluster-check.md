# A check of divergences, unpaid outputs, reservations and the dashboard

## Found and fixed

- [Two kinds of disputed uploads were collected](bugs/disputed-upload-is-collected.md) although the operator kept the uploads.
- [A sampled check restored a deleted input forever](bugs/check-restores-deleted-input-forever.md).
- [The retry of a silent upload](bugs/retried-upload-exceeds-quota.md) got status 429 for longer than the clients' retry timeout.
- During an open divergence, the dashboard showed every node as "repairing" and gave no reason. It now has a banner.

## What held

| question | how it was checked |
| --- | --- |
| Is a divergence reported if the lost log's nodes crash right after their upload, when their saved commit index may lag? | A test. Yes. |
| Can the removal of unpaid outputs take an upload, a returned result, or a concurrent job's result? | A test with six delays. No. |
| Does anything but the paused collection remove the replicas or shards of a revoked object? | By reading. Repair, handoffs and the sweep all use that collection. |
| Can a healthy cluster report a divergence? | By reading. A report needs two histories with different terms or checksums at one committed index. |
| Are the simulation's monitor and the mutant `no-handover` as strict as at `84dff27`? | By comparing them. Yes. The changed tests of formats and quotas lost no assertion. |

The dashboard was opened in Chromium at 1280 px, on 20 local nodes in four racks with 2,000 files. Faults and shares were tried on four nodes.

| steps | result |
| --- | --- |
| Kill one rack. | No banner, and the five nodes are named with their rack. |
| Kill eight nodes across the racks. | Within 2 s, "about 7.5%" is unreachable. All eight come first, with their racks. |
| Replace their disks. | "Data is lost", also once all 20 nodes are up. |
| Kill 16 nodes. | The page says that it is out of date. `cluster_nodes_up` is 1, although four nodes run. |
| As the operator, list another tenant's faulted job, and click it in its fault. | It is marked and named, and it scrolls into view. |
| Click a shared job. | It scrolls into view, and is billed to its owner. |

## What remains

These follow from reading, and have no test.

- A node of the lost log that returns with a damaged log, or that had not applied any lost entry, reports nothing. Until another node reports, it can collect its copy.
- A removal that judged its objects before the last report, and ends after it, is outside the divergence's entries, so its objects are not disputed.
- A tree that the lost log uploaded through the HTTP API, without a lookup of its stored entries, renews none of them. They are not disputed if they are old.
- A disputed stripe is not repaired, so failures during a long divergence can destroy it.
- A cancelled job with a budget and an earlier run also removes outputs that it paid for and never returned. The sweep would remove them later.
