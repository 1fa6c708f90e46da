# Costs that grow with the retained history

On seven nodes with nights of 10,000 steps, a release after 300 nights cost 27 times as much as after 10, and a restart 14 times.
The target for both is 2. The release meets it. The restart does not.

## Why a release read every job

A job joins the pins that its objects have. The first night's pin covers its module, its inputs and its results, so every later night joins it
through the module alone. To prove one result or one replaced input unused, the release then decoded the description of every night.

## Options

| option | why not |
| --- | --- |
| Separate pins for results and inputs | Each night also drops some inputs, and one is enough to read every job. |
| The newest root in each object's record | It writes every input's record each night, which pins exist to avoid, and changes a stored format. |
| A filter of each job's objects in the log | With 20,000 candidates it needs over 3 bytes for each object and night, on every node. The search stays linear. |
| A cache of closures | Any node can run a release, and the first one after a restart pays in full. |
| **A base for each job** | Chosen. It adds two rows to the log for a typical night, and changes no format. |

Only the last was built. The index compares a job's closure with that of one earlier job, its base, and lists the job as an exception for the
pins of the objects that the base lacks. A release skips a job whose base stays. The oldest retained job with an object is never skipped.
Indexing reads two jobs instead of one, in the background.

Three things would have lost data:

- The log widens a root set of over 512 ranges. A set of the jobs that depend on one base could have gained jobs that do not. So each job
  has a row with its base, and only the exceptions, for which widening is safe, are a growing set.
- A base can reach less than it did, if its description or a tree is lost. A search that meets any such root reads the skipped jobs too.
- A deletion may take an input from a job that has returned nothing from it, so a deletion uses no bases.

Tests fail without the exceptions, and without the search of the skipped jobs.

### The independent test

The rule assumed that a search finds a base through the pins of every object that the base reaches. Two cases break that:

- A job whose description was lost before its indexing joined no pin of its inputs. The error says to run it again, which stores the same description,
  and the rerun took it as its base. Releasing a third job then removed an input of both. Such a job now joins `PARTIAL_PIN`.
- A record that is written again after an unnoticed loss has only new pins, and an older base is in none of them. A job is now an exception for each pin
  whose roots lack its base. Only the model shows this case.

`retention_model/bases.rs` checks three jobs, two objects and one fault exhaustively, and loses an object without any one of six safeguards.
On five processes, 2,112 overlapping jobs with failures, trees and expiries, 1,877 concurrent releases and 37 kills lost nothing, also before these fixes.
Refs, shares, incremental jobs and thunks were only read: a ref is never skipped, a shared job is retained, and a job's objects depend only on its
description and report. The first guess, that a deletion erases an object's pins, was wrong: grants only gain pins.

## Measurements

Releasing the oldest of 30 small jobs read 29 of them, and now reads at most 5. In one run of a development build, the release after 150 nights
took 3.06 s without bases, and 0.25 s with them.

The table is from seven local nodes with release builds, at a load average of 83 to 176 on 32 cores. Each night replaces 2% of the inputs, and all its steps
are new. Each cell has three releases of the oldest night, or three restarts of one node until `ok-to-stop`, on one cluster. The builds ran in turn.

| steps in a night | retained nights | release | the cluster's CPU time for a restart | the same with the cheaper comparison |
| --- | --- | --- | --- | --- |
| 10,000 | 10 | 0.06 to 0.10 s | 4.2 to 4.5 s | 2.9 to 3.1 s |
| 10,000 | 300 | 0.08 to 0.11 s | 48 to 51 s | 31 to 34 s |
| 7,000 | 10 | 0.05 to 0.07 s | | 2.5 s |
| 7,000 | 365 | 0.09 to 0.13 s | | 26 s |

The year with 7,000 steps takes 2.8 GB. The restarted node is ready within 0.7 s at every age, and `ok-to-stop` follows after 11 to 13 s instead of 4 s.

## The restart

It still costs 11 times as much after 300 nights as after 10. Each of a range's three holders compares it with the other two, so every record is scanned and
fingerprinted nine times. BLAKE3 took 30% of the profile, and copying and sorting the scanned entries about 25%. With XXH3, and a
receiver that visits only the compared keys without copying them, dadc6d66 saved a third. The two changes were not timed apart.
XXH3 was then taken back: a failed step's record holds text that its tenant chooses, so a tenant could forge a fingerprint and hide that record from repair.
The figures above are with XXH3, and the present code was not timed.

Removing the growth needs digests that each write updates, for the records and for the replicas, whose lookups are about a tenth of the profile. That was
not built. It adds work to every write, and a digest would confirm records in blocks that have been damaged since, which a scan finds.
The cost follows one node's share of the records. These nodes hold 1.3 million step records each, and a year of 200,000 steps a night gives each of
3,000 nodes 73,000. By proportion, a restart then takes about 2 s of CPU time more than in a new cluster.

## What still grows

This list is from reading the code. The shares of its items were not measured.

- **A restart.** The node and its neighbours scan, hash and compare every record that they share (`repair_records`), list every replica
  (`repair_objects`), and scan the object records for missing copies. A digest for each range, kept with the table's runs, would bound the first by
  the number of ranges that differ. Comparing only recent writes is unsafe, since the disk may be an old copy.
- **A change of the view.** The handoff of objects lists every replica.
- **A new node** copies its share of all records and objects. That is inherent.
- **The sweep** visits every local copy and record, at up to 16,000 a second.
- **A release** still reads a few rows of the log for each job of its pins. It reads the jobs that have no base: those that an earlier version
  indexed, and those of a different size than their predecessors. It also reads the uploaded trees and the refs of its pins.
- **A deletion** reads every job of its objects' pins, and an evaluation whose steps no other job has makes a release read every job.
- **Indexing** joins one pin for each earlier night of which an input survives.
