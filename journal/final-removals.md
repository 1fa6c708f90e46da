# Final removals

## Problem

A tombstone revokes only grants of earlier epochs, and removed objects kept returning.

| observation | cause |
| --- | --- |
| After three of seven disks were lost, 7 of 300 deleted uploads were reported as `not_found`, and then readable. | An object without a record got no tombstone, so its pack restored it. |
| After the same loss, 13 of 300 results outlived their jobs. | Every restored object counted as an upload. |
| Two results were readable again 57 s after their release, after their first coordinator's disk had hung. | A worker read the tenant's epoch when it wrote a batch of outputs, however late that was. |
| A report answered 404 during its job's release, once in 107,303 requests. | The recovery of the outputs that had just been removed failed, and its error replaced the report. |

The third was seen once, and sixteen trials did not repeat it. Its cause comes from reading, so it is one explanation and not a trace of
that run. It needs a batch that waits behind two stalled ones until its node has applied the release. A test now forces that order.

Six writers took the current epoch: a worker, a coordinator, the writer of descriptions and reports, and three kinds of restoration.
Four separate filters tried to skip removed objects first. Each was a check before a write, so a removal could fall between the two.

## Design

**A writer's epoch is a fencing token.** It is the current epoch only while the job is unfinished in the writer's own log, and
afterwards the epoch at the job's start. The tombstone then decides when the grant is read, and one filter remains, only to save
work. An evaluation is a new job with a new token, so its `Start` is ordered with its parent's release.

**An object needs no record to get a tombstone.** If the record is lost, the removal first reads all roots, since the pins are lost too.

**Whether an object is an upload is recorded outside its record.**

| option | verdict |
| --- | --- |
| Log every upload | 32 bytes on every node for each blob, and a commit in each upload. Not built. |
| Log the uploads among a job's inputs at its acceptance | 6 MB to every node before a first night of 200,000 inputs is accepted. Not built. |
| Infer it: whatever a job returned is no upload | Destroys a result that the tenant has also uploaded, and does not cover inputs. |
| Store it in the pack | Tenants and jobs share packs, and the answer changes. |
| Store it in the job's manifest, and log only the upload of a blob that a job has stored | Chosen. One count for each listing, and rarely a log entry. |

## Costs

- An upload reads its blobs' records once more, during its read barrier. So does the query for missing objects, which used to do
  that only for a tenant with a removal.
- An acceptance reads one replica of each object's record, and all replicas for an object that is no upload, while it packs.
- The deletion of an unknown hash leaves a permanent row.
- After a loss, a release with an object in a lost range reads the manifests of the tenant's live packs.

## Wrong guesses

- The first plan kept the kind only in the restored grant. But a job can store a lost object again before any restoration, and its
  release then removes a protected upload. The removal therefore reads the manifests itself.
- A tombstone for every absent object of a released job would add a row for each literal, and report a lost upload as not found. Only
  results and packed non-uploads get one.

`crates/control/tests/finality_model.rs` shows that each of seven safeguards is needed.
