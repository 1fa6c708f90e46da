# Checks of retention, operations and bills

## Problem

Release e766293 passed 100,000 seeds of the simulation and the history check on 16 machines. It still lost confirmed
uploads without any node failing, founded a second cluster, and lost data under its own runbook. Each miss had a cause
in the checks:

| Fault | Why no check saw it |
| --- | --- |
| A tree is unreadable after `put` beside `delete` | Only returned results were read back, never an upload. Uploads took one path, which the real client does not use: it first asks what is already stored. No two trees shared a file. The history check sent no deletion. |
| A deleted object is still found | Nothing read an object after its deletion. |
| A second cluster | Every node was a seed, so a majority of the seeds was never empty. |
| Loss under the runbook | The fault injector read every node's counters in memory, which no operator can do. The history check asked every node too. |
| Wrong bills | A price had only an upper bound, so 0 always passed. |
| A step that once hit a limit | No job had a limit, and a failed verification was always accepted. |

In each case the check used a better-informed or simpler client than the real one, or only asserted what must not be too large.

## Options

| Option | Verdict |
| --- | --- |
| Search for a linearization of all requests | Not tried. A recursive deletion and the upload of a tree are not atomic by design, so a sequential model would have to describe their parts. |
| For each object, compare the intervals of the requests that cover it | Chosen. It yields "must be found", "must not be found" or "unknown", needs no search, and says nothing about the implementation. The same rules served before and after retention was rewritten. |
| Predict each job's bill | Rejected. Which of two concurrent jobs pays, and what a cancelled job executed, are free choices. |
| Bound the sum of a tenant's bills, then ask for every unanswered step, so that the bounds meet | Chosen. The first comparison finds free answers, and the second finds any lost or repeated charge. |

A failed upload leaves its objects "unknown" for good, so clients move on to new files during a run.

## What the simulation finds in e766293

Seeds 0 to 999 of each scenario, with the checks of the commit "Check retention, bills and operations in the simulation"
applied to e766293. A run ends before its last phase if it has a violation by then, so the counts are lower bounds. That
release has no `release` and no `ok-to-stop`, so the operator used the counters that `cluster status` showed for one node.

| Finding | Scenario | Seeds of 1,000 | Examples |
| --- | --- | --- | --- |
| A confirmed object is not found, or has no copy | `retention` | 200 | 4, 29, 50: a tree was stored during the deletion of an entry |
| Of those, the object was stored again after its deletion's node was stopped | `retention` | 4 | 67, 345, 553, 836, by a filter over the logs |
| A deleted object is found | `retention` | 10 | 71, 100, 231 |
| An upload fails before any fault | `retention` | 87 | 18, 33, 48 |
| The status is clean while an object has fewer than three copies | `runbook` | 605 | 2, 7, 8 |
| A node serves a second cluster | `emptied-seeds` | 534 | 1, 3, 9 |
| A tenant's bills are wrong, or a job's counters show another tenant's work | `jobs` | up to 544 | 0, 3, 4 |
| A returned step exceeds a limit in `verify` | `jobs` | 16 | 31, 92, 162 |
| A wrong result is `ok` after its node became suspect | `jobs` | 49 | 69, 97, 109 |
| A descendant of a faulted step is `ok` | `jobs` | 17 | 6, 12, 38 |

The count for bills includes false reports from the first error below. No tenant read another's object in any seed.

## What the history check finds in e766293

Two runs of each new scenario against that release's binary, on one machine at a load average above 100. The operator used
`cluster status` through one endpoint, as that release's runbook said.

| Finding | Scenario | Runs of 2 |
| --- | --- | --- |
| Confirmed files are not found after a racing or missed deletion | racing deletions | 2, with 253 and 320 violations of all kinds |
| A deleted object is found on the node that missed the deletion | racing deletions | 1 |
| The seeds answer `not_found` and `unauthenticated` for a second cluster | emptied seeds | 2 |
| A confirmed object is not found under the random load, before any fault | interrupted deletions | 2 |
| A killed deletion destroys a later upload | interrupted deletions | 0 |
| Two objects have no copy after the runbook | runbook | 1 |

Bills were too low in nearly every run. Only the simulation is shown to find the killed deletion. The kill must fall between the
deletion's log entry and its revocations.

## What the checks found in the new code

| Finding | Frequency when found |
| --- | --- |
| Bills too low, because a charge was waived while three nodes were down for a moment | 2 of 1,000 seeds, and the scenario with successive minorities |
| One execution charged twice, with concurrent jobs | 2 of 1,000 seeds |
| An unknown hash is unavailable for good after a removal while two nodes are down | 1 of 1,000 seeds |
| A deletion is unavailable for good with two nodes down and a replaced disk | 32 of about 400 seeds |
| Copies remain after everything is released and deleted | 37 of about 400 seeds |
| An output of a recovered job is unavailable after the loss of three of seven nodes | 1 of about 400 seeds, and that scenario of the history check |
| A node with a full disk repairs a removed object, which then stays until the next scrub (likely cause) | 1 of 300 seeds |
| A released job's description stays readable | the same seed |
| A wrong result of a released job stays `ok` after its node becomes suspect | 1 of about 400 seeds |

The check of reclamation was narrowed twice. It omits uploads that were never confirmed, whose copies can lack a record and
then stay for good. It also stops the lost nodes first. Both cases waste space, and neither is fixed.

## Wrong guesses, and errors in the checks

- A step counted as belonging to one job alone although an `eval` could pay for it first. That gave 13 false reports in 1,000 seeds.
- A recursive deletion covered only the trees that the tenant had sent before it started, and so missed a concurrent first upload.
- A corrupt result counted as another tenant's object, although either tenant's job may produce it.
- The history check's audit released and deleted everything while the load still ran, in the one scenario that audits under load.
- The first runs on real processes found no race of `put` with `delete` in e766293. The guess was that its jobs soon keep every shared
  file, and directed races on new directories were added. The cause was that the new client could not parse the old
  node's status, so that uploads through it failed. With that field made optional for the experiment, the random load found the race too.
- The list of seeds that once failed was removed. Any change to the load gives a seed another meaning.

## Causes of the failing seeds

| symptom | cause | change |
| --- | --- | --- |
| A job succeeded, and an entry of its input tree was not found | A failed upload left the tree granted but in no root, so its entries could be deleted. The job guarded only the tree. | A job guards the entries of each input tree that is not uploaded. Guarding those of all trees would read every directory at each submission. |
| A description stayed readable after its release | Restoring it from a pack granted it as an upload. | It gets a root's grant, and a valid grant is kept. |
| A bill was one execution too high with two nodes down | Probably a claim that passed over a holder, just after two joins whose views were too short to be remembered. I inferred that from the log, and the changed code no longer gives the same run. | A write notes the holders that it missed, and a node with data remembers short views. |
| A healthy node became suspect | Its outcome was wrong because its argument or an awaited value was. | Only an execution with equal inputs is blamed without repeating it. |
| A deleted object was `unavailable` with two nodes down | The disk ledger still listed only the founder, or a replaced disk's predecessor. | The simulation waits for the ledger, as `ok-to-stop` does. |
| An output stayed readable after its release | A worker stores a small output before the coordinator records it, so a cancelled job cannot list it. | None, and the audit excuses it. Collecting every root's grant without a pin would also remove reports, which no root lists. |

After these changes 6 of 5,000 seeds failed. In two, a result had become an upload while its record was unreachable. In
two, a revoked copy was not collected in time. In one, more than nine nodes and a full disk left a deleted object
`unavailable`, probably because no handoff could complete. In one, a released job's sample waited for a deleted input.

## 100,000 seeds from 2,000,000 (2027-01-08)

61 failed. Seeds change their schedule with each commit, so these numbers describe the build before "End the recomputation of evicted ancestors".

- **2091987 was a real loss, now fixed.** A `put` skipped a stored subtree, which was then deleted with its entry. Another upload stored the subtree again and failed, which left it granted but in no root. The first `put` then accepted it as an entry, and succeeded without the blob below it. Jobs already guarded such trees; uploads now use the same check.
- **2000498 is open.** A returned result was "not found" just after a power loss of all nodes. Its record had reached nodes 0, 2 and 4. Node 0 was lost, and node 4 had damaged files. Either node 2 had not yet answered and node 4 had not noticed its damage, which makes the reply wrong but temporary, or node 2 lost a synced record.
- **2059092 is open.** An accepted job waited for an input without end.
- Seven seeds fail an upload "without any fault". In the one examined, a node was joining.
- The rest keep a copy that nothing needs, do not end a sample or a review, or answer `unavailable` for an absent object. The two examined cases of the last kind had a joining node and a full disk.

An earlier batch found that a node whose disk was replaced during its arbitration was never marked suspect (seed 1009869), and that the sample of a released job waited for its deleted input (715). Both are fixed.

The 100,000 seeds from 3,000,000 are listed in [simulation.md](../docs/simulation.md). Both of their "not found" replies follow damage to a node's files, like 2000498. In 3032133 a node still had the object and its grant at the end, so that reply was temporary. The reports without usage are probably rebuilt by a node that briefly reaches too few others.
