# Sweeping what nothing needs

## Problem

On commit 8d184da, 57 of 100,000 seeds ended with a copy that nothing needed, although the check excused the copies of
unconfirmed uploads and the unrecorded outputs of cancelled jobs. Space was freed only by following a removal, so whatever
no removal listed, or arrived after it, stayed for good. The six such failures among the first seeds that I looked at had three forms:

| grant at the end | seeds | cause, inferred from the grant |
| --- | --- | --- |
| None | 3017932, 3019368 | The copy arrived after both collection passes, or never had a record. |
| For a root, without a pin | 3015561, 3015659, 3019867 | An output or a description was stored, and no root ever listed it. |
| An upload, with the unknown pin | 3013516 | A result was restored while its record was unreachable, and so became an upload. |

Releasing a job also kept the files that `run` had sent, so a nightly user's disks still filled.

## Options

| option | verdict |
| --- | --- |
| A cleanup at each place where a write can fail | Rejected. The description had one already, and a crash skips any of them. |
| Check each copy once, some time after it arrives | Not built. The list is lost at a restart, and a record that was on one replica can vanish after the check. Both need a full pass anyway. |
| Mark from all roots, then remove the rest | Not built. It reads every retained job on one node, and one unreadable root stops it. |
| A periodic pass on each node that only proposes candidates | Chosen. It needs no state on disk and no hook on the write path. Pins rule out most objects locally. The existing collection and removal decide, so their models still apply. |

A pass costs one batched record read for each copy and one local scan of the records, at 4,096 for each 250 ms. By that
rate, not by measurement, a node with 300,000 copies and as many records takes 40 s an hour.

## Decisions

- **A copy without a record first gets a revoked record.** A writer confirms its copies again if its record took over a
  second, but a suspended machine's clock stops. The revoked grant tells the writer without a clock, as a tombstone does.
- **Copies in a segment whose records were lost are never swept.** They may be all that is left of confirmed data.
- **Reports became part of their root.** They had the same grant as a stray output, which is why an earlier attempt excused
  such outputs instead. Giving reports a permanent grant when they are stored would have kept those of failed attempts to finish.
- **A restoration has its own epoch.** It counts as an upload only while the grant has no other epoch, or if the record's segment
  was lost. So a record that was merely unreachable decides once it returns.
- **Candidates go to one node for the tenant.** The outputs of a long job have no pin yet, so each of 3,000 nodes would
  otherwise read its graph every hour.
- **Inputs are a third kind of grant.** With the grant of a result, the sweep would take them during an upload of several hours.
  With that of an upload, no release could. A retained job keeps all its inputs from releases, not only those of its results,
  because `eval` may ask for any step.

## Wrong guesses

- I assumed that pins were complete, since removals already relied on them. One of about 9,000 seeds then lost a returned
  result to the sweep. The index had read that result as absent while two nodes were down and two had damaged files, had written
  no pin, and had counted its job as indexed. Before the sweep, that needed a second job's release to do harm. Such a root
  is now read by every removal, and the sweep stops at an absent object without a tombstone.
- Removing an output of a running job was meant to cost only a recomputation. If an output tree named it, the job built that tree
  again without end, because a durable value was never surveyed. A repeated miss now makes the tree's inputs doubtful.
- I expected the lost nodes could keep running during the check. In 3 of 10,000 seeds a copy was then always present. In the
  one whose log shows the cause, a node that could not reach the control log kept trying to finish its jobs, and stores a
  report each time. The lost nodes now run during the releases and deletions, and stop before the wait.
- The first check of quotas failed in 8 seeds of the `retention` scenario. In the one examined, requests that their clients had
  given up were still running during the final deletion. The audit now waits for them.

## Other failures that the stricter check and new seeds showed

Each seed passed with its change, on the commit where it had failed.

| symptom | cause | change |
| --- | --- | --- |
| A step missed one object once a second without end. | The object was a removed output, inside a tree that the step read. | A repeated miss makes the values behind the step's trees doubtful. |
| A deleted object stayed `unavailable`, with 11 nodes. | A full disk blocked every handoff, so no node could confirm that searches reach all records. | Records within the search width count as placed. |
| The same, with two nodes down and two replaced disks. | A cycle: a revoked copy could not be collected, so repair never ended, so the disks never counted as filled, so no absence was proven. | Repair's last attempt treats such a copy like any other. |
| No upload could be deleted after five disks were lost. | A job's attachment had neither a record nor a copy, in a segment that the disk ledger did not list as lost. | It counts as lost once every node has answered. |
| `verify` refused a step that had just been returned. | The node's log had the released job, but not yet the new one. | The search of jobs follows a read barrier. |
| An accepted job without packs lost an input's record to a minority. | A handoff had probably moved a replica to a promoted disk, which the coverage did not list, and that disk was replaced again. | The coordinator accepts the job again after each promotion. This leaves a short window, which only the control log could close. |
| A deleted input was readable again. | A sampled check of an ended job restored every lost input of its graph from packs. | The restoration omits what was removed after the job started. |
| A copy that nothing needed was always present. | A coordinator without contact to the control log stored a new report at each attempt to finish. | It repeats the attempt only after a read barrier. |
