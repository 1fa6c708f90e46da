# The dashboard's job views, timelines and streamed bundles

## Keeping focus while the page changes

The jobs table was replaced whenever any value changed, which lost focus, selected text and clicks in progress. The page
loads nothing from elsewhere and has no build step, so a rendering library would have had to be vendored. `patch.js`
instead updates the existing nodes from the new ones, by key. Keys alone do not suffice: a job that finishes moves to
another row, and moving a node resets its focus. The other rows therefore move around the one that the viewer uses.

## Noticing old data

A paused node accepts connections and never answers, so errors alone show nothing until the 15 s timeout. A request that
is 3 s late now counts as an error, without being aborted. In one run, the warning appeared 3.3 s after the pause. A
minority cannot commit that the other nodes are down, so its list of members is wrong by construction. The page shows the
nodes as unknown instead.

## A timeline across coordinators

| option | why not |
| --- | --- |
| Log samples in the control log | Every node would store them forever. |
| Rebuild the timeline from the workers' totals | Workers forget a run when its coordinator fails, and have no samples. |
| Only shift the successor's timeline by the job's age | The first coordinator's time would look idle. |
| Copy the timeline to the three nodes at the job's ring position, in memory | Chosen. |

The first copy is sent after one second, so short jobs send none. The successor reads the copies beside its planning, so
recovery does not wait for them. The stored report's format is unchanged.

## Running steps

A step's time was counted when it ended, so one 9 s step looked like 7 s of nothing and then five busy slots. Workers
now include their running steps in each status. That alone would draw spikes, because a busy worker is probed every 150 ms
or less often, and samples start 20 ms apart. The coordinator therefore assumes that those steps go on until the next
status, and a sample that overshoots is lowered to the next one. No message was added.

## An auditor's rerun

A job with a budget of 0 would have been less code. But a job adds permanent rows to the control log, stores its
description against the tenant's quota, and keeps inputs and results from being deleted. The gateway therefore looks the
outputs up, and creates no job.

## Streaming bundles

Format 1 has its manifest last and its objects in no useful order, so a replay needs random access. Copying the bundle to
a private file would double its disk space, and `TMPDIR` is often in memory. The replay instead indexes the file in place.
The file could change after that, so each 1 MiB chunk is indexed as a blob of its own and verified when it is read.

For 256 MiB of sources and 256 MiB of intermediates, the peak resident memory of `replay` fell from 844 MiB (`e766293`,
release build) to 334 MiB (development build), one run each. The remainder looked like a leak. It was constant over the
run, and mostly the allocator's huge pages: anonymous memory peaked at 315 MiB with them and at 116 MiB without. `export`
peaked at 78 MiB.
